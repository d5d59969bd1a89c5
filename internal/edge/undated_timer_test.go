package edge_test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/node"
)

func TestATimerThatIsSetAfterARebootInALaneHasItsWholeWait(t *testing.T) {
	const wait, off = 40 * time.Second, 2 * time.Minute
	for way, mostLate := range map[string]time.Duration{
		"linked": time.Second, "never linked": 2 * time.Second, "restarted": time.Second, "docked": time.Second,
		"rebooted after the link": 15 * time.Second, "rebooted before the link": wait / 2, "unfinished": time.Second,
	} {
		t.Run(way, func(t *testing.T) {
			var mu sync.Mutex
			var set time.Time
			var fired []time.Time
			k := tessel.Define[int]("hauler")
			look := tessel.Command(k, "look", func(*tessel.Decision, int, string) error {
				mu.Lock()
				defer mu.Unlock()
				fired = append(fired, time.Now())
				return nil
			})
			drive := tessel.Action(k, "drive", func(d *tessel.Decision, _ int, _ tessel.Outcome[string]) {
				mu.Lock()
				defer mu.Unlock()
				set = time.Now()
				look.Schedule(d, "look", d.Now().Add(wait), "")
			}).StartsOffline()
			order := tessel.Command(k, "order", func(d *tessel.Decision, _ int, to string) error {
				drive.Owe(d, to)
				return nil
			})
			hauler, err := k.Bind(drive.With(tessel.Performer[string]{Do: func(context.Context, tessel.Call[string]) ([]byte, error) { return nil, nil }}))
			require.NoError(t, err)
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr := y.park("t1")
				tr.subject = "yard/hauler/t1"
				tr.startWith(hauler.Hosted()).awaitHolding()
				time.Sleep(5 * time.Second)
				tr.goOffline()
				tr.kill()
				tr.idle(off)
				booted := tr.config()
				booted.Kinds, booted.Env.Machine = []kind.Hosted{hauler.Hosted()}, "another boot"
				tr.run(booted)
				request, err := order.Request(tr.subject, "the crane")
				require.NoError(t, err)
				tr.mustSend(request)
				switch time.Sleep(wait / 4); way {
				case "restarted":
					tr.kill()
					cfg := tr.config()
					cfg.Kinds, cfg.Env.Machine, cfg.Env.Clock = booted.Kinds, booted.Env.Machine, booted.Env.Clock
					tr.run(cfg)
				case "rebooted before the link":
					tr.bootAgain(0, hauler.Hosted())
				}
				if way != "never linked" {
					tr.heal()
					tr.awaitHolding()
				}
				switch way {
				case "docked":
					tr.dock()
					tr.awaitAshore()
				case "rebooted after the link":
					time.Sleep(2 * time.Second)
					tr.goOffline()
					tr.bootAgain(5*time.Second, hauler.Hosted())
				}
				time.Sleep(2 * wait)
				mu.Lock()
				defer mu.Unlock()
				require.Len(t, fired, 1)
				require.WithinRange(t, fired[0], set.Add(wait), set.Add(wait+mostLate))
			}, func(y *yard) {
				y.Adjust = func(cfg *node.Config) { cfg.Kinds, cfg.Shards = []kind.Hosted{hauler.Hosted()}, 1 }
				if way == "unfinished" {
					y.Unfinished()
				}
			})
		})
	}
}

func TestAnEarliestStartThatIsSetAfterARebootInALaneHasItsWholeWait(t *testing.T) {
	const wait = time.Minute
	for way, mostLate := range map[string]time.Duration{
		"linked": 2 * time.Second, "docked": 2 * time.Second, "rebooted before the link": wait / 2,
		"starts offline, rebooted after the link": 15 * time.Second, // Any other is released ahead, so a crash puts it in doubt.
		"starts offline": 2 * time.Second, "starts offline, never linked": 2 * time.Second,
	} {
		t.Run(way, func(t *testing.T) {
			var mu sync.Mutex
			var set time.Time
			var lifted, overdue []time.Time
			note := func(times *[]time.Time) {
				mu.Lock()
				defer mu.Unlock()
				*times = append(*times, time.Now())
			}
			k := tessel.Define[int]("hauler")
			lift := tessel.Action(k, "lift", func(*tessel.Decision, int, tessel.Outcome[string]) {})
			if strings.HasPrefix(way, "starts offline") {
				lift = lift.StartsOffline()
			}
			stack := tessel.Action(k, "stack", func(*tessel.Decision, int, tessel.Outcome[string]) {}).
				OnOverdue(func(*tessel.Decision, int, tessel.Owed[string]) { note(&overdue) })
			halt := tessel.Action(k, "halt", func(d *tessel.Decision, _ int, _ tessel.Outcome[string]) {
				mu.Lock()
				defer mu.Unlock()
				set = time.Now()
				lift.Owe(d, "box", tessel.NotBefore(d.Now().Add(wait)))
				stack.Owe(d, "box", tessel.NotBefore(d.Now().Add(time.Hour)), tessel.Deadline(d.Now().Add(wait)))
			}).StartsOffline()
			order := tessel.Command(k, "order", func(d *tessel.Decision, _ int, where string) error {
				halt.Owe(d, where)
				return nil
			})
			idle := tessel.Performer[string]{Do: func(context.Context, tessel.Call[string]) ([]byte, error) { return nil, nil }}
			hauler, err := k.Bind(halt.With(idle), stack.With(idle), lift.With(tessel.Performer[string]{Do: func(context.Context, tessel.Call[string]) ([]byte, error) {
				note(&lifted)
				return nil, nil
			}}))
			require.NoError(t, err)
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr := y.park("t1")
				tr.subject = "yard/hauler/t1"
				tr.startWith(hauler.Hosted()).switchOffInALane(2*time.Minute, hauler.Hosted())
				request, err := order.Request(tr.subject, "here")
				require.NoError(t, err)
				tr.mustSend(request)
				if time.Sleep(wait / 4); way == "rebooted before the link" {
					tr.bootAgain(0, hauler.Hosted())
				}
				if !strings.HasSuffix(way, "never linked") {
					tr.heal()
					tr.awaitHolding()
				}
				switch way {
				case "docked":
					tr.dock()
					tr.awaitAshore()
				case "starts offline, rebooted after the link":
					time.Sleep(2 * time.Second)
					tr.bootAgain(5*time.Second, hauler.Hosted())
				}
				time.Sleep(2 * wait)
				mu.Lock()
				defer mu.Unlock()
				require.Len(t, lifted, 1)
				require.WithinRange(t, lifted[0], set.Add(wait), set.Add(wait+mostLate), "its earliest start")
				require.Len(t, overdue, 1)
				require.WithinRange(t, overdue[0], set.Add(wait), set.Add(wait+mostLate), "its deadline")
			}, func(y *yard) {
				y.Adjust = func(cfg *node.Config) { cfg.Kinds, cfg.Shards = []kind.Hosted{hauler.Hosted()}, 1 }
			})
		})
	}
}
