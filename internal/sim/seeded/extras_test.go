package seeded_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/sim/seeded"
)

func TestExtrasOnlyAddToASeedsPlainDay(t *testing.T) {
	met := map[seeded.Extra]bool{}
	allowed := slices.DeleteFunc(slices.Clone(seeded.Extras), func(extra seeded.Extra) bool { return extra == seeded.CannotAsk }) // It changes two lines.
	for number := range uint64(100) {
		plain, full := seeded.Draw(number, nil), seeded.Draw(number, allowed)
		require.Subset(t, strings.Split(full.Scenario, "\n"), strings.Split(plain.Scenario, "\n"))
		require.Subset(t, full.Mischief, plain.Mischief)
		for _, extra := range full.Extras {
			met[extra] = true
		}
	}
	require.Len(t, met, len(allowed))
}
