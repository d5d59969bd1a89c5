package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBeforeACopyAReplicaAppliesItsEntriesThatWereCommittedAndNoOthers(t *testing.T) {
	for _, restarts := range []int{0, 3} {
		t.Run(fmt.Sprint(restarts, " restarts"), func(t *testing.T) {
			simulate(t, options{budget: smallBudget}, func(cl *cluster) {
				cl.write(0, 1, 0)
				known := cl.status(a).Commit
				cl.only(func(to NodeID, _ message) bool { return to != a })
				cl.node(a).propose(0, "committed by the next leader")
				time.Sleep(pollInterval)
				cl.isolate(a)
				cl.node(a).propose(0, "replaced")
				time.Sleep(pollInterval)
				cl.crash(a)
				cl.heal()
				cl.converge()
				cl.outgrow()
				for range restarts {
					cl.outgrow()
					cl.crash(b, c)
					cl.only(func(to NodeID, m message) bool { return m.raft == nil || to != a && m.from != a })
					cl.start(a, b, c)
					time.Sleep(3 * time.Second)
					cl.crash(a)
					cl.heal()
				}
				cl.start(a)
				resume := cl.node(a).stall("received")
				time.Sleep(3 * time.Second)
				require.Equal(t, known+1, cl.node(a).machine(0).Applied().Index)
				resume()
				cl.converge()
			})
		})
	}
}
