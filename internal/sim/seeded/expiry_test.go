package seeded_test

import (
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/sim/seeded"
)

func TestADayNoticesHistoryThatExpiresEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		day := seeded.Draw(49, []seeded.Extra{seeded.Expiry})
		day.ExpiresEarlyBy = day.KeepHistory / 2
		_, err := seeded.Run(t.Context(), day, slog.New(slog.DiscardHandler))
		require.ErrorContains(t, err, "has expired only")
	})
}
