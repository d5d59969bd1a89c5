package edge_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/shard"
)

// staleCancel has an offline tractor cancel a lift, while a server runs it in steps that are abandoned.
type staleCancel struct {
	format  uint32
	options []tessel.OweOption
	// openedInTouch has the lift's opening survive. Its earliest start is then past the tractor's lease, so it is not released.
	openedInTouch bool
}

func (s staleCancel) run(t *testing.T, then func(t *testing.T, tr *tractor, id string)) {
	var lifts atomic.Int32
	k := tessel.Define[int]("hauler")
	lift := tessel.Action(k, "lift", func(*tessel.Decision, int, tessel.Outcome[string]) {})
	order := tessel.Command(k, "order", func(d *tessel.Decision, _ int, box string) error {
		options := s.options
		if s.openedInTouch {
			options = append([]tessel.OweOption{tessel.NotBefore(d.Now().Add(20 * time.Second))}, options...)
		}
		lift.Owe(d, box, options...)
		return nil
	})
	callOff := tessel.Command(k, "call-off", func(d *tessel.Decision, _ int, id string) error {
		d.Cancel(id)
		return nil
	})
	hauler, err := k.Bind(lift.With(tessel.Performer[string]{Do: func(context.Context, tessel.Call[string]) ([]byte, error) {
		lifts.Add(1)
		return nil, nil
	}}))
	require.NoError(t, err)
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.park("t1")
		tr.subject = "yard/hauler/t1"
		if s.openedInTouch {
			tr.lease = 10 * time.Second
		}
		tr.startWith(hauler.Hosted()).awaitHolding()
		if !s.openedInTouch {
			tr.goOffline()
		}
		request, err := order.Request(tr.subject, "box")
		require.NoError(t, err)
		request.RequestId = "order"
		id := tr.mustSend(request).Commitments[0]
		if s.openedInTouch {
			tr.await("the lift waits", func() bool { return commitment.Waiting.Has(tr.commitment(id)) })
			tr.goOffline()
		}
		cancel, err := callOff.Request(tr.subject, id)
		require.NoError(t, err)
		y.loseWhatFollows(func() {
			tr.takeOver()
			_, err := y.client.Send(y.ctx, request)
			require.NoError(t, err)
			y.await("a server has lifted", func() bool { return lifts.Load() == 1 })
		})
		tr.mustSend(cancel)
		tr.heal()
		then(t, tr, id)
	}, func(y *yard) {
		y.Adjust = func(cfg *node.Config) {
			cfg.Kinds, cfg.Shards, cfg.FoundsAt = []kind.Hosted{hauler.Hosted()}, 1, s.format
		}
	})
}

func TestATractorsKeptStepCancelsNothingThatAbandonedStepsCarriedOut(t *testing.T) {
	for _, c := range []staleCancel{{}, {openedInTouch: true}, {format: 5}, {format: 5, openedInTouch: true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			c.run(t, func(t *testing.T, tr *tractor, id string) {
				require.NotEqual(t, cancelled, tr.awaitHolding().commitment(id).GetState(), "the lift that was done is cancelled")
				tr.awaitState(id, inDoubt)
			})
		})
	}
}

func TestAKeyThatAStaleStepLeftUsedOutlastsTheNextAbandonment(t *testing.T) {
	for _, format := range []uint32{version.Previous, version.Current} {
		for _, inTouch := range []bool{false, true} {
			t.Run(fmt.Sprintf("format %d, opened in touch: %t", format, inTouch), func(t *testing.T) {
				staleCancel{format, []tessel.OweOption{tessel.Key("box")}, inTouch}.run(t, func(t *testing.T, tr *tractor, id string) {
					tr.await("the kept step is saved", func() bool { return tr.commitment(id) != nil })
					tr.CloseLoss()
					if inTouch { // The servers forget the tractor as they restart.
						tr.awaitHolding().dock()
						tr.awaitAshore()
						tr.kill()
					}
					for _, server := range []string{"yard1", "yard2"} {
						delete(tr.Disks, server)
						tr.Start(server)
					}
					tr.AwaitHealth()
					time.Sleep(5 * time.Second)
					tr.loseWhatFollows(func() {})
					tr.CloseLoss()

					rival := tr.park("rival")
					rival.subject = "yard/hauler/rival"
					receipt, err := tr.client.Send(tr.ctx, &tesselv1.SendRequest{Subject: rival.subject, Command: "order", Data: []byte(`"box"`)})
					require.NoError(t, err)
					rival.awaitState(receipt.Commitments[0], cancelled)
				})
			})
		}
	}
}

func TestTheUndatedRetryOfARejectedStaleStepIsRefused(t *testing.T) {
	for _, where := range []string{"on board", "through a server", "ashore"} {
		t.Run(where, func(t *testing.T) {
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr := y.tractor("t1")
				tr.goOffline()
				tr.record(tesselv1.Status_PROVISIONAL, "order", &tesselv1.Call{Target: "crane", Data: []byte("box"), Key: "box"})
				order := tr.request("order", &tesselv1.Call{Target: "crane", Data: []byte("box"), Key: "box"})
				tr.takeOver()
				y.loseWhatFollows(func() {
					_, err := y.client.Send(y.ctx, order.CloneVT())
					require.NoError(t, err)
					y.await("a server has lifted", func() bool { return y.crane.started("box") == 1 })
				})
				tr.heal()
				y.await("its step is rejected", func() bool { return tr.describe().RejectedCount > 0 && tr.Status().Backlog == 0 })
				to := y.apiOf("yard3")
				if where != "ashore" {
					tr.undock()
					tr.awaitHolding()
				}
				if where == "on board" {
					to = tr.ownAPI()
				}
				_, err := to.Send(y.ctx, order)
				time.Sleep(time.Minute)
				require.Equal(t, 1, y.crane.started("box"))
				require.ErrorContains(t, err, "it may have run")
			})
		})
	}
}

func TestARequestThatIsFirstSentAfterAnAbandonmentRunsAfterItsRejection(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		y.loseWhatFollows(func() { tr.record(saved, "lost") })
		time.Sleep(10 * time.Second)
		tr.awaitHolding().goOffline()
		tr.recordMany(tesselv1.Status_PROVISIONAL, "new", 2)
		tr.takeOver()
		tr.heal()
		y.await("its steps are rejected", func() bool { return tr.describe().RejectedCount > 1 && tr.Status().Backlog == 0 })
		require.Equal(t, saved, tr.call("new0").Status)
		tr.undock()
		tr.awaitHolding().record(saved, "new1")
	})
}

func TestAStaleCheckFulfilsNoChosenKey(t *testing.T) {
	for _, format := range []uint32{5, shard.BatchFormat} {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) {
			inPuppetsYard(t, func(t *testing.T, y *yard, p *puppet) {
				tr := y.tractor("t1")
				id := tr.call("owe", &tesselv1.Call{Target: "drive", Key: "box"}).Commitments[0]
				(<-p.calls).answer <- kind.Result{}
				check := <-p.checks
				tr.awaitHolding().cut()
				check.answer <- kind.Result{Ending: kind.Done}
				y.loseWhatFollows(tr.takeOver)
				tr.heal()
				y.await("its step is rejected", func() bool { return tr.describe().RejectedCount > 0 })
				require.Equal(t, inDoubt, tr.awaitHolding().commitment(id).State)
			}, func(y *yard) { y.UnfinishedAt(format) })
		})
	}
}
