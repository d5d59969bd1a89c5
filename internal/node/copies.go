package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"

	"github.com/tessel-freight/tessel/internal/cluster/recovery"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const (
	// copiedFile lists the shards whose state came from a copy, and has not agreed with both other replicas for a whole lap since.
	copiedFile = "copied"
	// disputedFile has the disputes that this server's replicas are in. Either side may be the only sound one, so both are kept.
	disputedFile = "disputed"
)

func (g *groups) rememberCopies() {
	shards := uint32(g.node.cfg.Shards)
	g.copied, g.disputes = make([]atomic.Bool, shards), make([]atomic.Pointer[pb.Dispute], shards)
	g.majorities = make([]majority, shards)
	copied, disputed := new(pb.ShardSet), new(pb.ShardSet)
	err := g.data.Load(copiedFile, copied)
	unreadable := err != nil && !errors.Is(err, fs.ErrNotExist)
	_ = g.data.Load(disputedFile, disputed) // The rivals' digests tell of it too.
	for shard := range shards {
		g.copied[shard].Store(unreadable || slices.Contains(copied.Shards, shard))
		g.majorities[shard].at.Store(disputed.Majorities[shard])
		g.majorities[shard].digests.Store(unsavedDigests)
		if slices.Contains(disputed.Shards, shard) {
			g.disputes[shard].Store(cmp.Or(disputed.Disputes[shard], new(pb.Dispute)))
			g.jury.Resume(shard, g.dispute(shard))
		}
	}
	g.copiedSaver = g.newSaver(copiedFile, func(set *pb.ShardSet, shard uint32) {
		if g.copied[shard].Load() {
			set.Shards = append(set.Shards, shard)
		}
	})
	g.disputeSaver = g.newSaver(disputedFile, func(set *pb.ShardSet, shard uint32) {
		if at := g.majorities[shard].at.Load(); at > 0 {
			set.Majorities[shard] = at
		}
		if dispute := g.dispute(shard); dispute != nil {
			set.Shards, set.Disputes[shard] = append(set.Shards, shard), dispute
		}
	})
	if unreadable {
		g.copiedSaver.due.Ring()
	}
}

func (g *groups) dispute(shard uint32) *pb.Dispute { return g.disputes[shard].Load() }

func (g *groups) setDispute(shard uint32, dispute *pb.Dispute) {
	g.disputes[shard].Store(dispute)
	g.disputeSaver.due.Ring()
}

// majority is a replica's pb.Digest.MajorityAt, and how many digests it has made since. It is saved once it has stood for unsavedDigests.
type majority struct{ at, digests atomic.Uint64 }

const unsavedDigests = 2

func (g *groups) noteMajority(shard uint32, index uint64) {
	if m := &g.majorities[shard]; index > m.at.Load() {
		m.at.Store(index)
		m.digests.Store(0)
	}
}

// announceVerdict has the control group save one, which then outlasts this server's restart.
func (g *groups) announceVerdict(shard uint32, index uint64) {
	if g.node.maps.Map().Active() < version.SavesVerdicts {
		return
	}
	g.node.roster.Announce(func(p *pb.Presence) {
		if p.Verdicts == nil {
			p.Verdicts = map[uint32]uint64{}
		}
		p.Verdicts[shard] = index
	})
}

func (g *groups) savedVerdict(shard uint32) uint64 { return g.node.maps.Map().Groups[shard].VerdictAt }

func (g *groups) lastMajority(shard uint32) uint64 {
	m := &g.majorities[shard]
	if m.at.Load() > 0 && !g.health.Load().Full && m.digests.Add(1) == unsavedDigests {
		g.disputeSaver.due.Ring()
	}
	return m.at.Load()
}

func (g *groups) confirmCopy(shard uint32) {
	// This is said again at each slice, so the write can wait for room.
	if !g.health.Load().Full && g.copied[shard].Swap(false) {
		g.copiedSaver.due.Ring()
	}
}

// independent reports whether a server's replica is a voice of its own.
func (g *groups) independent(shard uint32, server string) bool {
	if server == g.node.cfg.Name {
		return !g.copied[shard].Load() && !g.outvoted(shard)
	}
	g.noteBoot(server)
	return g.jury.Independent(shard, server)
}

func (g *groups) verdict(group uint32) recovery.Verdict {
	switch {
	case g.isControl(group):
		return recovery.Sound
	case g.dispute(group) != nil:
		return recovery.Disputed
	case g.outvoted(group):
		return recovery.Outvoted
	}
	return recovery.Sound
}

func (g *groups) rescued(group uint32) recovery.Shard {
	if r := g.shards.Get(group); r != nil {
		return r
	}
	return nil
}

// importing saves that a shard's state is a copy, before it is one.
func (g *groups) importing(shard uint32, index uint64) error {
	g.noteBoots(shard)
	if !g.jury.Copying(shard, index) {
		return fmt.Errorf("this replica of shard %d is in dispute, and no copy replaces it", shard)
	}
	g.copied[shard].Store(true)
	return g.copiedSaver.save()
}

// saver keeps a set of shards in a file.
type saver struct {
	// save reports a failure as fatal. due has it run, and does not wait.
	save func() error
	due  syncx.Bell
}

// newSaver takes a function that adds a shard to the set, if it belongs there.
func (g *groups) newSaver(file string, add func(set *pb.ShardSet, shard uint32)) *saver {
	saving := syncx.NewLock()
	s := &saver{due: syncx.NewBell(), save: func() error {
		saving.Lock()
		defer saving.Unlock()
		set := &pb.ShardSet{Disputes: map[uint32]*pb.Dispute{}, Majorities: map[uint32]uint64{}}
		for shard := range uint32(g.node.cfg.Shards) {
			add(set, shard)
		}
		err := g.data.Save(file, set)
		if err != nil {
			g.node.failed.Report(err)
		}
		return err
	}}
	g.node.spawn(func(ctx context.Context) {
		for {
			select {
			case <-ctx.Done():
				return
			case <-s.due:
				_ = s.save()
			}
		}
	})
	return s
}
