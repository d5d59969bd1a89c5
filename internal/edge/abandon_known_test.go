package edge_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/platform/knownbug"
)

func TestATractorsKeptStepCancelsNothingThatAbandonedStepsCarriedOut(t *testing.T) {
	knownbug.Expect(t, "the lift that was done is cancelled")
	var lifts atomic.Int32
	k := tessel.Define[int]("hauler")
	lift := tessel.Action(k, "lift", func(*tessel.Decision, int, tessel.Outcome[string]) {})
	order := tessel.Command(k, "order", func(d *tessel.Decision, _ int, box string) error {
		lift.Owe(d, box)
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
		require.NotEqual(t, cancelled, tr.awaitHolding().commitment(id).GetState(), "the lift that was done is cancelled")
		tr.awaitState(id, inDoubt)
	}, func(y *yard) {
		y.Adjust = func(cfg *node.Config) { cfg.Kinds, cfg.Shards = []kind.Hosted{hauler.Hosted()}, 1 }
	})
}
