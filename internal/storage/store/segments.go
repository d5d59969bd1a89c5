package store

import (
	"cmp"
	"context"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

// Larger segments make fewer files. But what is not yet sealed is live state, so a server's shards share unsealedBytes.
const (
	leastSegmentBytes, mostSegmentBytes = 8 << 20, 32 << 20
	unsealedBytes                       = 384 << 20
)

// Segments lists the shard's segments in the order of its log. The caller must not change the list.
func (s *Shard) Segments() []segment.Info { return s.History().All() }

// History is the shard's segments, by level.
func (s *Shard) History() segment.List { return s.state.Load().history }

// Segments is the folder of this server's copies.
func (s *Store) Segments() *segment.Folder { return s.sealed.Folder }

// SetSources says where else a segment may be, in the order to try.
func (s *Store) SetSources(others func(segment.Info) []segment.Source) { s.sealed.SetSources(others) }

// SetRemnants says how to list the remnants that other servers have.
func (s *Store) SetRemnants(elsewhere func() []segment.Remnant) { s.sealed.SetRemnants(elsewhere) }

// SetLost is as in segment.Reader.
func (s *Store) SetLost(isLost func(context.Context, segment.Info) bool) { s.sealed.SetLost(isLost) }

// Fetch returns a segment, checked, from this server or from its sources.
func (s *Store) Fetch(ctx context.Context, info segment.Info) (segment.File, error) {
	return s.sealed.File(ctx, info)
}

// SegmentBytes is how many bytes of entries make a segment.
func (s *Store) SegmentBytes() int64 {
	return cmp.Or(s.config.SegmentBytes, min(max(s.shareOf(unsealedBytes), leastSegmentBytes), mostSegmentBytes))
}

func withSegments(list segment.List, id uint32, more []*pb.Segment) segment.List {
	for _, s := range more {
		list = list.With(infoOf(id, s))
	}
	return list
}

func infoOf(id uint32, s *pb.Segment) segment.Info {
	return segment.Info{Shard: id, Level: s.Level, After: s.After, Through: s.Through, Bytes: s.Bytes, Hash: segment.Hash(s.Hash)}
}

// Seal is what a batch says of a segment.
func Seal(s segment.Info) *pb.Segment {
	return &pb.Segment{Level: s.Level, After: s.After, Through: s.Through, Bytes: s.Bytes, Hash: s.Hash[:]}
}
