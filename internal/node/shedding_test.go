package node_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/host/builtin"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/shard/shardtest"
)

// suspendable is the clock of a machine that has been suspended for some time.
type suspendable struct {
	env.Clock
	slept *atomic.Int64
}

func (c suspendable) Now() time.Time        { return c.Clock.Now().Add(time.Duration(c.slept.Load())) }
func (c suspendable) Uptime() time.Duration { return c.Clock.Uptime() + time.Duration(c.slept.Load()) }

func TestAReportThatIsWeeksLateContradictsARulingFromBeforeTheUpgrade(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const subject = "s/log/orders"
		s, slept := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3), new(atomic.Int64)
		s.Adjust = func(cfg *node.Config) {
			hosted := builtin.Log(map[string]builtin.Target{"office": {}}).Hosted()
			hosted.Performers = map[string]kind.Performer{"office": obliging{}}
			cfg.Shards, cfg.Kinds, cfg.Env.Clock = 1, []kind.Hosted{hosted}, suspendable{cfg.Env.Clock, slept}
		}
		c := s.Unfinished().Found().Client()
		_, err := c.Send(t.Context(), &tesselv1.SendRequest{Subject: subject, Command: "append", Data: []byte(`{"commitments":[{"target":"office"}]}`)})
		require.NoError(t, err)
		only := func() *tesselv1.Commitment {
			time.Sleep(5 * time.Second)
			page, err := c.API().ListCommitments(t.Context(), new(tesselv1.ListCommitmentsRequest))
			require.NoError(t, err)
			require.Len(t, page.Commitments, 1)
			return page.Commitments[0]
		}
		doubted := only()
		_, err = c.API().ResolveCommitment(t.Context(), &tesselv1.ResolveCommitmentRequest{Subject: subject, Id: doubted.Id, State: tesselv1.CommitmentState_CANCELLED, By: "kim", Reason: "not seen"})
		require.NoError(t, err)
		s.Finish()
		slept.Add(int64(14 * 24 * time.Hour))
		require.Equal(t, "kim", only().Settlement.GetBy())

		s.Restore(s.Backup())
		c = s.Client()
		require.Nil(t, only().Contradiction)
		result, err := s.Running["s2"].Router().Command(t.Context(), 0, shardtest.Report(subject, doubted.Id, doubted.Release, tesselv1.CommitmentState_FULFILLED))
		require.NoError(t, err)
		require.Nil(t, result.Refusal)
		require.Equal(t, tesselv1.CommitmentState_FULFILLED, only().Contradiction.GetState())
	})
}
