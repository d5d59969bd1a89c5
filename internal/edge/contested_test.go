package edge_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/node"
)

func TestALookupDoesNotSayThatAQueuedRequestRanWhenAnotherTookItsID(t *testing.T) {
	for _, sequence := range []uint64{0, 1} {
		t.Run(fmt.Sprint("sequence ", sequence), func(t *testing.T) {
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr := y.tractor("t1")
				tr.goOffline()
				time.Sleep(5 * time.Second)
				request := func(id, content string) *tesselv1.SendRequest {
					req := tr.request(content)
					req.RequestId, req.Sequence, req.QueueSeconds = id, sequence, 600
					return req
				}
				for id, onBoard := range map[string]string{"shared": "on board", "repeated": "repeated"} {
					receipt, err := y.direct().Send(y.ctx, request(id, id))
					require.NoError(t, err)
					require.Equal(t, tesselv1.Status_QUEUED, receipt.Status)
					_, err = tr.Send(y.ctx, request(id, onBoard))
					require.NoError(t, err)
				}
				tr.heal()
				y.await("the inbox is empty", func() bool { return tr.awaitHolding().describe().InboxCount == 0 })
				require.ElementsMatch(t, []string{"on board", "repeated"}, tr.events())

				lookUp := func(id string) (*tesselv1.Receipt, error) {
					return y.client.API().GetOutcome(y.ctx, &tesselv1.GetOutcomeRequest{Subject: tr.subject, RequestId: id, Sequence: sequence})
				}
				_, err := lookUp("shared")
				require.True(t, refusal.Is(err, refusal.IDConflict), err)
				receipt, err := lookUp("repeated")
				require.NoError(t, err)
				require.Equal(t, saved, receipt.Status)

				// Sent again, each learns what became of itself.
				_, err = y.client.Send(y.ctx, request("shared", "shared"))
				require.True(t, refusal.Is(err, refusal.IDConflict), err)
				receipt, err = y.client.Send(y.ctx, request("shared", "on board"))
				require.NoError(t, err)
				require.Equal(t, saved, receipt.Status)
			})
		})
	}
}

func TestNoConflictIsFinalUntilItIsKnownWhichRequestHasTheID(t *testing.T) {
	for _, where := range []string{"at a server", "on board"} {
		t.Run(where, func(t *testing.T) {
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr := y.tractor("t1")
				tr.goOffline()
				time.Sleep(5 * time.Second)
				first, second := tr.request("first"), tr.request("second")
				second.RequestId, first.QueueSeconds, second.QueueSeconds = first.RequestId, 600, 600
				_, err := tr.Send(y.ctx, first)
				require.NoError(t, err)
				_, err = y.direct().Send(y.ctx, second)
				require.NoError(t, err)

				api, winner, loser := y.direct(), first, second
				if where == "on board" {
					api, winner, loser = tr.ownAPI(), second, first
					tr.takeOver()
				}
				refusedAs := func(code refusal.Code, req *tesselv1.SendRequest) {
					_, err := api.Send(y.ctx, req)
					refused, _ := apiwire.FromStatus(err)
					require.EqualValues(t, code, refused.GetCode())
				}
				refusedAs(refusal.Unknown, winner)

				tr.heal()
				time.Sleep(time.Minute)
				receipt, err := api.Send(y.ctx, winner)
				require.NoError(t, err)
				require.Equal(t, saved, receipt.Status)
				refusedAs(refusal.IDConflict, loser)
			})
		})
	}
}

func TestALookupOnBoardDoesNotSayThatAQueuedRequestRanWhenAnotherTookItsID(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.goOffline()
		time.Sleep(5 * time.Second)
		queued := tr.request("queued")
		queued.RequestId, queued.QueueSeconds = "shared", 600
		_, err := y.direct().Send(y.ctx, queued)
		require.NoError(t, err)
		tr.record(provisional, "shared")
		tr.heal()
		y.await("the inbox is empty", func() bool { return tr.awaitHolding().describe().InboxCount == 0 })
		_, err = tr.lookUp("shared")
		require.True(t, refusal.Is(err, refusal.IDConflict), "the queued request is said to be saved")
		tr.record(saved, "shared")

		tr.reboot()
		_, err = tr.awaitHolding().lookUp("shared")
		require.True(t, refusal.Is(err, refusal.IDConflict), "after a reboot")
		tr.kill()
		tr.disk = vfs.NewCrashableMem()
		_, err = tr.start().awaitHolding().lookUp("shared")
		require.True(t, refusal.Is(err, refusal.IDConflict), "on a new disk")
	})
}

func TestAConflictWithAParkedRequestOutlastsAnUndock(t *testing.T) {
	fussyServers := func(y *yard) {
		y.Adjust = func(cfg *node.Config) {
			cfg.Kinds, cfg.Shards = y.kinds(), 1
			cfg.Kinds[0].Kind = fussy{cfg.Kinds[0].Kind}
		}
	}
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.park("t1").startFussy().awaitHolding()
		parked, other := tr.request("bad"), tr.request("other")
		parked.QueueSeconds, other.RequestId = 3600, parked.RequestId
		_, err := y.direct().Send(y.ctx, parked)
		require.NoError(t, err)
		tr.dock()
		tr.awaitAshore()
		_, err = y.client.Send(y.ctx, other)
		require.True(t, refusal.Is(err, refusal.IDConflict), err)
		tr.undock()
		_, _ = tr.awaitHolding().Send(y.ctx, other)
		require.Empty(t, tr.events(), "it ran after its final refusal")

		tr.goOffline()
		tr.kill()
		_, err = tr.startFussy().Send(y.ctx, other)
		require.True(t, refusal.Is(err, refusal.IDConflict), err)
	}, fussyServers)
}

func TestAFailureOnBoardSparesNoOtherRequestUnderItsID(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.park("t1").startFussy().awaitHolding()
		tr.goOffline()
		time.Sleep(5 * time.Second)
		failing, rival := tr.request("bad"), tr.request("rival")
		rival.RequestId, rival.QueueSeconds = failing.RequestId, 600
		_, err := tr.Send(y.ctx, failing)
		require.True(t, refusal.Is(err, refusal.HandlerFailed), err)
		_, err = y.direct().Send(y.ctx, rival)
		require.NoError(t, err)
		tr.heal()
		y.await("the inbox is empty", func() bool { return tr.awaitHolding().describe().InboxCount == 0 })
		_, err = y.client.API().GetOutcome(y.ctx, &tesselv1.GetOutcomeRequest{Subject: tr.subject, RequestId: failing.RequestId})
		require.True(t, refusal.Is(err, refusal.IDConflict), err)
	})
}
