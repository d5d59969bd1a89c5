package replay

import (
	"flag"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

var days = flag.Int("days", 4, "how many seeded days to play twice")

func TestASeededDayHasTheSameScheduleTwice(t *testing.T) {
	binary := build(t, "../../../internal/sim/seeded")
	for seed := 1; seed <= *days; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			day := []string{"-test.run=^TestOneSeed$", fmt.Sprint("-seed=", seed)}
			require.Equal(t, play(t, binary, seed, day...), play(t, binary, seed, day...))
		})
	}
}
