package tesseltest_test

import (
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
