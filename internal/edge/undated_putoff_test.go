package edge_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
)

func TestAHandlerThatNamesATimeAfterARebootInALaneRunsOnceThatIsKnown(t *testing.T) {
	const wait = time.Minute
	for _, handler := range []string{"outcome", "timer", "outcome with a halt"} {
		for name, term := range map[string]func(time.Time) tessel.OweOption{"earliest": tessel.NotBefore, "latest": tessel.NotAfter, "deadline": tessel.Deadline} {
			for _, lane := range []time.Duration{10 * time.Second, 10 * time.Minute} {
				t.Run(handler+"/"+name+"/"+lane.String(), func(t *testing.T) {
					var decided, lifted atomic.Pointer[time.Time]
					var overdue atomic.Bool
					note := func(at *atomic.Pointer[time.Time]) {
						now := time.Now()
						at.Store(&now)
					}
					k := tessel.Define[int]("hauler")
					lift := tessel.Action[int, string](k, "lift", nil).OnOverdue(func(*tessel.Decision, int, tessel.Owed[string]) { overdue.Store(true) })
					halt := tessel.Action[int, string](k, "halt", nil).StartsOffline()
					owe := func(d *tessel.Decision) {
						note(&decided)
						lift.Owe(d, "box", term(d.Now().Add(wait)))
					}
					look := tessel.Command(k, "look", func(d *tessel.Decision, _ int, _ string) error {
						owe(d)
						return nil
					})
					drive := tessel.Action(k, "drive", func(d *tessel.Decision, _ int, _ tessel.Outcome[string]) {
						if handler == "timer" {
							look.Schedule(d, "look", d.Now().Add(time.Second), "")
						} else if owe(d); handler != "outcome" {
							halt.Owe(d, "here")
						}
					}).StartsOffline()
					order := tessel.Command(k, "order", func(d *tessel.Decision, _ int, to string) error {
						drive.Owe(d, to)
						return nil
					})
					hauler, err := k.Bind(drive.With(doing(func() {})), halt.With(doing(func() {})), lift.With(doing(func() { note(&lifted) })))
					require.NoError(t, err)
					afterARebootInALane(t, hauler.Hosted(), func(t *testing.T, tr *tractor) {
						_, _, err := order.Send(context.Background(), tr.Tractor, tr.subject, "the crane")
						require.NoError(t, err)
						time.Sleep(lane)
						tr.heal()
						linked := time.Now()
						time.Sleep(12 * time.Minute)
						t.Log("decided after the link by", decided.Load().Sub(linked))
						if inTime := decided.Load().Add(wait).After(linked); inTime && name == "earliest" {
							require.False(t, lifted.Load().Before(decided.Load().Add(wait)), "it started early")
						} else if inTime {
							require.NotNil(t, lifted.Load(), "it expired early")
							require.False(t, overdue.Load(), "it was overdue early")
						}
					})
				})
			}
		}
	}
}
