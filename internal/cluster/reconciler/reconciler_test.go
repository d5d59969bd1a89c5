package reconciler_test

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/cluster/reconciler"
	"github.com/tessel-freight/tessel/internal/cluster/topology"
	"github.com/tessel-freight/tessel/internal/cluster/transport"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// slowShard takes a second to say how many actions a run had under way when it was asked.
type slowShard struct {
	host.Cluster
	releases atomic.Uint32
}

func (s *slowShard) Query(ctx context.Context, _ uint32, _ *pb.Query) (*pb.Answer, error) {
	held := &pb.Held{Releases: s.releases.Load()}
	syncx.Sleep(ctx, time.Second)
	return &pb.Answer{Answer: &pb.Answer_Held{Held: held}}, nil
}

// disk drains its server while it is in trouble.
type disk struct {
	reconciler.Replicas
	trouble atomic.Pointer[string]
}

func (*disk) Stalled() *tesselv1.Stalled { return nil }

func (*disk) ConfirmRecovery() bool { return true }

func (d *disk) Trouble() string { return *d.trouble.Load() }

func TestWhatAnEarlierDrainFoundMakesNoServerSafeToStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock, log := fault.NewFakeClock(), slog.New(slog.DiscardHandler)
		links := transport.New(transport.Config{Name: "s", Env: env.Env{Clock: clock}})
		members := membership.New(membership.Config{Name: "s", Boot: 1, Shards: 1, Presence: new(pb.Presence), Clock: clock, Mesh: links})
		maps, err := topology.Start(topology.Config{Founders: []string{"a", "b", "c"}, Shards: 1, Mesh: links, Roster: members, Log: log})
		require.NoError(t, err)
		defer maps.Close()
		shard, d := new(slowShard), new(disk)
		h := host.New(host.Config{Self: &tesselv1.Host{Name: "s", Boot: 1}, Shards: 1, Cluster: shard, Clock: clock})
		defer h.Close()
		d.trouble.Store(new(""))
		defer reconciler.Start(reconciler.Config{Maps: maps, Roster: members, Replicas: d, Host: h, Shards: shard, Clock: clock, Log: log}).Close()
		safeAfter := func(trouble string, span time.Duration) bool {
			d.trouble.Store(&trouble)
			time.Sleep(span)
			synctest.Wait()
			return members.View().Heard["s"].GetStatus().GetSafeToStop()
		}

		require.False(t, safeAfter("stalled", 250*time.Millisecond))
		require.False(t, safeAfter("", 250*time.Millisecond))
		shard.releases.Store(1)
		for range 12 {
			require.False(t, safeAfter("stalled", 250*time.Millisecond))
		}
		shard.releases.Store(0)
		require.True(t, safeAfter("stalled", 3*time.Second))
	})
}
