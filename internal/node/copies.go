package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"

	"github.com/tessel-freight/tessel/internal/cluster/recovery"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/storage/datadir"
)

// A copy has its source's faults, so the two are one voice. A replica that differs from them stops
// leading, as one that is outvoted does. But it may be the only sound one, so it is kept until an operator decides.
const (
	// copiedFile lists the shards whose state came from a copy, and has not agreed with both other replicas for a whole lap since.
	copiedFile = "copied"
	// disputedFile lists the shards in which this server differed from two that agree, one of them such a copy.
	disputedFile = "disputed"
)

func (g *groups) rememberCopies() {
	g.copied, g.disputed = g.openShardSet(copiedFile, true), g.openShardSet(disputedFile, false)
}

func (g *groups) mayNotLead(shard uint32) bool { return g.outvoted(shard) || g.disputed.has(shard) }

func (g *groups) verdict(group uint32) recovery.Verdict {
	switch {
	case g.isControl(group):
		return recovery.Sound
	case g.disputed.has(group):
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
	if g.disputed.has(shard) {
		return fmt.Errorf("this replica of shard %d is disputed, and no copy replaces it", shard)
	}
	g.jury.Copying(shard, index)
	g.copied.in[shard].Store(true)
	return g.copied.save()
}

// shardSet is a set of shards that outlasts a restart.
type shardSet struct {
	data    *datadir.Folder
	file    string
	in      []atomic.Bool
	changed syncx.Bell
	failed  func(error)
	saving  syncx.Lock
}

// openShardSet starts with every shard, or with none, if the file is there and cannot be read.
func (g *groups) openShardSet(file string, allIfUnreadable bool) *shardSet {
	s := &shardSet{data: g.data, file: file, in: make([]atomic.Bool, g.node.cfg.Shards), changed: syncx.NewBell(), failed: g.node.failed.Report, saving: syncx.NewLock()}
	stored := new(pb.ShardSet)
	if err := g.data.Load(file, stored); err != nil && !errors.Is(err, fs.ErrNotExist) && allIfUnreadable {
		for shard := range uint32(len(s.in)) {
			s.set(shard, true)
		}
	}
	for _, shard := range stored.Shards {
		if int(shard) < len(s.in) {
			s.in[shard].Store(true)
		}
	}
	g.node.spawn(func(ctx context.Context) {
		for {
			select {
			case <-ctx.Done():
				return
			case <-s.changed:
				_ = s.save() // It has reported a failure.
			}
		}
	})
	return s
}

func (s *shardSet) has(shard uint32) bool { return s.in[shard].Load() }

// set does not wait for the change to be saved.
func (s *shardSet) set(shard uint32, in bool) {
	if s.in[shard].Swap(in) != in {
		s.changed.Ring()
	}
}

func (s *shardSet) list() (shards []uint32) {
	for shard := range uint32(len(s.in)) {
		if s.has(shard) {
			shards = append(shards, shard)
		}
	}
	return shards
}

func (s *shardSet) save() error {
	s.saving.Lock()
	defer s.saving.Unlock()
	err := s.data.Save(s.file, &pb.ShardSet{Shards: s.list()})
	if err != nil {
		s.failed(err)
	}
	return err
}
