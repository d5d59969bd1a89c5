package gateway

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tessel-freight/tessel/internal/core/refusal"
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
				c.look(answered, true)
			}
			return c.size.Load()
		}
		require.EqualValues(t, crowdRequests, sizeAt(20_000), "a slow disk or link needs many in flight")
		waiting = 100
		require.EqualValues(t, 2000, sizeAt(20_000))
		counted := c.join(2000)
		require.EqualValues(t, smallCrowd, sizeAt(5000))
		require.EqualValues(t, leastCrowd+200, sizeAt(1000))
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
		c.look(0, true)
		c.waiting.Store(1)
		for want := int64(firstCrowd); want <= 2*crowdRequests; want *= 2 {
			require.Equal(t, min(want, crowdRequests), c.size.Load())
			time.Sleep(stuckTime)
			c.look(0, true)
		}
		c.waiting.Store(0)
		time.Sleep(calmTime)
		c.look(0, true)
		require.EqualValues(t, firstCrowd, c.size.Load())
	})
}

func TestAQuickServerTakesABurstWithinTwoRoundTripsAndABusyOneAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, answered := newCrowd(func() (int, int) { return 4, 100 }), int64(0)
		c.look(0, true)
		for range 2 {
			time.Sleep(2 * time.Millisecond)
			answered += c.size.Load()
			c.look(answered, true)
		}
		require.Greater(t, c.size.Load(), int64(crowdRequests*9/10))
		for range 4 * calmTime / longPoll {
			time.Sleep(longPoll)
			answered += 400
			c.look(answered, false)
		}
		require.EqualValues(t, crowdRequests, c.size.Load())
	})
}

// starved is a server that finishes 200 requests a second, and whose streams get a core only now and then.
func starved() (*crowd, *load) {
	c, server := newCrowd(func() (int, int) { return 1, 50 }), new(load)
	c.look(0, true)
	c.waiting.Store(1)
	for range 10 {
		time.Sleep(2 * stuckTime)
		c.look(server.requests.ended.Add(100), true)
	}
	return c, server
}

func TestAStarvedServerTakesUnderASecondsWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := starved()
		host, stream := new(settlingCount), caller{moving: newMoving()}
		c.settler, host.open = host, c.size.Load()
		for !c.holdsBack(&stream, 0) {
			stream.moving.young.began.Add(int64(c.piece()))
		}
		require.Less(t, host.open+stream.moving.open(), int64(200))
		require.False(t, c.holdsBack(&caller{moving: newMoving()}, 1000), "a stream with nothing in flight is served")
	})
}

func TestAStarvedServerRefusesLoneRequestsBeyondTheirShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, server := starved()
		crowd := c.join(1000)
		c.alone.Store(5)
		require.Nil(t, c.refuse(server), "the work is that of streams")
		c.alone.Store(1000)
		require.True(t, refusal.Is(c.refuse(server), refusal.Overloaded))
		crowd.ended.Add(800)
		require.Nil(t, c.refuse(server), "it will be done in a second")

		free := newCrowd(func() (int, int) { return 1, 0 })
		free.join(5000)
		free.alone.Store(5000)
		for range 100 {
			time.Sleep(longPoll)
			require.Nil(t, free.refuse(server), "they do not wait for a core")
		}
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

func TestAFloodOfLoneRequestsLeavesRoomForLightCallers(t *testing.T) {
	var lone loneCallers
	var spared []*caller
	send := func(name string) bool {
		from := &caller{digest: callerDigest("name", name)}
		lone.enter(from)
		if lone.spare(from) {
			spared = append(spared, from)
		} else {
			lone.leave(from)
		}
		return from.spared
	}
	for range 2400 {
		send("flood")
	}
	require.Len(t, spared, lightRequests)
	require.True(t, send("light"))

	for i := range 2400 {
		send(fmt.Sprint("one of many ", i))
	}
	require.Len(t, spared, sparedRequests, "many light callers are a flood too")
	for _, from := range spared {
		lone.leave(from)
	}
	require.True(t, send("flood"), "it has nothing in flight now")
}
