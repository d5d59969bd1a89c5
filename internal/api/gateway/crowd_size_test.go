package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestACrowdIsWhatFullCoresAnswerSoon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var waiting int
		var answered int64
		c := newCrowd(func() (int, int) { return 4, waiting })
		sizeAt := func(perSecond int64) int64 {
			for range 2000 {
				time.Sleep(time.Millisecond)
				answered += perSecond / 1000
				c.look(answered)
			}
			return c.size.Load()
		}
		require.EqualValues(t, crowdRequests, sizeAt(20_000), "a slow disk or link needs many in flight")
		waiting = 100
		require.EqualValues(t, 2000, sizeAt(20_000))
		counted := c.join(2000)
		require.EqualValues(t, leastCrowd, sizeAt(2000))
		require.Same(t, counted, c.counted.Load(), "a server that has fallen behind takes no more")
		sizeAt(0)
		require.Zero(t, c.counted.Load().open(), "requests that are stuck keep nobody out")
		require.EqualValues(t, crowdRequests, sizeAt(100_000))
	})
}
