package multiraft

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

func TestAFollowerThatIsFarBehindGainsSteadilyUnlessItIsNeeded(t *testing.T) {
	const size, missed = 32 << 10, 256
	groups := 1
	catchUp := func(meanwhile func(*cluster)) (took time.Duration) {
		simulate(t, options{groups: groups}, func(cl *cluster) {
			leader := cl.node(a).group(0)
			leader.post(func() { leader.engine.homeStretch = 0 })
			cl.isolate(c)
			cl.write(0, missed, size)
			lacked := cl.status(a).Commit
			cl.heal()
			var began time.Time
			for cl.status(c).Applied < lacked {
				if began.IsZero() && cl.status(c).Applied > missed/8 {
					began = time.Now()
				}
				meanwhile(cl)
			}
			took = time.Since(began)
			cl.heal()
			cl.converge()
		})
		return took
	}
	paced := size * missed * 7 / 8 * time.Second / catchUpRate
	require.InEpsilon(t, paced, catchUp(func(cl *cluster) { cl.write(0, 1, 100) }), 0.25, "beside callers")
	require.Less(t, catchUp(func(*cluster) { time.Sleep(hop) }), paced/3, "in an idle group")
	require.Less(t, catchUp(func(cl *cluster) {
		cl.isolate(b)
		cl.node(a).propose(0, cl.nextValue(100))
		time.Sleep(hop)
	}), paced/3, "when the group cannot save without it")
	groups = 4
	require.InEpsilon(t, paced, catchUp(func(cl *cluster) { cl.write(0, 1, 100) }), 0.25, "beside groups that need no share")
}

func TestAFollowerGainsFasterOnlyOnTheHomeStretch(t *testing.T) {
	longtest.Only(t)
	const size, beyond = 32 << 10, 16 << 20
	simulate(t, options{budget: 4 * homeStretch}, func(cl *cluster) {
		cl.isolate(c)
		cl.write(0, (homeStretch+beyond)/size, size)
		lacked := cl.status(a).Commit
		cl.heal()
		untilLacks := func(bytes uint64) time.Duration {
			began := time.Now()
			for cl.status(c).Applied+bytes/size < lacked {
				cl.write(0, 1, 100)
			}
			return time.Since(began)
		}
		untilLacks(homeStretch + beyond*7/8)
		before, stretch := untilLacks(homeStretch), untilLacks(0)
		require.InEpsilon(t, beyond*7/8*time.Second/catchUpRate, before, 0.25)
		require.InEpsilon(t, homeStretch*time.Second/homeStretchRate, stretch, 0.25)
		cl.converge()
	})
}

func TestALeaderWhoseApplierIsStuckStillHandsOver(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		cl.write(0, 1, 100)
		resume := cl.node(a).stall("apply")
		cl.node(a).propose(0, cl.nextValue(100))
		time.Sleep(tickInterval)
		cl.node(a).group(0).Transfer(b)
		time.Sleep(transferPatience + tickInterval)
		require.Equal(t, b, cl.status(b).Leader)
		resume()
		cl.converge()
	})
}

func TestACampaignDoesNotReadTheLogThatIsYetToBeReplayed(t *testing.T) {
	simulate(t, options{budget: 64 << 20}, func(cl *cluster) {
		const size, entries = 64 << 10, 100
		resume := cl.node(b).stall("apply")
		cl.isolate(c) // So that b must lead next.
		cl.write(0, entries, size)
		time.Sleep(3 * tickInterval)
		follower := cl.node(b).group(0)
		follower.post(func() { follower.log.evict(follower.log.lastIndex()) })
		var reads atomic.Int64
		cl.node(b).on("read", func() error {
			if follower.Status().Leader != b {
				reads.Add(1)
			}
			return nil
		})
		cl.crash(a)
		cl.heal()
		cl.await("b to lead", func() bool { return cl.status(b).Leader == b })
		resume()
		require.Zero(t, reads.Load())
	})
}
