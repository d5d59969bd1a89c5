package shard

import "github.com/tessel-freight/tessel/internal/core/commitment"

// An id whose origin is the entry that opens it cannot have been used, unless some earlier id named an entry that was yet to come.
// No sound host makes such an id, but a rejected step has one. So a shard records whether it may have any other,
// and if not, an opening needs no look at the tables.

// falseOriginsKey has a row if a saved step may have opened a commitment whose origin was ahead of it.
func falseOriginsKey() rowKey { return upgradedTable.key().tag('o') }

func (s *commitmentStore) loadFalseOrigins() { _, s.falseOrigins = s.rows.get(falseOriginsKey()) }

func (s *commitmentStore) noteFalseOrigins() {
	if !s.falseOrigins && s.follows(falseOriginsAreNoted) {
		s.falseOrigins = true
		s.out.put(falseOriginsKey(), nil)
	}
}

// isUnused is true only if no commitment has an id with this origin.
func (s *commitmentStore) isUnused(h *head, origin uint64) bool {
	return origin > h.position && h.RejectedSteps == 0 && !s.falseOrigins && s.follows(falseOriginsAreNoted) && !s.mirrors
}

// originOf returns the position that an id names in the subject's journal, or 0.
func (h *head) originOf(id string) uint64 { return commitment.PositionIn(h.hashed, id) }

// hasReached reports whether the origin of an id is an entry in the subject's journal.
func (h *head) hasReached(id string) bool {
	origin := h.originOf(id)
	return origin != 0 && origin <= h.position
}
