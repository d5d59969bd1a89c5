package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAReplicaReplaysWhatWasCommittedWhileItWaitsForTheOthers(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		cl.write(0, 10, replayBytes/4)
		cl.converge()
		committed := cl.values(a)
		cl.isolate(a)
		cl.node(a).propose(0, "never committed")
		time.Sleep(50 * time.Millisecond)
		require.Empty(t, cl.node(a).machine(0).durableState().Values)
		cl.crash(a, b, c)
		cl.heal()

		cl.start(a)
		time.Sleep(time.Second)
		require.Equal(t, []NodeID{b, c}, cl.status(a).WaitingFor)
		require.Len(t, cl.values(a), len(committed))
		cl.start(b, c)
		cl.write(0, 1, 0)
		cl.converge()
	})
}
