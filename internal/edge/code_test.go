package edge_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/node"
)

func TestARestartedServerSoonKnowsWhatEachTractorReads(t *testing.T) {
	inYard(t, 55, func(t *testing.T, y *yard) {
		y.tractor("t1")
		for _, server := range y.Servers() {
			y.Kill(server)
			time.Sleep(3 * time.Second)
			y.Start(server)
			time.Sleep(2 * time.Second)
			only, err := client.New([]string{server + ":2"}, client.WithDialer(y.Net.Boot("ops").Dial))
			require.NoError(t, err)
			t.Cleanup(func() { _ = only.Close() })
			site, err := only.Admin().GetSite(y.ctx, new(tesselv1.GetSiteRequest))
			require.NoError(t, err)
			require.Len(t, site.Tractors, 1)
			for _, inUse := range site.Code {
				require.NotEmpty(t, inUse.Code.Kinds, "%s, about %v", server, inUse.Tractors)
			}
		}
	})
}

func TestARolledBackTractorGetsItsSubjectOnceTheActionIsSettled(t *testing.T) {
	k := tessel.Define[int]("porch")
	ring := tessel.Action[int, int](k, "ring", nil)
	visit := tessel.Command(k, "visit", func(d *tessel.Decision, _, n int) error { ring.Owe(d, n); return nil })
	bound, err := k.Bind(ring.With(tessel.Performer[int]{
		Do: func(context.Context, tessel.Call[int]) ([]byte, error) {
			return nil, tessel.NotSent(errors.New("not yet"))
		},
	}))
	require.NoError(t, err)
	newer := bound.Hosted()
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.park("t1")
		tr.subject = "yard/porch/t1"
		tr.startWith(newer).awaitHolding().goOffline()
		_, receipt, err := visit.Send(y.ctx, tr.Tractor, tr.subject, 1)
		require.NoError(t, err)
		tr.kill()
		tr.startWith(tessel.Define[int]("porch").Hosted())
		tr.heal()
		y.await("a server has it", func() bool { return tr.describe().Holder.GetClass() == tesselv1.HostClass_SERVER })

		owed := receipt.Commitments[0]
		_, err = y.client.API().CancelCommitment(y.ctx, &tesselv1.CancelCommitmentRequest{Subject: tr.subject, Id: owed})
		require.NoError(t, err)
		tr.awaitState(owed, cancelled)
		tr.undock()
		tr.awaitHolding()
	}, func(y *yard) {
		y.Adjust = func(cfg *node.Config) { cfg.Kinds, cfg.Shards = []kind.Hosted{newer}, 1 }
	})
}
