package edge_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/node"
)

// cancelWhatLostStepsRan has an offline tractor open a lift and cancel it, while a server runs it in steps that are abandoned.
func cancelWhatLostStepsRan(t *testing.T, then func(t *testing.T, tr *tractor, id string), options ...tessel.OweOption) {
	var lifts atomic.Int32
	k := tessel.Define[int]("hauler")
	lift := tessel.Action(k, "lift", func(*tessel.Decision, int, tessel.Outcome[string]) {})
	order := tessel.Command(k, "order", func(d *tessel.Decision, _ int, box string) error {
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
		tr.startWith(hauler.Hosted()).awaitHolding().goOffline()
		request, err := order.Request(tr.subject, "box")
		require.NoError(t, err)
		request.RequestId = "order"
		id := tr.mustSend(request).Commitments[0]
		y.loseWhatFollows(func() {
			tr.takeOver()
			_, err := y.client.Send(y.ctx, request)
			require.NoError(t, err)
			y.await("a server has lifted", func() bool { return lifts.Load() == 1 })
		})
		request, err = callOff.Request(tr.subject, id)
		require.NoError(t, err)
		tr.mustSend(request)
		tr.heal()
		then(t, tr, id)
	}, func(y *yard) {
		y.Adjust = func(cfg *node.Config) { cfg.Kinds, cfg.Shards = []kind.Hosted{hauler.Hosted()}, 1 }
	})
}

func TestAKeyThatAStaleStepLeftUsedOutlastsTheNextAbandonment(t *testing.T) {
	cancelWhatLostStepsRan(t, func(t *testing.T, tr *tractor, id string) {
		tr.await("the kept step is saved", func() bool { return tr.commitment(id) != nil })
		for _, server := range []string{"yard1", "yard2"} {
			delete(tr.Disks, server)
			tr.Start(server)
		}
		tr.AwaitHealth()
		time.Sleep(5 * time.Second)
		tr.loseWhatFollows(func() {})

		rival := tr.park("rival")
		rival.subject = "yard/hauler/rival"
		receipt, err := tr.client.Send(tr.ctx, &tesselv1.SendRequest{Subject: rival.subject, Command: "order", Data: []byte(`"box"`)})
		require.NoError(t, err)
		rival.awaitState(receipt.Commitments[0], cancelled)
	}, tessel.Key("box"))
}
