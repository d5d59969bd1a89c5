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

type settlingCount struct{ open int64 }

func (s *settlingCount) Settling() int64 { return s.open }

func TestYoungCommitmentsCrowdOutBusyStreams(t *testing.T) {
	c, host := newCrowd(nil), &settlingCount{crowdRequests / 4}
	c.settler = host
	busy, quiet := caller{moving: newMoving()}, caller{moving: newMoving()}
	busy.moving.young.began.Store(fewRequests)
	quiet.moving.young.began.Store(fewestRequests - 1)
	c.join(fewRequests + fewestRequests - 1)
	require.False(t, c.holdsBack(&busy, 0))
	host.open = crowdRequests
	require.True(t, c.holdsBack(&busy, 0))
	require.False(t, c.holdsBack(&quiet, 1000))
	require.LessOrEqual(t, c.piece(), fewRequests)
}

func TestOnlyAStreamThatWasLatelyHeldBackHasALimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowd(nil)
		var stream credit
		require.Zero(t, stream.after(100, false, c))
		require.EqualValues(t, 200+crowdRequests, stream.after(100, true, c))
		c.waiting.Store(3)
		require.EqualValues(t, 300+crowdRequests/4, stream.after(100, false, c))
		time.Sleep(calmTime)
		require.Zero(t, stream.after(100, false, c))
	})
}

func TestASmallServersCrowdStartsSmallAndGrowsWhileItsCoreIsFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowd(func() (int, int) { return 1, 0 })
		for _, want := range []int64{crowdPerCore, 2 * crowdPerCore, crowdRequests, crowdRequests} {
			c.look(0)
			require.Equal(t, want, c.size.Load())
			time.Sleep(stuckTime)
		}
		time.Sleep(calmTime)
		c.look(0)
		require.EqualValues(t, crowdPerCore, c.size.Load())
	})
}

func TestRequestsThatAreNoSlowerThanTheRestKeepTheirStreamWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rest = 1000
		stream, answered := newMoving(), int64(0)
		stream.young.began.Add(100)
		answer := func(requests int) {
			for range requests {
				time.Sleep(time.Millisecond)
				answered++
				stream.age(answered, rest)
			}
		}
		answer(4*rest - 1) // Their own span and the next.
		require.EqualValues(t, 100, stream.open())
		answer(1)
		require.Zero(t, stream.open())
	})
}
