package node

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/shard/consistency"
)

// rebuildSpread keeps servers that are outvoted at one time from giving up their stores at one time.
const rebuildSpread = 3 * time.Second

// rebuildNotice comes first, so that the status can say why the server is about to restart.
const rebuildNotice = time.Second

// dissentFile lists the shards in which this server was outvoted. It is there until the store has been set aside.
const dissentFile = "outvoted"

// compareReplicas has this server's digests weighed against the others'.
func (g *groups) compareReplicas() {
	n, outvoted := g.node, syncx.NewBell()
	g.outvotedIn = make([]atomic.Bool, n.cfg.Shards)
	verdicts := g.newSaver(dissentFile, func(set *pb.ShardSet, shard uint32) {
		if g.outvoted(shard) {
			set.Shards = append(set.Shards, shard)
		}
	})
	dissent := func(shard uint32) {
		if !g.outvotedIn[shard].Swap(true) {
			verdicts.due.Ring()
		}
		g.dissent.Store(new(fmt.Sprintf("its replica of shard %d differs from the other two, and is to be rebuilt", shard)))
		outvoted.Ring()
	}
	g.jury = consistency.New(consistency.Config{
		Voters: g.otherVoters, Silent: n.mesh.Silent,
		Found:    func(found map[uint32]string) { n.roster.Announce(func(p *pb.Presence) { p.Findings = found }) },
		Outvoted: dissent, Disputed: g.setDispute, Confirmed: g.confirmCopy, Majority: g.noteMajority,
		Decided: g.announceVerdict, Verdict: g.savedVerdict,
		Agreed: g.shards.Agreed, Weighed: g.shards.Weighed, Unconfirmed: g.shards.Hurry,
	})
	g.rememberCopies()
	for _, shard := range g.rememberVerdicts() {
		dissent(shard)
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
			g.rebuildWhenSpared(ctx)
		case <-ctx.Done():
		}
	})
}

// rememberVerdicts returns the shards in which this server was outvoted before it started.
func (g *groups) rememberVerdicts() (shards []uint32) {
	stored := new(pb.ShardSet)
	if g.data.Load(dissentFile, stored) != nil {
		return nil
	}
	if len(stored.Shards) == 0 { // Version 5 kept one number, and so nothing for a zero.
		stored.Shards = []uint32{0}
	}
	for shard := range uint32(len(g.outvotedIn)) {
		if slices.Contains(stored.Shards, shard) {
			g.outvotedIn[shard].Store(true)
			shards = append(shards, shard)
		}
	}
	return shards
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

func (g *groups) otherVoters(shard uint32) (others []string, votes bool) {
	if group := g.Raft(shard); group != nil {
		for _, voter := range group.Status().Voters {
			if name := g.transport().name(voter); name == g.node.cfg.Name {
				votes = true
			} else {
				others = append(others, name)
			}
		}
	}
	return others, votes
}

func (g *groups) digested(digest *pb.Digest, slice *pb.Slice, lap uint64) {
	shard := digest.Shard
	digest.Copied, digest.Outvoted, digest.Dispute = g.copied[shard].Load(), g.outvoted(shard), g.dispute(shard)
	digest.MajorityAt = g.lastMajority(shard)
	// A voter that the map does not name may be waiting to lead.
	servers, _ := g.otherVoters(shard)
	servers = append(servers, g.otherReplicas(shard)...)
	slices.Sort(servers)
	for _, server := range slices.Compact(servers) {
		g.node.mesh.Send(server, membership.DigestChannel, pb.Encode(digest))
	}
	g.jury.Own(digest, slice, lap)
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

func (g *groups) noteBoots(shard uint32) {
	voters, _ := g.otherVoters(shard)
	for _, server := range voters {
		g.noteBoot(server)
	}
}

// stillOutvoted reports whether the replicas that outvoted this server's agree as they are now.
// Otherwise it could be rebuilt from a wrong one, and the two would outvote the last that is sound.
func (g *groups) stillOutvoted() bool {
	for shard := range uint32(len(g.outvotedIn)) {
		if !g.outvoted(shard) {
			continue
		}
		g.noteBoots(shard)
		if starting := g.Raft(shard) == nil && g.otherReplicas(shard) != nil; starting || !g.jury.OthersAgree(shard) {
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
