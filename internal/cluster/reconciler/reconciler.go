// Package reconciler brings one process into line with the site map. It starts and
// erases replicas, steers the members and leadership of the groups that it
// leads, hands subjects over, and reports how all that stands.
package reconciler

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/cluster/placement"
	"github.com/tessel-freight/tessel/internal/cluster/topology"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/raft/multiraft"
)

// eraseEvery spaces the looks at a replica that may not be erased yet.
const eraseEvery = time.Second

// Replicas is a server's copies of the shards and of the control group.
type Replicas interface {
	// Start runs a replica. founders is empty unless the group is as it was founded.
	Start(group uint32, founders []multiraft.NodeID) error
	// Holds reports whether a replica runs or is stored.
	Holds(group uint32) (bool, error)
	// Erase stops a replica if it runs, and deletes whatever is stored for it.
	Erase(group uint32) error
	// Flush waits until the replicas that were started are on the disk.
	Flush() error
	// Raft returns nil if the replica does not run.
	Raft(group uint32) *multiraft.Group
	// Commands counts what the replica has applied.
	Commands(group uint32) uint64
	// Trouble says what is wrong with the server's disk, if anything.
	Trouble() string
	// Stalled counts the work that is not going on, in the shards that the server leads.
	Stalled() *tesselv1.Stalled
}

// Config is the process to keep up.
type Config struct {
	Maps   *topology.Keeper
	Roster *membership.Roster
	// Replicas is nil on a worker.
	Replicas Replicas
	Host     *host.Host
	Shards   host.Cluster
	Clock    env.Clock
	Log      *slog.Logger
	Fatal    func(error)
	// HomeDrains, on a guest, says that its server drains. It may be nil.
	HomeDrains func() bool
	// Visiting says that a server's guests still have other sites' work. It may be nil.
	Visiting func() bool
}

// Keeper does one process's upkeep.
type Keeper struct {
	Config
	tasks *syncx.Group
	// sweeps hand subjects over, until the process leaves.
	sweeps *syncx.Group

	// leaving is a drain that the process asked of itself, before it stops.
	leaving    atomic.Bool
	handedOver atomic.Uint64
	// yielded counts the runs that have given their subjects up, and may still have actions under way.
	yielded atomic.Int64
	// slow says how the server is slower than its peers, if it is.
	slow atomic.Pointer[Slowness]
	// drains counts those that have begun. Between two, the host may have taken work.
	drains atomic.Uint64
	// emptied is what the latest pass over the host's subjects found, if it was draining.
	emptied     atomic.Pointer[emptiness]
	drainBegun  syncx.Bell
	reportIsDue syncx.Bell
	steerIsDue  syncx.Bell
}

// Start begins the upkeep.
func Start(cfg Config) *Keeper {
	k := &Keeper{Config: cfg, tasks: syncx.NewGroup(), sweeps: syncx.NewGroup()}
	k.drainBegun, k.reportIsDue, k.steerIsDue = syncx.NewBell(), syncx.NewBell(), syncx.NewBell()
	k.tasks.Go(k.report)
	k.tasks.Go(k.followForcings)
	k.sweeps.Go(k.handOverSubjects)
	if cfg.Replicas != nil {
		k.tasks.Go(k.keepReplicas)
		k.tasks.Go(k.steerGroups)
		k.tasks.Go(k.reportElections)
		k.sweeps.Go(k.followLeaders)
	}
	return k
}

// Close stops the upkeep.
func (k *Keeper) Close() {
	k.sweeps.Stop()
	k.tasks.Stop()
}

// keepReplicas runs the replicas that the map gives this server, and no others.
func (k *Keeper) keepReplicas(ctx context.Context) {
	kept := map[uint32]bool{}
	for {
		m, changed := k.Maps.Watch()
		self, first := m.ID(k.Roster.Name()), len(kept) == 0
		var retry <-chan time.Time
		for i, p := range m.GetGroups() {
			// The first pass erases too, in case a crash cut an erasure short.
			was, known := kept[uint32(i)]
			if self == 0 || known && was == p.Keeps(self) {
				continue
			}
			runs, err := k.keepReplica(m, uint32(i), was)
			if err != nil {
				k.Fatal(fmt.Errorf("shard %d: %w", i, err))
				return
			}
			if kept[uint32(i)] = runs; runs != p.Keeps(self) {
				retry = time.After(eraseEvery)
			}
		}
		if first && self != 0 {
			if err := k.markUsed(); err != nil {
				k.Fatal(err)
				return
			}
		}
		if m.Server(self).GetState() == tesselv1.ServerState_REMOVED {
			k.Log.Warn("this server has been removed from its site, and may be stopped")
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-retry:
		}
	}
}

// keepReplica reports whether the replica runs afterwards. One that may not be erased yet does, since others may wait for its answer.
func (k *Keeper) keepReplica(m *pb.SiteMap, group uint32, runs bool) (bool, error) {
	if p := m.Groups[group]; p.Keeps(m.ID(k.Roster.Name())) {
		return true, k.Replicas.Start(group, founders(p))
	}
	switch holds, err := k.Replicas.Holds(group); {
	case err != nil:
		return false, err
	case !holds || k.Maps.MayErase(m, group):
		return false, k.Replicas.Erase(group)
	case runs:
		return true, nil
	default:
		return true, k.Replicas.Start(group, nil)
	}
}

func (k *Keeper) markUsed() error {
	if err := k.Replicas.Flush(); err != nil {
		return err
	}
	return k.Maps.MarkUsed()
}

// founders returns a group's first voters, its leader first, unless it has been changed since.
func founders(p *pb.Placement) []multiraft.NodeID {
	if p.Since != placement.Founding {
		return nil
	}
	ids := []multiraft.NodeID{multiraft.NodeID(p.Leader)}
	for _, id := range p.Want {
		if id != p.Leader {
			ids = append(ids, multiraft.NodeID(id))
		}
	}
	return ids
}
