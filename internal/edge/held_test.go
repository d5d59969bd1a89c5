package edge_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/edge"
	"github.com/tessel-freight/tessel/internal/kind"
	"github.com/tessel-freight/tessel/internal/limits"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/refusal"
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

func TestATractorsUploadWaitsForRoomInItsOutbox(t *testing.T) {
	const messageBytes = 512 << 10
	k := tessel.Define[int]("mail")
	got := tessel.Event(k, "got", func(count *int, _ struct{}) { *count++ })
	take := tessel.Command(k, "take", func(d *tessel.Decision, _ int, _ string) error { got.Record(d, struct{}{}); return nil })
	send := tessel.Command(k, "send", func(d *tessel.Decision, _ int, to string) error {
		take.Tell(d, to, strings.Repeat("x", messageBytes))
		return nil
	})
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr, receiver := y.park("t1"), y.park("t2")
		tr.subject, receiver.subject = "yard/mail/t1", "yard/mail/t2"
		tr.startWith(k.Hosted()).awaitHolding()
		receiver.startWith(k.Hosted()).awaitHolding().kill()
		const fit = (limits.OutboxBytes + limits.InboxBytes) / messageBytes
		for range fit + 5 {
			_, _, err := send.Send(y.ctx, tr.Tractor, tr.subject, receiver.subject)
			require.NoError(t, err)
		}
		time.Sleep(time.Minute)
		require.GreaterOrEqual(t, tr.Status().Backlog, uint64(5))
		require.LessOrEqual(t, tr.describe().Position, uint64(fit+1))

		receiver.takeOver()
		require.Empty(t, tr.awaitHolding().rejectedEvents())
		y.await("every message is taken", func() bool {
			count, _, _ := k.Load(y.ctx, y.client, receiver.subject)
			return count == fit+5
		})
	}, func(y *yard) {
		y.Adjust = func(cfg *node.Config) { cfg.Kinds, cfg.Shards = []kind.Hosted{k.Hosted()}, 1 }
	})
}

func TestAWaitForAnEarlierRunIsShownWithItsCauseAndEnd(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.released("waits for the crane")
		tr.kill()
		cfg := tr.config()
		cfg.Env.Machine, cfg.Env.Hardware = "another boot", "another board"
		var err error
		tr.Tractor, err = edge.Start(cfg)
		require.NoError(t, err)
		tr.awaitHolding().promise(saved, "next")
		time.Sleep(10*time.Minute + 30*time.Second)

		wait := tr.describe().ActionWait
		require.Contains(t, wait.GetCause(), "t1 started on a new or copied disk")
		status, err := y.client.Admin().GetSite(y.ctx, new(tesselv1.GetSiteRequest))
		require.NoError(t, err)
		ends := []time.Time{wait.Until.AsTime(), status.Tractors[0].ActionsWaitUntil.AsTime(), time.Now().Add(tr.Status().ActionsWait)}
		require.Zero(t, y.crane.started("next"))
		for y.crane.started("next") == 0 {
			time.Sleep(time.Second)
		}
		for _, end := range ends {
			require.WithinDuration(t, time.Now(), end, time.Minute)
		}
		require.Nil(t, tr.describe().ActionWait)
	})
}
