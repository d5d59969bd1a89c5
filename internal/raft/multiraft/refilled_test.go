package multiraft

import (
	"testing"
	"time"
)

func TestAnEmptiedReplicaThatHasRecoveredStaysSoThroughAPowerCut(t *testing.T) {
	simulate(t, options{}, func(cl *cluster) {
		cl.write(0, 3, 0)
		cl.restartFrom(a, emptyImage())
		cl.node(a).slow("sync", 100*time.Millisecond)
		cl.await("a has recovered", func() bool { return !cl.status(a).Recovering })
		cl.tear(0, a)
		cl.restartFrom(b, emptyImage())
		cl.start(a)
		cl.converge()
	})
}
