package multiraft

import (
	"errors"
	"fmt"
	"time"

	"github.com/minio/minlz"
	"go.etcd.io/raft/v3/raftpb"
)

// A large proposal repeats the same names many times, and at the peak a disk's bytes are as scarce as cores. So the leader
// compresses it once, for three logs and two links. A MinLZ block begins with a zero byte, which no proposal may.
// See journal/packed-proposals.md.

const (
	// Below packFrom bytes of log a second, any disk has room to spare, and the cores are better kept.
	packFrom = 40 << 20
	// leastPacked has enough that repeats.
	leastPacked = 2 << 10
	// A proposal that does not shrink by one part in worthPacking goes as it is, and so do the next packRest.
	worthPacking = 3
	packRest     = 32
)

// packer is an engine's. It belongs to the loop.
type packer struct {
	// from is packFrom, except in tests.
	from uint64
	on   bool
	// written is the log's unpacked length at the last tick.
	written uint64
	room    []byte
}

// reviewPacking runs at each tick.
func (e *Engine) reviewPacking() {
	p, written := &e.packer, uint64(e.store.wal.End())+e.store.savings.total
	busy := p.written > 0 && (written-p.written)*uint64(time.Second/tickInterval) >= p.from
	p.on, p.written = (busy || e.config.PacksAll) && e.config.MayPack != nil && e.config.MayPack(), written
}

func isPacked(data []byte) bool { return len(data) > 0 && data[0] == 0 }

// pack may put its result at the start of room, over the proposal.
func (g *Group) pack(proposal, room []byte) []byte {
	p, l := &g.engine.packer, &g.leading
	least, saving := leastPacked, len(proposal)/worthPacking
	if g.engine.config.PacksAll {
		least, saving, l.unpacked = 0, 1, 0
	}
	if !p.on || len(proposal) < least || len(proposal) > mostProposalRoom {
		return proposal
	}
	if l.unpacked > 0 {
		l.unpacked--
		return proposal
	}
	packed, err := minlz.Encode(p.room[:cap(p.room)], proposal, minlz.LevelFastest)
	if p.room = packed; err != nil || len(packed) > len(proposal)-saving {
		l.unpacked = packRest
		return proposal
	}
	return append(room[:0], packed...)
}

// unpack returns the proposal that an entry holds.
func unpack(data []byte) ([]byte, error) {
	if !isPacked(data) {
		return data, nil
	}
	proposal, err := minlz.Decode(nil, data)
	if err != nil || len(proposal) == 0 {
		return nil, fmt.Errorf("unpack a proposal: %w", errors.Join(errMalformed, err))
	}
	return proposal, nil
}

// unpackAll replaces the entries' data with their proposals.
func unpackAll(entries []Entry) (err error) {
	for i := 0; i < len(entries) && err == nil; i++ {
		entries[i].Data, err = unpack(entries[i].Data)
	}
	return err
}

// weightOf is an entry's size once it is unpacked. Limits go by that, since it is what costs memory, time and room.
func weightOf(e *raftpb.Entry) int {
	if e.GetType() == raftpb.EntryNormal {
		return unpackedSize(e.GetData())
	}
	return len(e.GetData())
}

func unpackedSize(data []byte) int {
	if isPacked(data) {
		if size, err := minlz.DecodedLen(data); err == nil {
			return size
		}
	}
	return len(data)
}
