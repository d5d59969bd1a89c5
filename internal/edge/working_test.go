package edge_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/platform/knownbug"
)

func TestAReportOfWorkThatStillWaitsIsCalledPending(t *testing.T) {
	knownbug.Expect(t, "it was not called pending")
	inPuppetsYard(t, func(t *testing.T, y *yard, p *puppet) {
		tr := y.tractor("t1")
		id := tr.call("job", &tesselv1.Call{Target: "drive"}).Commitments[0]
		call := <-p.calls
		call.answer <- kind.Result{Ending: kind.Accepted}
		y.await("it is accepted", func() bool { return tr.commitment(id).Acceptance != nil })
		time.Sleep(time.Second)
		tr.awaitHolding().cut()
		y.told(tr.onBoard().ReportWorking(y.ctx, call.token, "on board"))

		// The earlier report syncs while the server waits for its own, of which the tractor cannot hear.
		time.AfterFunc(100*time.Millisecond, func() {
			for _, server := range tr.Founders {
				tr.Net.Heal(tr.machine, server.Name)
			}
		})
		answer := y.told(y.client.ReportWorking(y.ctx, call.token, "ashore"))
		require.Equal(t, "on board", tr.commitment(id).Acceptance.Reason)
		require.True(t, answer.Pending, "it was not called pending")
	})
}
