package edge_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/node"
)

func doing(do func()) tessel.Performer[string] {
	return tessel.Performer[string]{Do: func(context.Context, tessel.Call[string]) ([]byte, error) {
		do()
		return nil, nil
	}}
}

func afterARebootInALane(t *testing.T, hauler kind.Hosted, test func(*testing.T, *tractor)) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.park("t1")
		tr.subject = "yard/hauler/t1"
		tr.startWith(hauler).switchOffInALane(2*time.Minute, hauler)
		test(t, tr)
	}, func(y *yard) {
		y.Adjust = func(cfg *node.Config) { cfg.Kinds, cfg.Shards = []kind.Hosted{hauler}, 1 }
	})
}

// Such a handler cannot wait for the link, though it owes no halt itself. See journal/times-set-after-a-reboot.md.
func TestAHaltThatFollowsFromAHandlerThatNamesATimeNeedsNoLinkAfterAReboot(t *testing.T) {
	for _, way := range []string{"its timer", "its cancel", "its deadline", "its event"} {
		t.Run(way, func(t *testing.T) {
			var halted atomic.Bool
			k := tessel.Define[bool]("hauler")
			setOff := tessel.Event(k, "set-off", func(moving *bool, _ string) { *moving = true })
			halt := tessel.Action[bool, string](k, "halt", nil).StartsOffline()
			lift := tessel.Action(k, "lift", func(d *tessel.Decision, _ bool, _ tessel.Outcome[string]) { halt.Owe(d, "here") }).
				OnOverdue(func(d *tessel.Decision, _ bool, _ tessel.Owed[string]) { halt.Owe(d, "here") })
			obstacle := tessel.Command(k, "obstacle", func(d *tessel.Decision, moving bool, _ string) error {
				if moving || d.Timer() != "" {
					halt.Owe(d, "here")
				}
				return nil
			})
			drive := tessel.Action(k, "drive", func(d *tessel.Decision, _ bool, o tessel.Outcome[string]) {
				deadline := d.Now().Add(time.Hour)
				switch way {
				case "its timer":
					obstacle.Schedule(d, "watchdog", d.Now().Add(time.Second), "")
				case "its cancel":
					d.Cancel(o.Payload)
				case "its deadline":
					deadline = d.Now().Add(time.Second)
				case "its event":
					setOff.Record(d, "")
				}
				lift.Owe(d, "next box", tessel.Deadline(deadline))
			}).StartsOffline()
			order := tessel.Command(k, "order", func(d *tessel.Decision, _ bool, box string) error {
				drive.Owe(d, lift.Owe(d, box))
				return nil
			})
			hauler, err := k.Bind(drive.With(doing(func() {})), lift.With(doing(func() {})), halt.With(doing(func() { halted.Store(true) })))
			require.NoError(t, err)
			afterARebootInALane(t, hauler.Hosted(), func(t *testing.T, tr *tractor) {
				for _, command := range []*tessel.CommandType[string, tessel.None]{order, obstacle} {
					request, err := command.Request(tr.subject, "box")
					require.NoError(t, err)
					tr.mustSend(request)
					time.Sleep(2 * time.Second)
				}
				require.True(t, halted.Load(), "the halt waits for the link")
			})
		})
	}
}
