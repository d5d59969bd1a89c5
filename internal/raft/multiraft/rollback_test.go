package multiraft

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALeaderThatWentBackKeepsOnlyWhatItCommitted(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		cl.write(0, 3, 0)
		leader := cl.leader(0)
		saved := cl.values(leader.id)
		cl.isolate(leader.id)
		leader.propose(0, "since the rollback")
		time.Sleep(pollInterval)
		cl.crash(except([]NodeID{a, b, c}, leader.id)...)
		require.NoError(cl.t, leader.engine.Disown())
		cl.crash(leader.id)
		cl.heal()
		cl.start(a, b, c) // Its log would be the longest, and so be kept.
		cl.converge()
		requireAll(cl.t, cl.values(leader.id), saved)
		require.NotContains(cl.t, cl.values(leader.id), "since the rollback")
	})
}

func TestServersThatAllTakeThemselvesToHaveGoneBackLoseNothing(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		for range 3 {
			cl.write(0, 1, 0) // The followers have yet to hear that it is committed.
			for _, n := range cl.running() {
				require.NoError(cl.t, n.engine.Disown())
			}
			cl.crash(a, b, c)
			cl.start(a, b, c)
			cl.converge()
		}
	})
}

func TestALeaderThatRejoinsKeepsOnlyWhatItCommitted(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		cl.write(0, 3, 0)
		leader := cl.leader(0)
		saved, others := cl.values(leader.id), except([]NodeID{a, b, c}, leader.id)
		cl.isolate(leader.id)
		leader.propose(0, "since the rollback")
		time.Sleep(pollInterval)
		cl.crash(others...)
		require.NoError(cl.t, leader.engine.Rejoin())
		require.ElementsMatch(cl.t, others, cl.status(leader.id).WaitingFor)
		cl.heal()
		cl.start(others...)
		cl.converge()
		requireAll(cl.t, cl.values(leader.id), saved)
		require.NotContains(cl.t, cl.values(leader.id), "since the rollback")
	})
}

func TestACopyThatHasCaughtUpIsNoLostCopyAfterItRejoins(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		startAsCopy := func(id NodeID) {
			cl.copied = true
			cl.start(id)
			cl.copied = false
		}
		cl.write(0, 3, 0)
		cl.crash(a)
		startAsCopy(a)
		cl.converge()

		cl.crash(b, c)
		require.NoError(cl.t, cl.running()[0].engine.Rejoin())
		cl.start(b)
		startAsCopy(c)
		cl.converge()
		cl.write(0, 1, 0)
	})
}

func TestServersThatRejoinAmidRandomFaultsLoseNothing(t *testing.T) {
	for _, seed := range []uint64{0, 1, 2, 3, 215} { // In the last, a leader must keep what it has noted.
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			o := [...]options{{}, witnessed}[seed%2]
			o.groups, o.budget, o.seed = 1, 8<<10<<(seed%3*3), seed
			simulate(t, o, func(cl *cluster) {
				s := storm{cluster: cl, servers: cl.runningIDs(), random: rand.New(rand.NewPCG(seed, 4)), backups: map[NodeID][]image{}, rejoins: true}
				s.run()
				s.converge()
				s.readers.Wait()
			})
		})
	}
}
