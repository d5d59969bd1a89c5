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
	// Start runs some groups' replicas together. A group's founders are empty unless it is as it was founded.
	Start(founders map[uint32][]multiraft.NodeID) error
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
	// ConfirmRecovery is told that every replica has caught up, and reports whether the server's folder says so too. It does not wait.
	ConfirmRecovery() bool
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
	slow  atomic.Pointer[Slowness]
	stray atomic.Pointer[strayReport]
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
		if self != 0 {
			settled, err := k.matchReplicas(m, kept)
			if err == nil && first {
				err = k.markUsed()
			}
			if err != nil {
				k.Fatal(err)
				return
			}
			if !settled {
				retry = time.After(eraseEvery)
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

// matchReplicas erases the replicas that a map takes away, and then starts the rest. kept says which run, and is empty at
// first, when it erases too in case a crash cut an erasure short. One that may not be erased yet runs, since others may
// wait for its answer, and leaves the server unsettled.
func (k *Keeper) matchReplicas(m *pb.SiteMap, kept map[uint32]bool) (settled bool, err error) {
	settled, starting := true, map[uint32][]multiraft.NodeID{}
	for i, p := range m.Groups {
		group, wanted := uint32(i), p.Keeps(m.ID(k.Roster.Name()))
		switch runs, known := kept[group]; {
		case known && runs == wanted:
		case wanted:
			kept[group], starting[group] = true, founders(p)
		default:
			if kept[group], err = k.eraseIfAllowed(m, group); err != nil {
				return false, fmt.Errorf("shard %d: %w", group, err)
			}
			if settled = settled && !kept[group]; kept[group] && !runs {
				starting[group] = nil
			}
		}
	}
	if len(starting) > 0 {
		err = k.Replicas.Start(starting)
	}
	return settled, err
}

func (k *Keeper) eraseIfAllowed(m *pb.SiteMap, group uint32) (remains bool, _ error) {
	if holds, err := k.Replicas.Holds(group); err != nil || holds && !k.Maps.MayErase(m, group) {
		return true, err
	}
	return false, k.Replicas.Erase(group)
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
