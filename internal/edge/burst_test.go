package edge_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

func TestAPowerCutDoubtsFewOfABurstThatWaitsForItsTarget(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		y.crane.set(func() { y.crane.slow["job"] = true })
		tr := y.park("t1").startWith(y.kinds()...).awaitHolding()
		tr.record(saved, "jobs", slices.Repeat([]*tesselv1.Call{{Target: "crane", Data: []byte("job")}}, 100)...)
		time.Sleep(800 * time.Millisecond)
		tr.kill()
		y.crane.set(func() { clear(y.crane.slow) })
		tr.startWith(y.kinds()...).heal()
		time.Sleep(time.Minute)
		require.GreaterOrEqual(t, y.crane.started("job"), 100-16)
	})
}
