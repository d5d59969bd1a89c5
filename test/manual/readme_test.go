package manual

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/tesseltest"
)

type Job struct{ Lifted bool }

var (
	jobs   = tessel.Define[Job]("job")
	lifted = tessel.Event(jobs, "lifted", func(j *Job, ok bool) { j.Lifted = ok })

	start = tessel.Command(jobs, "start", func(d *tessel.Decision, _ Job, container string) error {
		lift.Owe(d, container) // Saved first, and then carried out.
		return nil
	})
	lift = tessel.Action(jobs, "lift", func(d *tessel.Decision, _ Job, o tessel.Outcome[string]) {
		lifted.Record(d, o.Fulfilled) // Runs when the outcome is known.
	})
)

func TestTheReadmesExampleIsTheOneInThisFile(t *testing.T) {
	examples := matches("(?s)```go\n(.*?)```", read(t, "README.md"))
	require.Len(t, examples, 1)
	require.Contains(t, read(t, "test/manual/readme_test.go"), examples[0])
}

func TestTheReadmesJobIsLiftedOnceThroughACrash(t *testing.T) {
	tesseltest.Run(t, []tesseltest.Kind{jobs}, func(t *testing.T, site *tesseltest.Site) {
		const job = "test/job/1"
		tesseltest.Send(site, start, job, "K-4471")
		site.Crash()

		lifting := site.LastCommitment(job)
		require.Equal(t, tessel.InDoubt, lifting.State())
		require.False(t, tesseltest.State(site, jobs, job).Lifted)

		lifting.CheckFinds(tessel.Fulfilled)
		require.True(t, tesseltest.State(site, jobs, job).Lifted)
		require.Equal(t, 1, lifting.Starts())
	})
}
