package store

import (
	"cmp"
	"context"
	"errors"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

// GenerationRows is how many rows about keys are sealed at a time. They take about a tenth as much as a segment's entries.
func (s *Store) GenerationRows() uint64 { return uint64(max(s.SegmentBytes()>>10, 1)) }

// KeyGenerations is how far the shard has come in sealing its keys.
func (s *Shard) KeyGenerations() shard.KeyGenerations { return s.state.Load().generations }

// HasUncutKeys is shard.HasUncutKeys, of the rows that are written back.
func (s *Shard) HasUncutKeys() (has bool, _ error) {
	now, d, err := s.pin()
	if err != nil {
		return false, err
	}
	has, err = shard.HasUncutKeys(now.over(d))
	return has, s.unpin(now, d, err)
}

// CutKeys is the files of a generation that awaits its seal.
type CutKeys struct {
	CutID         uint64
	Rows, Digests segment.File
}

// ErrNoCut says that no generation awaits its seal.
var ErrNoCut = errors.New("store: no keys are cut")

// BuildKeys makes those files, in buffer's memory if it can. After each segment.PauseBytes it calls pause, whose error ends it.
func (s *Shard) BuildKeys(buffer []byte, pause func(bytes int) error) (cut CutKeys, stopped error) {
	now, d, err := s.pin()
	if err != nil {
		return cut, err
	}
	g := now.generations
	if !g.AwaitsSeal() {
		return cut, cmp.Or(s.unpin(now, d, nil), ErrNoCut)
	}
	w, size := segment.NewKeysWriter(s.id, g.Sealed+1, s.store.GenerationRows()*5/4, buffer), 0
	err = s.unpin(now, d, g.ScanCut(now.over(d), func(key, value []byte) bool {
		w.Add(key, value)
		if size += len(key) + len(value); size >= segment.PauseBytes {
			size, stopped = 0, pause(size)
		}
		return stopped == nil
	}))
	cut.CutID = g.CutID
	cut.Rows, cut.Digests = w.Finish()
	return cut, cmp.Or(err, stopped)
}

// MergeDigests is as in segment.Reader.
func (s *Store) MergeDigests(next segment.Info, from []segment.Info, pause func(bytes int) error) (segment.File, error) {
	return s.sealed.MergeDigests(Near, next, from, pause)
}

// RemakeDigests is as in segment.Reader.
func (s *Shard) RemakeDigests(ctx context.Context, lost segment.Info, pause func(bytes int) error) (segment.File, error) {
	return s.store.sealed.RemakeDigests(ctx, s.History(), lost, pause)
}

// LoadKeyFilters gives the sealed keys' filters the memory that those of the sorted runs leave.
func (s *Shard) LoadKeyFilters() {
	now := s.state.Load()
	now.keys.LoadFilters(Near, s.store.Segments(), s.store.filterRoom()-now.runs.FilterBytes())
}

// FindInMemory returns the finding for a command of claims. It returns nil if that needs none, or one from the disk.
func (s *Shard) FindInMemory(command []byte) *pb.Finding {
	now, short := s.state.Load(), false
	if now.generations.Sealed == 0 {
		return nil
	}
	finding := now.generations.Find(command, func(key []byte) (absent bool) {
		if !short {
			absent, short = now.keys.Absent(key)
		}
		return absent
	})
	if short {
		return nil
	}
	return finding
}

// FindOnDisk also reads this server's digests. It does not speak for a claim that needs any others.
func (s *Shard) FindOnDisk(command []byte) *pb.Finding {
	now := s.state.Load()
	return now.generations.Find(command, s.store.sealed.Keys(Near, now.keys).Absent)
}

func (p pinned) withSealedKeys(tables shard.Reader) shard.Reader {
	if p.generations.Sealed == 0 || p.disk.ctx == nil {
		return tables
	}
	return struct {
		shard.Reader
		segment.KeysReader
	}{tables, p.disk.store.sealed.Keys(p.disk.ctx, p.keys)}
}
