package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/controller"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/raft/multiraft"
	"github.com/tessel-freight/tessel/internal/storage/diskhealth"
)

// watchDisk has the site told how this server's disk stands.
func (n *lifetime) watchDisk(files *diskhealth.FS) {
	n.parts.AddStop(diskhealth.Watch(diskhealth.Config{
		FS: files, Allowance: &n.groups.allowance, FlushWait: n.groups.flushWait, OtherLags: n.otherLags, Awaited: n.groups.savingLedger.Load, Log: n.cfg.Log,
		Changed: func(health diskhealth.Health) {
			n.groups.health.Store(&health)
			n.roster.Announce(func(p *pb.Presence) {
				p.DiskFull, p.DiskOutgrown, p.DiskHalfFull, p.FlushLagMs = health.Full, health.Outgrown, health.HalfFull, uint32(health.Lag.Milliseconds())
			})
		},
	}).Close)
}

func (n *lifetime) otherLags() (lags []time.Duration) {
	for name, member := range n.roster.View().Heard {
		if name != n.cfg.Name && member.Class == tesselv1.HostClass_SERVER {
			lags = append(lags, time.Duration(member.FlushLagMs)*time.Millisecond)
		}
	}
	return lags
}

func (g *groups) flushWait() time.Duration {
	if engine := g.engine.Load(); engine != nil {
		return engine.FlushWait()
	}
	return 0
}

// hungFlush is how long one flush must take before its server counts as away.
const hungFlush = 2 * time.Second

func (g *groups) hung(id multiraft.NodeID) bool {
	lag := g.node.roster.View().Heard[g.transport().name(id)].GetFlushLagMs()
	return time.Duration(lag)*time.Millisecond >= hungFlush
}

// full lets a disk spend half its reserve on a shard that cannot go on without it. That
// shard takes no new steps, but its reads and its repair wait until this server has caught up.
func (g *groups) full(group multiraft.GroupID) bool {
	health, shard := g.health.Load(), uint32(group)
	if !health.Full || int(shard) >= g.node.cfg.Shards {
		return false
	}
	needed := g.node.room.lacking(shard) || g.node.roster.View().Report(shard) == nil
	return !needed || g.allowance.Spent()
}

func (g *groups) lowOnRoom() bool { return g.health.Load().Full }

// room knows which shards cannot save because disks are full.
type room struct {
	// refusals is nil while every shard has room.
	refusals atomic.Pointer[map[uint32]*tesselv1.Refusal]
}

func (r *room) refusal(shard uint32) *tesselv1.Refusal {
	if refusals := r.refusals.Load(); refusals != nil {
		return (*refusals)[shard]
	}
	return nil
}

func (r *room) lacking(shard uint32) bool { return r.refusal(shard) != nil }

func (n *lifetime) followRoom(ctx context.Context) {
	for {
		// A new map is announced, so it changes the view too.
		view, changed := n.roster.Watch()
		m, refusals := n.maps.Map(), map[uint32]*tesselv1.Refusal{}
		for shard := range uint32(n.cfg.Shards) {
			if full := controller.LacksRoom(m, view, shard); full != "" {
				refusals[shard] = refusal.New(refusal.DiskFull, "shard %d cannot save, since %s", shard, full)
			}
		}
		n.setRefusals(refusals)
		select {
		case <-ctx.Done():
			return
		case <-changed:
		}
	}
}

func (n *lifetime) setRefusals(refusals map[uint32]*tesselv1.Refusal) {
	next := &refusals
	if len(refusals) == 0 {
		next = nil
	}
	if paused := n.room.refusals.Swap(next); paused != nil {
		for shard := range *paused {
			if group := n.groups.Raft(shard); group != nil {
				group.Notify()
			}
		}
	}
}
