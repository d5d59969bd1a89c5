package shard

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
)

// A commitment whose id has its origin is transient: it has rows only while it is open. If a report then fulfils it,
// it folds, and readers fold it from the journal. Anything else makes it lasting, with the rows that earlier formats give to all, until it is shed.
//
// Nothing can change a folded commitment, and no inbox item needs one. So applying never reads it, and nor does a takeover.

// These bound what a reader goes through from an opening to its settlement, since each segment may be a trip to the archive.
const (
	foldEntries  = 1024
	foldSegments = 4
	// fewEntries may lie in any number of segments.
	fewEntries = 8
)

// sparseEntryGap is how far an opening may lie beyond the sparse index entry that leads a listing to it.
const sparseEntryGap = 256

func isTransient(row *commitment.Record) bool { return row.GetFoldBefore() != 0 }

// sparseEntryKey sorts just before the row of an ordinal.
func sparseEntryKey(subject string, ordinal uint64) rowKey {
	return openedTable.of(subject).number(ordinal - 1).tag(0)
}

// taggedKey begins with an empty idempotency key, which no commitment has.
func taggedKey(tag commitment.SubjectTag) rowKey { return append(keyedTable.of(""), tag[:]...) }

// classify decides whether the record that a step leaves is transient.
func (s *commitmentStore) classify(h *head, before, after *commitment.Record) {
	c := after.Commitment
	if before == nil {
		s.sparseEntry(h, after.Ordinal)
		switch origin := h.originOf(c.Id); {
		case origin == h.position:
			after.FoldBefore = s.history.segments + foldSegments
		case origin > h.position:
			s.noteFalseOrigins()
		}
	}
	// A step can mark an echo without its entry saying so.
	troubled := commitment.InDoubt.Has(c) || c.Doubt != "" || c.FreshKeys > 0 || c.HandlerFailures > 0 || c.Reopened || after.FoundLate
	// An outside report may contradict any settlement.
	reported := c.ReportWithinMs > 0 || c.StrayReport != nil
	if troubled || reported || c.State.Settled() && (!s.mayFold(after, h.position) || s.outlivesOpening(h, after)) {
		if makeLasting(after); c.State.Settled() {
			after.ChangedAt = h.position
		}
	}
}

func makeLasting(row *commitment.Record) {
	row.ByOrigin, row.FoldBefore = row.ByOrigin || isTransient(row), 0
}

func (s *commitmentStore) mayFold(row *commitment.Record, settledAt uint64) bool {
	c := row.Commitment
	entries := settledAt - c.OpenedAt
	return isTransient(row) && plainlyFulfilled(c) && (entries <= fewEntries || entries <= foldEntries && s.history.segments < row.FoldBefore)
}

// sparseEntry lets listings and searches find the commitment that is being opened.
func (s *commitmentStore) sparseEntry(h *head, ordinal uint64) {
	if h.SparseEntry == 0 {
		s.out.put(taggedKey(commitment.TagOf(h.subject)).last(h.subject), nil)
	}
	s.placeSparseEntry(h.subject, ordinal, h.position, &h.SparseEntry)
}

// placeSparseEntry writes one for an opening, unless the last is near enough.
func (s *commitmentStore) placeSparseEntry(subject string, ordinal, position uint64, last *uint64) {
	if *last == 0 || position >= *last+sparseEntryGap {
		*last = position
		s.out.put(sparseEntryKey(subject, ordinal), encodeNumber(position))
	}
}

// folds is false in a mirror, which has no journal.
func (s *commitmentStore) folds() bool { return s.follows(fulfilledCommitmentsFold) && !s.mirrors }

// standIn returns what is known of a commitment that has no row, if it may be folded. It may also never have existed.
// Either way a command about it changes nothing, so only the words of a refusal could be the better for reading the journal.
func (s *commitmentStore) standIn(h *head, id string) *commitment.Record {
	if !s.folds() || !h.hasReached(id) {
		return nil
	}
	ending := &tesselv1.Settlement{State: tesselv1.CommitmentState_FULFILLED, Basis: tesselv1.Basis_REPORT}
	return &commitment.Record{Commitment: &tesselv1.Commitment{Subject: h.subject, Id: id, State: ending.State, Settlement: ending}}
}
