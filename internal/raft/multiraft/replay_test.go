package multiraft

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAReturningServerReplaysOnOneCoreWhileOthersNeedTheRest(t *testing.T) {
	const groups, apply = 5, 200 * time.Millisecond
	// atOnce is how many of its groups apply, a little after c has returned and something has happened.
	atOnce := func(crowded bool, after time.Duration, happen func(*cluster)) (applying int32) {
		simulate(t, options{groups: groups, crowded: crowded}, func(cl *cluster) {
			cl.crash(c)
			for id := range GroupID(groups) {
				cl.write(id, 1, lazyApplyBytes)
			}
			cl.isolate(c)
			cl.start(c)
			var running atomic.Int32
			cl.node(c).on("apply", func() error {
				running.Add(1)
				defer running.Add(-1)
				time.Sleep(apply)
				return nil
			})
			time.Sleep(after)
			cl.heal()
			cl.await("a replay", func() bool { return running.Load() > 0 })
			happen(cl)
			time.Sleep(apply / 2)
			applying = running.Load()
			cl.node(c).on("apply", nil)
			cl.set(func() { cl.suspected = nil })
			cl.converge()
		})
		return applying
	}
	nothing := func(*cluster) {}
	require.EqualValues(t, 1, atOnce(true, 0, nothing))
	require.EqualValues(t, groups, atOnce(false, 0, nothing), "with cores to spare")
	require.EqualValues(t, groups, atOnce(true, gentleFor, nothing), "once it has taken too long")
	require.EqualValues(t, groups, atOnce(true, 0, func(cl *cluster) { cl.set(func() { cl.suspected = []NodeID{b} }) }), "once another server is a suspect")
}
