package checker

import (
	"cmp"
	"slices"

	"github.com/tessel-freight/tessel/internal/sim/record"
)

// syncMark is a record.Synced.
type syncMark struct {
	position uint64
	at       record.Time
	hash     [8]byte
}

func shortHash(hash []byte) (short [8]byte) {
	copy(short[:], hash)
	return short
}

func (s *subject) loadSynced(item *record.Synced) {
	if item.Position > 0 {
		s.syncs = append(s.syncs, syncMark{item.Position, item.At, shortHash(item.Hash)})
	}
}

// sortSyncs orders the marks by position, and dates each by the first that covered it.
func (s *subject) sortSyncs() {
	slices.SortFunc(s.syncs, func(a, b syncMark) int { return cmp.Compare(a.position, b.position) })
	for i := len(s.syncs) - 2; i >= 0; i-- {
		s.syncs[i].at = min(s.syncs[i].at, s.syncs[i+1].at)
	}
}

// syncedAt is when the tractor learned that this position was saved.
func (s *subject) syncedAt(position uint64) record.Time {
	for _, mark := range s.syncs[s.journal.nextSync:] {
		if mark.position >= position {
			return mark.at
		}
	}
	return never
}

// checkSyncs compares the marks at the journal's newest position with its hash.
func (s *subject) checkSyncs(hash []byte) {
	for j := &s.journal; j.nextSync < len(s.syncs) && s.syncs[j.nextSync].position <= j.position; j.nextSync++ {
		if mark := s.syncs[j.nextSync]; mark.hash != shortHash(hash) {
			s.brokeSync(mark, found("position %d has the hash %.8x", j.position, hash))
		}
	}
}

func (s *subject) concludeSyncs() {
	if rest := s.syncs[s.journal.nextSync:]; len(rest) > 0 {
		s.brokeSync(rest[0], found("the journal ends at position %d", s.journal.position))
	}
}

func (s *subject) brokeSync(mark syncMark, journal Fact) {
	s.broke(SavedOnce, "what a tractor was told is saved is not in the journal",
		s.checker.seen(mark.at, "the tractor is told: saved up to position %d, with the hash %x", mark.position, mark.hash), journal)
}

// concludeRejections demands that what was rejected can still be found, with its commitment.
func (s *subject) concludeRejections() {
	if c := s.checker; c.gaps || !c.audited {
		return
	}
	for id, st := range s.steps() {
		switch {
		case !st.is(rejected) || st.events == 0 && !st.is(commits):
		case !st.is(listedRejected) && !s.lostDisk(st):
			s.broke(Provisional, "a rejected step cannot be listed", s.story(id, st, found("the list of rejected steps does not have it"))...)
		case st.is(listedRejected) && st.is(commits) && !st.is(listedCancelled):
			s.broke(Commitments, "the commitment of a rejected step vanished", s.story(id, st, found("the list of commitments does not have it as cancelled"))...)
		}
	}
}
