package edge_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/node"
)

// bootAgain follows switchOffInALane.
func (tr *tractor) bootAgain(off time.Duration, kinds ...kind.Hosted) {
	tr.kill()
	time.Sleep(off)
	cfg := tr.config()
	cfg.Kinds, cfg.Env.Machine = kinds, "a third boot"
	tr.run(cfg)
}

func TestWorkThatEndsAfterARebootInALaneIsFlaggedIfItMayBeLate(t *testing.T) {
	const deadline = time.Minute
	for name, c := range map[string]struct {
		off, offAgain, lane time.Duration
		late                bool
	}{
		"in time, and linked after the deadline": {off: 10 * time.Second, lane: deadline},
		"late":                                   {off: deadline, late: true},
		"rebooted again before the deadline":     {off: 10 * time.Second, offAgain: 10 * time.Second, lane: deadline},
		"rebooted again after it":                {off: 10 * time.Second, offAgain: deadline, late: true},
	} {
		t.Run(name, func(t *testing.T) {
			k := tessel.Define[int]("hauler")
			drive := tessel.Action(k, "drive", func(*tessel.Decision, int, tessel.Outcome[string]) {}).StartsOffline()
			order := tessel.Command(k, "order", func(d *tessel.Decision, _ int, to string) error {
				drive.Owe(d, to, tessel.Deadline(d.Now().Add(deadline)))
				return nil
			})
			ask := tessel.CommandWithReply(k, "ask", func(d *tessel.Decision, _ int, _ string) (bool, error) { return d.TimeInDoubt(), nil })
			first := true
			hauler, err := k.Bind(drive.With(tessel.Performer[string]{Do: func(ctx context.Context, _ tessel.Call[string]) ([]byte, error) {
				if first { // The power goes, and the repeat succeeds.
					first = false
					<-ctx.Done()
				}
				return nil, ctx.Err()
			}}))
			require.NoError(t, err)
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr := y.park("t1")
				tr.subject = "yard/hauler/t1"
				timeInDoubt := func() bool {
					inDoubt, _, err := ask.Send(y.ctx, tr.Tractor, tr.subject, "")
					require.NoError(t, err)
					return inDoubt
				}
				request, err := order.Request(tr.subject, "the crane")
				require.NoError(t, err)
				id := tr.startWith(hauler.Hosted()).awaitHolding().mustSend(request).Commitments[0]
				tr.switchOffInALane(c.off, hauler.Hosted())
				time.Sleep(2 * time.Second)
				require.True(t, timeInDoubt())
				if c.offAgain > 0 {
					tr.bootAgain(c.offAgain, hauler.Hosted())
				}
				time.Sleep(c.lane)
				tr.heal()
				require.Equal(t, c.late, tr.awaitState(id, fulfilled).Overdue)
				y.await("it knows the time", func() bool { return !timeInDoubt() })
			}, func(y *yard) {
				y.Adjust = func(cfg *node.Config) { cfg.Kinds, cfg.Shards = []kind.Hosted{hauler.Hosted()}, 1 }
			})
		})
	}
}

func TestWordOfWorkAfterARebootInALaneCountsFromWhenItWasGiven(t *testing.T) {
	const span = 30 * time.Second
	for _, way := range []string{"saved", "timed on board", "taken over", "docked", "rebooted again"} {
		t.Run(way, func(t *testing.T) {
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr := y.tractor("t1")
				target := "drive"
				if way == "timed on board" {
					target = "coast"
				}
				id := tr.record(saved, "go", &tesselv1.Call{Target: target}).Commitments[0]
				tr.awaitAccepted(id)
				if way == "docked" {
					tr.dock()
					tr.awaitAshore()
				}
				time.Sleep(time.Second)
				tr.goOffline()
				tr.kill()
				time.Sleep(2 * span)
				cfg := tr.config()
				cfg.Env.Machine = "another boot"
				tr.run(cfg)
				time.Sleep(3 * time.Second)
				given := time.Now()
				y.told(tr.onBoard().ReportWorking(y.ctx, y.vehicle.calls(id)[0], ""))
				switch time.Sleep(span / 3); way {
				case "taken over":
					tr.takeOver()
				case "rebooted again":
					tr.bootAgain(0, y.kinds()...)
				}
				tr.heal()
				time.Sleep(time.Until(given.Add(span - time.Second)))
				if way == "rebooted again" {
					require.Equal(t, inDoubt, tr.commitment(id).State, "the word may be as old as the first stop")
					return
				}
				c := tr.commitment(id)
				require.Equal(t, open, c.State)
				if way == "timed on board" {
					require.Empty(t, c.Doubt)
				}
				if way == "taken over" || way == "docked" {
					time.Sleep(span / 2) // A server counts from when it hears.
				}
				time.Sleep(3 * time.Second)
				require.NotEmpty(t, tr.commitment(id).Doubt)
				require.False(t, tr.commitment(id).State == open && tr.commitment(id).Repeats == 0, "it has only one span")
			}, func(y *yard) { y.reportWithin = span })
		})
	}
}
