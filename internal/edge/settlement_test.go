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

func TestAWaitDoesNotCallARejectedStepSaved(t *testing.T) {
	inYard(t, 73, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.goOffline()
		tr.takeOver()
		req := tr.request("lift", &tesselv1.Call{Target: "crane", Data: []byte("lift")})
		req.AwaitSettlementMs = 60_000
		time.AfterFunc(5*time.Second, tr.heal)
		began := time.Now()
		receipt, err := tr.Send(y.ctx, req)
		require.NoError(t, err)
		require.Equal(t, tesselv1.Status_PROVISIONAL, receipt.Status)
		require.NotZero(t, receipt.ProvisionalRun)
		require.Zero(t, receipt.Settlements[0].State)
		require.Contains(t, receipt.Settlements[0].Reason, "rejected")
		require.Less(t, time.Since(began), 30*time.Second, "nothing is left to wait for")
		verdict, err := tr.lookUp("lift")
		require.NoError(t, err)
		require.Equal(t, rejected, verdict.Status)
	})
}

// It has no other server to go on at.
func TestATractorThatStopsGivesAGoClientItsReceipt(t *testing.T) {
	inYard(t, 74, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.goOffline()
		req := tr.request("lift", &tesselv1.Call{Target: "crane", Data: []byte("lift")})
		req.AwaitSettlementMs = 60_000
		onBoard, answer := tr.onBoard(), make(chan *tesselv1.Receipt, 1)
		onBoard.SendAsync(req, time.Time{}, func(receipt *tesselv1.Receipt) { answer <- receipt })
		time.Sleep(5 * time.Second)
		require.NoError(t, tr.Stop())
		require.Equal(t, tesselv1.Status_PROVISIONAL, (<-answer).Status)
	})
}
