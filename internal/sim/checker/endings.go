package checker

import (
	"fmt"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

const (
	// reportTime is how long after its action has ended a host that is well may take to save that.
	reportTime = 2 * time.Second
	// killTime is how long a process may live on after its kill was recorded.
	killTime = time.Second
)

// Endings counts the commitments of the timeline's steps by what became of them.
type Endings struct {
	// Once were fulfilled with no ruling, and the outside system ran each exactly once.
	Once int64 `json:"carried_out_once"`
	// Cancelled never ran, and had no ruling. Some had a key that the application chose.
	Cancelled          int64 `json:"cancelled_without_running"`
	CancelledChosenKey int64 `json:"cancelled_with_chosen_key"`
	// InDoubt were left so. The doubt is needless unless a host was killed while it may have had the call under way.
	InDoubt       int64 `json:"left_in_doubt"`
	NeedlessDoubt int64 `json:"left_in_needless_doubt"`
	// Person counts those that were ruled on, or left in doubt.
	Person int64 `json:"needed_a_person"`
}

func (e *Endings) add(st *step) {
	e.Once += count(st.is(ranOnce))
	e.Cancelled += count(st.is(cancelledUnrun))
	e.CancelledChosenKey += count(st.is(cancelledUnrun) && st.is(chosenKey))
	e.InDoubt += count(st.is(doubted))
	e.NeedlessDoubt += count(st.is(doubtedInVain))
	e.Person += count(st.is(doubted | ruled))
}

func (e Endings) String() string {
	return fmt.Sprintf("%d carried out exactly once, %d cancelled without having run (%d under a chosen key), %d left in doubt (%d needlessly), %d needed a person",
		e.Once, e.Cancelled, e.CancelledChosenKey, e.InDoubt, e.NeedlessDoubt, e.Person)
}

// noteEnding keeps with a commitment's step how it ended.
func (s *subject) noteEnding(m *commitment) {
	st := s.sent(m.step)
	if st == nil || st.entry == 0 || m.hasTerms() || m.long {
		return
	}
	st.flags |= flagIf(m.chosenKey, chosenKey)
	switch {
	case m.basis == tesselv1.Basis_RULING:
		st.flags |= ruled
	case m.state == tesselv1.CommitmentState_FULFILLED:
		st.flags |= flagIf(m.runs == 1, ranOnce)
	case m.state == tesselv1.CommitmentState_CANCELLED:
		st.flags |= flagIf(m.runs == 0, cancelledUnrun)
	case m.state == tesselv1.CommitmentState_IN_DOUBT:
		st.flags |= doubted | flagIf(!s.diedWith(m), doubtedInVain)
	}
}

// diedWith reports whether the host of a release was killed before it could have saved how the call ended.
func (s *subject) diedWith(m *commitment) bool {
	c := s.checker
	struck := func(f *fault) bool {
		return slices.Contains(f.Targets, m.releasedTo) || slices.Contains(f.Offline, s.number) && c.plan != nil && m.releasedTo == c.plan.TractorName(s.number)
	}
	reportedBy := m.releasedAt.Add(m.takes + reportTime + c.Skew)
	for _, f := range c.faults { // They are in order of time.
		switch verb := scenario.Verb(f.Verb); {
		case !struck(f) || f.At > reportedBy:
		case verb == scenario.Kill && m.releasedAt <= min(f.At.Add(killTime), f.until).Add(c.Skew):
			return true
		case verb.Hinders():
			reportedBy = max(reportedBy, f.until.Add(m.takes+reportTime+c.Skew))
		}
	}
	return false
}
