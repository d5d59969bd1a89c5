package edge_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/node"
)

// switchOffInALane ends with a new boot of the computer, which has a sound clock and no link.
func (tr *tractor) switchOffInALane(off time.Duration, kinds ...kind.Hosted) {
	time.Sleep(5 * time.Second)
	tr.awaitHolding().goOffline()
	tr.kill()
	tr.idle(off)
	cfg := tr.config()
	cfg.Kinds, cfg.Env.Machine = kinds, "another boot"
	tr.run(cfg)
}

func TestALateCommitmentThatIsCancelledAfterARebootInALaneIsFlagged(t *testing.T) {
	k := tessel.Define[int]("hauler")
	lift := tessel.Action(k, "lift", func(*tessel.Decision, int, tessel.Outcome[string]) {})
	order := tessel.Command(k, "order", func(d *tessel.Decision, _ int, box string) error {
		lift.Owe(d, box, tessel.NotBefore(d.Now().Add(time.Hour)), tessel.Deadline(d.Now().Add(30*time.Second)))
		return nil
	})
	callOff := tessel.Command(k, "call-off", func(d *tessel.Decision, _ int, id string) error {
		d.Cancel(id)
		return nil
	})
	hauler, err := k.Bind(lift.With(tessel.Performer[string]{Do: func(context.Context, tessel.Call[string]) ([]byte, error) { return nil, nil }}))
	require.NoError(t, err)
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.park("t1")
		tr.subject = "yard/hauler/t1"
		request, err := order.Request(tr.subject, "box")
		require.NoError(t, err)
		id := tr.startWith(hauler.Hosted()).awaitHolding().mustSend(request).Commitments[0]
		tr.switchOffInALane(time.Minute, hauler.Hosted())
		request, err = callOff.Request(tr.subject, id)
		require.NoError(t, err)
		tr.mustSend(request)
		tr.heal()
		require.True(t, tr.awaitState(id, cancelled).Overdue, "it is not flagged")
	}, func(y *yard) {
		y.Adjust = func(cfg *node.Config) { cfg.Kinds, cfg.Shards = []kind.Hosted{hauler.Hosted()}, 1 }
	})
}

func TestWordOfWorkOnBoardAfterALongStopHasItsWholeSpan(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		id, token := tr.accepted("to the crane", "")
		tr.switchOffInALane(11*time.Minute, y.kinds()...)
		y.told(tr.onBoard().ReportWorking(y.ctx, token, ""))
		tr.heal()
		tr.awaitHolding()
		time.Sleep(5 * time.Second)
		require.Equal(t, open, tr.commitment(id).State, "it is in doubt")
	})
}
