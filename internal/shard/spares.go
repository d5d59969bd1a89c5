package shard

import (
	"sync"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// spares is memory that one step after another is decoded into, checked in and written from.
// Fresh memory would cost a step more than its hash, in misses of the processor's cache.
type spares struct {
	window window
	// entry is for entries that are not steps of a batch.
	entry entryDecoder
	draft draft

	rows     stock[commitmentParts]
	releases stock[tesselv1.Release]

	request pb.RequestRow
}

// sparePool lets all shards use the few that are in the processor's cache.
var sparePool = sync.Pool{New: func() any { return new(spares) }}

// newDraft returns a draft that is good until the next, as are the rows in it.
func (s *spares) newDraft() *draft {
	s.rows.used, s.releases.used, s.draft = 0, 0, draft{}
	return &s.draft
}

// commitmentParts is a commitment's row with what it always points to.
type commitmentParts struct {
	row        pb.CommitmentRow
	commitment tesselv1.Commitment
	promise    tesselv1.Promise
}

// stock hands out a few values again and again, and allocates any more.
type stock[T any] struct {
	values [4]T
	used   int
}

// take returns a zero value.
func (s *stock[T]) take() *T {
	if s.used == len(s.values) {
		return new(T)
	}
	var zero T
	s.values[s.used] = zero
	s.used++
	return &s.values[s.used-1]
}
