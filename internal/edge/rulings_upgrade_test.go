package edge_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

// It is not parallel, since it has the whole process write an earlier format.
func TestARulingOnADoubtFromBeforeAnUpgradeDoesNotLandOnTheNext(t *testing.T) {
	upgrade := nodetest.WriteFormat(t, 3)
	synctest.Test(t, func(t *testing.T) {
		y := &yard{Site: nodetest.NewSite(t, nodetest.NewNetwork(22), "yard", 3), ctx: t.Context(), crane: newCrane()}
		y.Adjust = func(cfg *node.Config) { cfg.Kinds, cfg.Shards = y.kinds(), 1 }
		y.Found()
		y.client = y.Client()
		tr := y.tractor("t1")
		twice := tr.released("twice")
		tr.takeOver()
		y.await("it is handed back", func() bool {
			c := tr.commitment(twice)
			return c.State == tesselv1.CommitmentState_OPEN && c.Doubt != ""
		})
		y.crane.set(func() { y.crane.early["twice"], y.crane.slow["twice"], y.crane.slow["once"] = false, true, true })
		// Its release waits for its key, so entries lie between its opening and its release too.
		once := tr.call("once", &tesselv1.Call{Target: "crane", Key: "once", Data: []byte("once")}).Commitments[0]
		y.await("both start", func() bool { return y.crane.started("twice") == 1 && y.crane.started("once") == 1 })
		cancel := func(id string, releasedAt uint64) error {
			_, err := y.client.API().ResolveCommitment(y.ctx, &tesselv1.ResolveCommitmentRequest{
				Subject: tr.subject, Id: id, State: tesselv1.CommitmentState_CANCELLED, By: "operator", Reason: "it never called", ReleasedAt: releasedAt,
			})
			return err
		}
		for _, next := range []func(){func() {}, upgrade} {
			servers := y.Servers()
			y.Kill(servers...)
			time.Sleep(time.Second)
			next()
			y.Start(servers...)
			tr.awaitState(twice, inDoubt)
			require.ErrorContains(t, cancel(twice, 0), "released again")
		}
		require.NoError(t, cancel(twice, tr.commitment(twice).Release.Position))
		tr.awaitState(once, inDoubt)
		require.NoError(t, cancel(once, 0), "a first doubt needs no release")
	})
}
