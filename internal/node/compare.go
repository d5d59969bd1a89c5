package node

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/shard/consistency"
)

// rebuildSpread keeps servers that are outvoted at one time from giving up their stores at one time.
const rebuildSpread = 3 * time.Second

// rebuildNotice comes first, so that the status can say why the server is about to restart.
const rebuildNotice = time.Second

// dissentFile names a shard in which this server was outvoted. It is there until the store has been set aside.
const dissentFile = "outvoted"

// compareReplicas has this server's digests weighed against the others'.
func (g *groups) compareReplicas() {
	n, outvoted := g.node, syncx.NewBell()
	var differs atomic.Uint32
	g.outvotedIn = make([]atomic.Bool, n.cfg.Shards)
	dissent := func(shard uint32) {
		differs.Store(shard)
		g.outvotedIn[shard].Store(true)
		g.dissent.Store(new(fmt.Sprintf("its replica of shard %d differs from the other two, and is to be rebuilt", shard)))
		outvoted.Ring()
	}
	g.rememberCopies()
	g.jury = consistency.New(consistency.Config{
		Others:   g.otherReplicas,
		Found:    func(found map[uint32]string) { n.roster.Announce(func(p *pb.Presence) { p.Findings = found }) },
		Outvoted: dissent,
		Disputed: func(shard uint32) {
			if !g.outvoted(shard) { // Two voices have decided, though one has taken a copy since.
				g.disputed.set(shard, true)
			}
		},
		Confirmed: func(shard uint32) {
			if !g.health.Load().Full { // This is said again at each slice, and the write can wait.
				g.copied.set(shard, false)
			}
		},
		Weighed: func(shard uint32, agreed bool) { g.shards.Weighed(shard, agreed) },
	})
	if stored := new(wrapperspb.UInt32Value); g.data.Load(dissentFile, stored) == nil && int(stored.Value) < n.cfg.Shards {
		dissent(stored.Value)
	}
	n.mesh.Handle(membership.DigestChannel, func(from string, frame []byte) {
		if digest := new(pb.Digest); digest.UnmarshalVT(frame) == nil && g.shards.Get(digest.Shard) != nil {
			g.noteBoot(from)
			g.jury.Theirs(from, digest)
		}
	})
	n.spawn(func(ctx context.Context) {
		select {
		case <-outvoted:
			if err := g.data.Save(dissentFile, wrapperspb.UInt32(differs.Load())); err != nil {
				n.failed.Report(err)
				return
			}
			g.rebuildWhenSpared(ctx)
		case <-ctx.Done():
		}
	})
}

// otherReplicas is empty unless this server is one of the shard's three.
func (g *groups) otherReplicas(shard uint32) []string {
	m := g.node.maps.Map()
	names := m.Names(m.Groups[shard].Want)
	if i := slices.Index(names, g.node.cfg.Name); i >= 0 {
		return slices.Delete(names, i, i+1)
	}
	return nil
}

func (g *groups) outvoted(shard uint32) bool { return g.outvotedIn[shard].Load() }

func (g *groups) digested(digest *pb.Digest, lap uint64) {
	digest.Copied = g.copied.has(digest.Shard)
	servers := g.otherReplicas(digest.Shard)
	// A voter that the map does not name may be waiting to lead.
	if group := g.Raft(digest.Shard); group != nil {
		for _, voter := range group.Status().Voters {
			if name := g.transport().name(voter); name != g.node.cfg.Name && !slices.Contains(servers, name) {
				servers = append(servers, name)
			}
		}
	}
	for _, server := range servers {
		g.node.mesh.Send(server, membership.DigestChannel, pb.Encode(digest))
	}
	g.jury.Own(digest, lap)
}

// rebuildWhenSpared gives up the whole store, once each of its shards has two other sound copies.
func (g *groups) rebuildWhenSpared(ctx context.Context) {
	for syncx.Sleep(ctx, rebuildNotice+rand.N(rebuildSpread)) {
		if g.spared() && g.stillOutvoted() {
			g.node.failed.Report(fmt.Errorf("%w: %s", errDamagedStore, *g.dissent.Load()))
			return
		}
	}
}

func (g *groups) noteBoot(server string) {
	if member, heard := g.node.roster.View().Heard[server]; heard {
		g.jury.Running(server, member.Link.Boot())
	}
}

// stillOutvoted reports whether the replicas that outvoted this server's agree as they are now.
// Otherwise it could be rebuilt from a wrong one, and the two would outvote the last that is sound.
func (g *groups) stillOutvoted() bool {
	for shard := range uint32(len(g.outvotedIn)) {
		if !g.outvoted(shard) {
			continue
		}
		for _, server := range g.otherReplicas(shard) {
			g.noteBoot(server)
		}
		if !g.jury.OthersAgree(shard) {
			return false
		}
	}
	return true
}

// spared reports whether every server that shares a shard with this one is heard and up to date.
func (g *groups) spared() bool {
	view := g.node.roster.View()
	for shard := range uint32(len(g.node.maps.Map().GetGroups())) {
		if slices.ContainsFunc(g.otherReplicas(shard), func(server string) bool { return !view.Heard[server].GetRecovered() }) {
			return false
		}
	}
	return true
}
