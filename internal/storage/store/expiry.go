package store

import (
	"context"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

// Expiry is as in shard.Machine.
func (s *Shard) Expiry() *pb.ExpiryRow { return s.state.Load().expiry }

// NextSpan is shard.NextSpan.
func (s *Shard) NextSpan(now shard.Now, most shard.SpanLimits) (*pb.ExpirySpan, error) {
	return read(s, func(r shard.Reader) (*pb.ExpirySpan, error) { return shard.NextSpan(r, now, most) })
}

// Undated is shard.Undated.
func (s *Shard) Undated(afterUnixMS int64) (*pb.ExpirySpan, error) {
	segments := uint64(len(s.Segments()))
	return read(s, func(r shard.Reader) (*pb.ExpirySpan, error) { return shard.Undated(r, segments, afterUnixMS) })
}

// CountDueHistory is shard.CountDueHistory.
func (s *Shard) CountDueHistory(now shard.Now, periodMS uint64, into *tesselv1.ShardExpiry) error {
	_, err := read(s, func(r shard.Reader) (struct{}, error) {
		return struct{}{}, shard.CountDueHistory(r, now, periodMS, into)
	})
	return err
}

// NextWord is shard.NextWord.
func (s *Shard) NextWord() (int64, error) { return read(s, shard.NextWord) }

// ExpiryHold is shard.ExpiryHold.
func (s *Shard) ExpiryHold() (string, error) { return read(s, shard.ExpiryHold) }

// PrepareBeginnings is shard.PrepareBeginnings.
func (s *Shard) PrepareBeginnings(all []*pb.Beginning) ([]shard.StateNeed, error) {
	return read(s, func(r shard.Reader) ([]shard.StateNeed, error) { return shard.PrepareBeginnings(r, all) })
}

// Hold fetches a segment, and keeps it at hand for readers until release.
func (s *Store) Hold(ctx context.Context, info segment.Info) (_ segment.File, release func(), _ error) {
	file, err := s.Fetch(ctx, info)
	if err != nil || s.Segments().Has(info) {
		return file, func() {}, err
	}
	return file, s.sealed.Hold(file), nil
}

// SaveFloor writes a checkpoint unless the last has the floor, and returns that. Only then may the files below it go:
// the log that set it need not be on this disk, and this replica may be the only one to outlast a power cut.
// It also deletes the kept tails that have expired, and lets the entry log do without those entries.
func (s *Shard) SaveFloor() (floor uint64, _ error) {
	saved := func() error {
		return s.onDisk(func(_ *state, d *disk) error {
			row, err := shard.SavedExpiry(d)
			floor = row.GetFloor().GetThrough()
			return err
		})
	}
	if err := saved(); err != nil {
		return 0, err
	}
	if floor < s.History().Floor() {
		if err := s.Flush(); err != nil {
			return 0, err
		}
		if err := saved(); err != nil {
			return 0, err
		}
	}
	if kept := s.Kept(); kept < floor {
		if err := s.keepTails(segment.File{Info: segment.Info{After: kept, Through: floor}}); err != nil {
			return 0, err
		}
	}
	return floor, s.sweepAllTails()
}

// sweepAllTails goes round once from the first, with a turn for checkpoints between its parts.
func (s *Shard) sweepAllTails() error {
	for from := []byte(nil); ; {
		if err := s.inTurn(func() (err error) {
			from, err = s.sweepTailsFrom(from, sweptTails)
			return err
		}); err != nil || from == nil {
			return err
		}
	}
}
