package multiraft

import (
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
