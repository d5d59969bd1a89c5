package shard

import (
	"sync"

	"github.com/tessel-freight/tessel/internal/core/inplace"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// spares is memory that one step after another is decoded into, checked in and written from.
// Fresh memory would cost a step more than its hash, in misses of the processor's cache.
type spares struct {
	window window
	// entry is for entries that are not steps of a batch.
	entry inplace.Entry
	draft draft

	room        recordRoom
	claims      stock[claimParts]
	outboxItems [4]outgoing

	request pb.RequestRow
	// taken is the item that a step takes, and posted one that is on its way to an inbox.
	taken, posted inplace.Item
	sent          stock[sentParts]
	timers        stock[inplace.SetTimer]
	outboxItem    inplace.OutboxItem
	lone          [1]*pb.OutboxItem
	unkept        inplace.Unkept
	receiver      receiver
	block         openBlock
	labels        inplace.Labels
	relabelled    pb.LabelsRow
}

// sparePool lets all shards use the few that are in the processor's cache.
var sparePool = sync.Pool{New: func() any { return new(spares) }}

// newDraft returns a draft that is good until the next, as are the rows in it.
func (s *spares) newDraft() *draft {
	s.room.before.used, s.room.after.used, s.room.made.used, s.claims.used = 0, 0, 0, 0
	s.sent.used, s.timers.used = 0, 0
	s.draft = draft{}
	s.draft.room, s.draft.claims, s.draft.outboxItems = &s.room, &s.claims, s.outboxItems[:0]
	return &s.draft
}

// stock hands out a few values again and again, and allocates any more.
type stock[T any] struct {
	values [4]T
	used   int
}

// take returns a zero value.
func (s *stock[T]) take() *T {
	var zero T
	value := s.reuse()
	*value = zero
	return value
}

// reuse returns a value as its last user left it.
func (s *stock[T]) reuse() *T {
	if s.used == len(s.values) {
		return new(T)
	}
	s.used++
	return &s.values[s.used-1]
}
