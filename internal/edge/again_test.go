package edge_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// finishOnceHandedBack sees a job that was in doubt carried out, once its run has said that it never started.
func (tr *tractor) finishOnceHandedBack(t *testing.T, id, job string) {
	y := tr.yard
	y.await("the job is out of doubt", func() bool {
		c := tr.commitment(id)
		return c.State == tesselv1.CommitmentState_OPEN && c.Doubt != ""
	})
	require.Zero(t, y.crane.started(job))
	y.crane.set(func() { y.crane.early[job] = false })
	tr.awaitState(id, fulfilled)
	require.Equal(t, 1, y.crane.started(job))
}

func TestATractorGoesOnUnderAFreshKeyUnlessARulingCameFirst(t *testing.T) {
	for name, ruled := range map[string]bool{"no ruling": false, "a ruling while it was offline": true} {
		t.Run(name, func(t *testing.T) {
			inYard(t, 71, func(t *testing.T, y *yard) {
				tr := y.tractor("t1")
				job := tr.released("job")
				tr.reboot()
				tr.awaitState(job, inDoubt)
				time.Sleep(time.Second)
				tr.goOffline()
				if ruled {
					_, err := y.client.API().ResolveCommitment(y.ctx, &tesselv1.ResolveCommitmentRequest{
						Subject: tr.subject, Id: job, State: fulfilled, By: "operator", Reason: "done by hand",
					})
					require.NoError(t, err)
				}
				y.crane.set(func() { y.crane.answers, y.crane.early["job"] = true, false })
				time.Sleep(time.Minute)
				tr.heal()
				c := tr.awaitState(job, fulfilled)
				time.Sleep(5 * time.Second)
				require.EqualValues(t, 1, c.FreshKeys)
				require.Equal(t, ruled, c.Settlement.Basis == tesselv1.Basis_RULING)
				require.Equal(t, !ruled, y.crane.started("job") == 1)
				require.Empty(t, tr.rejectedEvents())
			})
		})
	}
}

func TestATractorThatWasTakenOverSaysThatItHasStoppedOnceItsCallHasEnded(t *testing.T) {
	inYard(t, 72, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		job := tr.released("job")
		y.crane.set(func() { y.crane.answers, y.crane.slow["job"], y.crane.early["job"] = true, true, false })
		y.await("the job starts", func() bool { return y.crane.started("job") == 1 })
		tr.takeOver()
		next := tr.call("next", &tesselv1.Call{Target: "crane", Data: []byte("next")}).Commitments[0]
		time.Sleep(time.Minute)
		require.Equal(t, inDoubt, tr.commitment(job).State, "no check was made")
		y.crane.set(func() { y.crane.slow["job"] = false })
		time.Sleep(10 * time.Second)
		require.Equal(t, tesselv1.Basis_REPORT, tr.commitment(job).Settlement.GetBasis())
		require.Equal(t, fulfilled, tr.commitment(next).State)
	})
}
