package seeded_test

import (
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/sim/seeded"
)

func TestReplicasWithUnlikeMemoryEndWithTheSameRowsAndFilesOfKeys(t *testing.T) {
	longtest.Only(t)
	for number := uint64(2); number <= 5; number++ {
		t.Run(fmt.Sprint(number), func(t *testing.T) {
			t.Parallel()
			day := seeded.Draw(number, []seeded.Extra{seeded.Mail, seeded.Long})
			day.Extras, day.SegmentBytes, day.CacheBytes = append(day.Extras, seeded.OldKeys), 4<<10, []int64{8 << 10, 128 << 10, 0}
			synctest.Test(t, func(t *testing.T) {
				_, err := seeded.Run(t.Context(), day, slog.New(slog.DiscardHandler))
				require.NoError(t, err)
			})
		})
	}
}
