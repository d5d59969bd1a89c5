package edge_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/api/lane"
)

// unnamed is a request that was sent with no id, as its caller would send it again.
type unnamed struct {
	again    *tesselv1.SendRequest
	position uint64
}

// recordUnnamed sends requests to an offline tractor, in its process or by the Go client.
func (tr *tractor) recordUnnamed(prefix string, count int, by *client.Client) (sent []unnamed) {
	for i := range count {
		req := tr.request(fmt.Sprint(prefix, i))
		req.RequestId = ""
		send := tr.Send
		if by != nil {
			send = by.Send
		}
		receipt, err := send(tr.ctx, req)
		require.NoError(tr.T, err)
		require.Equal(tr.T, tesselv1.Status_PROVISIONAL, receipt.Status)
		_, inBlock := lane.MemberOf(receipt.RequestId)
		require.True(tr.T, i == 0 || inBlock && receipt.Sequence == 0)
		sent = append(sent, unnamed{client.Again(req, receipt), receipt.Position})
	}
	return sent
}

func TestOfflineRequestsWithNoIDsRunOnceThroughARebootASyncAndADock(t *testing.T) {
	for _, way := range []string{"in the process", "by the client", "unfinished"} {
		t.Run(way, func(t *testing.T) {
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr := y.tractor("t1")
				tr.goOffline()
				var by *client.Client
				if way == "by the client" {
					by = tr.onBoard()
				}
				sent := tr.recordUnnamed("a", lane.BlockIDs+10, by)
				tr.reboot()
				y.await("it holds its subject", func() bool { return tr.Status().Holds })
				sent = append(sent, tr.recordUnnamed("b", 10, nil)...)
				retryAll := func(send func(*tesselv1.SendRequest) (*tesselv1.Receipt, error)) {
					for _, one := range sent {
						receipt, err := send(one.again)
						require.NoError(t, err)
						require.Equal(t, one.position, receipt.Position)
					}
				}
				onBoard := func(req *tesselv1.SendRequest) (*tesselv1.Receipt, error) { return tr.Send(tr.ctx, req) }
				retryAll(onBoard)
				tr.heal()
				tr.awaitHolding().dock()
				tr.awaitAshore()
				y.Kill(y.Servers()[0])
				retryAll(func(req *tesselv1.SendRequest) (*tesselv1.Receipt, error) { return y.client.Send(y.ctx, req) })
				tr.undock()
				tr.awaitHolding()
				retryAll(onBoard)
				require.Len(t, tr.events(), len(sent))
			}, func(y *yard) {
				if way == "unfinished" {
					y.Unfinished()
				}
			})
		})
	}
}

func TestRejectedRequestsWithNoIDsRunAgainOnceInAnyOrder(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.goOffline()
		sent := tr.recordUnnamed("a", 20, nil)
		time.Sleep(time.Minute)
		tr.takeOver()
		tr.heal()
		y.await("the steps are rejected", func() bool { return len(tr.rejectedEvents()) == len(sent) })
		for range 2 {
			for i := range sent {
				receipt, err := tr.Send(tr.ctx, sent[len(sent)-1-i].again)
				require.NoError(t, err)
				require.Equal(t, tesselv1.Status_SAVED, receipt.Status)
			}
		}
		require.Len(t, tr.events(), len(sent))
	})
}

func TestAnOldDiskGivesOutNoIDAgain(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.goOffline()
		sent := tr.recordUnnamed("a", 5, nil)
		old := tr.copyDisk()
		sent = append(sent, tr.recordUnnamed("b", 5, nil)...)
		tr.kill()
		tr.disk = old
		tr.start()
		y.await("it holds its subject", func() bool { return tr.Status().Holds })
		names := map[string]bool{}
		for _, one := range append(sent, tr.recordUnnamed("c", 10, nil)...) {
			names[one.again.RequestId] = true
		}
		require.Len(t, names, 20)
	})
}
