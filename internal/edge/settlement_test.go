package edge_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

func TestATractorGivesOnlySettlementsThatItsSiteHas(t *testing.T) {
	inYard(t, 73, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		awaiting := func(job string, ms uint32) *tesselv1.SendRequest {
			req := tr.request(job, &tesselv1.Call{Target: "crane", Data: []byte(job)})
			req.AwaitSettlementMs = ms
			return req
		}
		requireSettled := func(receipt *tesselv1.Receipt, err error) {
			t.Helper()
			require.NoError(t, err)
			require.Equal(t, tesselv1.Status_SAVED, receipt.Status)
			require.Zero(t, receipt.ProvisionalRun)
			require.Equal(t, fulfilled, receipt.Settlements[0].State)
		}
		requireSettled(tr.Send(y.ctx, awaiting("in the process", 5000)))
		requireSettled(tr.onBoard().Send(y.ctx, awaiting("on board", 5000)))
		requireSettled(y.client.Send(y.ctx, awaiting("by a server", 5000)))

		tr.goOffline()
		receipt, err := tr.Send(y.ctx, awaiting("offline", 2000))
		require.NoError(t, err)
		require.Equal(t, tesselv1.Status_PROVISIONAL, receipt.Status)
		require.Zero(t, receipt.Settlements[0].State)

		time.AfterFunc(5*time.Second, tr.heal)
		requireSettled(tr.Send(y.ctx, awaiting("offline", 60_000)))
		require.Equal(t, 1, y.crane.started("offline"))
	})
}
