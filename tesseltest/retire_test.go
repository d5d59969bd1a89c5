package tesseltest_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/tesseltest"
)

func TestASubjectRetiresOnlyOnceItOwesAndAwaitsNothing(t *testing.T) {
	const job, desk = "test/job/1", "test/job/desk"
	kind := tessel.Define[int]("job")
	counted := tessel.Event(kind, "counted", func(n *int, _ tessel.None) { *n++ })
	lift := tessel.Action(kind, "lift", func(d *tessel.Decision, _ int, _ tessel.Outcome[string]) {
		d.CancelTimer("deadline")
		d.Retire()
	})
	end := tessel.Command(kind, "end", func(d *tessel.Decision, _ int, _ tessel.None) error {
		counted.Record(d, tessel.None{})
		d.Retire()
		return nil
	})
	wait := tessel.Command(kind, "wait", func(d *tessel.Decision, _ int, owe bool) error {
		counted.Record(d, tessel.None{})
		if end.Schedule(d, "deadline", d.Now().Add(time.Hour), tessel.None{}); owe {
			lift.Owe(d, "box")
		}
		return nil
	})
	pass := tessel.Command(kind, "pass", func(d *tessel.Decision, _ int, to string) error {
		end.Tell(d, to, tessel.None{})
		return nil
	})
	tesseltest.Run(t, []tesseltest.Kind{kind}, func(t *testing.T, site *tesseltest.Site) {
		ending := func(subject string) string {
			_, _, err := end.Send(t.Context(), site, subject, tessel.None{})
			return tessel.RefusalCode(err)
		}
		tesseltest.Send(site, wait, job, false)
		require.Equal(t, "wrong_state", ending(job))
		tesseltest.Send(site, wait, job, true, tessel.RequestID("owe"))
		require.ErrorContains(t, site.Retire(job), "unsettled")
		site.LastCommitment(job).Complete(nil)
		require.True(t, site.Retired(job))

		site.Crash()
		require.Equal(t, "retired", ending(job))
		tesseltest.Send(site, wait, job, true, tessel.RequestID("owe"))
		require.Equal(t, 2, tesseltest.State(site, kind, job))
		tesseltest.Send(site, pass, desk, job)
		site.Advance(2 * time.Hour)
		require.Equal(t, "retired", site.Parked(job)[0].Failure.Code)

		require.NoError(t, site.Retire(desk))
		require.Equal(t, "retired", ending(desk))
	})
}

func TestEachHandlerThatRetiresHasItsDecisionSaved(t *testing.T) {
	const job, desk = "test/job/1", "test/job/desk"
	type plan struct {
		Lifts, Timers, Messages int
		// Once has a handler retire only a job that has not ended.
		Once bool
		// LateMessages come after the timers, from another sender.
		LateMessages int
	}
	for i := range 4 * 3 * 2 * 2 * 2 {
		p := plan{Lifts: i % 4, Timers: i / 4 % 3, Messages: i / 12 % 2, Once: i/24%2 == 1, LateMessages: i / 48}
		handlers := p.Lifts + p.Timers + p.Messages + p.LateMessages
		if retiresFirst := p.Lifts == 0 && p.LateMessages > 0; handlers < 2 || retiresFirst {
			continue
		}
		kind := tessel.Define[int]("job")
		ended := tessel.Event(kind, "ended", func(n *int, _ tessel.None) { *n++ })
		finish := func(d *tessel.Decision, endings int) {
			if ended.Record(d, tessel.None{}); endings == 0 || !p.Once {
				d.Retire()
			}
		}
		lift := tessel.Action(kind, "lift", func(d *tessel.Decision, n int, _ tessel.Outcome[int]) { finish(d, n) })
		end := tessel.Command(kind, "end", func(d *tessel.Decision, n int, _ tessel.None) error {
			finish(d, n)
			return nil
		})
		start := tessel.Command(kind, "start", func(d *tessel.Decision, _ int, _ tessel.None) error {
			for i := range p.Lifts {
				lift.Owe(d, i)
			}
			for i := range p.Timers {
				end.Schedule(d, fmt.Sprint("deadline-", i), d.Now().Add(time.Second), tessel.None{})
			}
			return nil
		})
		callOff := tessel.Command(kind, "call-off", func(d *tessel.Decision, _ int, _ tessel.None) error {
			end.Tell(d, job, tessel.None{})
			return nil
		})
		t.Run(fmt.Sprintf("%+v", p), func(t *testing.T) {
			tesseltest.Run(t, []tesseltest.Kind{kind}, func(t *testing.T, site *tesseltest.Site) {
				tesseltest.Send(site, start, job, tessel.None{})
				for range p.Messages {
					tesseltest.Send(site, callOff, desk, tessel.None{})
				}
				site.Advance(2 * time.Second)
				for range p.LateMessages {
					tesseltest.Send(site, callOff, "test/job/gate", tessel.None{})
					site.Advance(2 * time.Second)
				}
				for _, c := range site.Commitments(job) {
					c.Complete(nil)
				}
				site.Crash()
				site.Advance(time.Minute)
				require.Equal(t, handlers, tesseltest.State(site, kind, job))
				require.True(t, site.Retired(job))
				require.Empty(t, site.Parked(job))
			})
		})
	}
}
