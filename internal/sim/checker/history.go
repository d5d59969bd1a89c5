package checker

import (
	"fmt"

	"github.com/tessel-freight/tessel/internal/sim/record"
)

// history checks a subject's set-up steps, at one bit each.
type history struct {
	want, got record.History
	seen      []uint64
	last      uint64 // the position of the newest
}

func (s *subject) loadHistory(item *record.History) error {
	if s.history.seen != nil {
		return fmt.Errorf("%s has two histories", s.id)
	}
	s.history = history{want: *item, got: record.History{Subject: s.number}, seen: make([]uint64, item.Steps/64+1)}
	return nil
}

func (s *subject) checkHistoryStep(w *written) {
	h := &s.history
	if w.id.Subject != s.number || w.id.Seq >= h.want.Steps {
		s.nobodySent(w)
		return
	}
	word, bit := &h.seen[w.id.Seq/64], uint64(1)<<(w.id.Seq%64)
	if *word&bit != 0 {
		s.broke(SavedOnce, "a step is in the journal twice", found("the journal has the set-up step %v", w.id), w.fact())
		return
	}
	*word |= bit
	h.last = w.Position
	h.got.Add(w.events, len(w.opened) > 0)
}

func (s *subject) concludeHistory() {
	if h := &s.history; h.seen != nil && h.got != h.want {
		const steps = "%s %d step(s) with %d commitment(s), whose hashes add up to %x"
		s.broke(SavedOnce, "the history that was saved in set-up is not all in the journal",
			s.checker.seen(s.checker.Start, steps, "set-up has saved", h.want.Steps, h.want.Commits, h.want.Sum),
			found(steps, "of those the journal has", h.got.Steps, h.got.Commits, h.got.Sum))
	}
}
