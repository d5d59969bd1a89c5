package checker

import (
	"cmp"
	"strings"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/sim/record"
)

// commitment is what the journal, and after it the list of commitments, says of one.
type commitment struct {
	terms
	reporting
	stopping
	id, key string
	step    record.StepID
	takes   time.Duration
	state   tesselv1.CommitmentState
	basis   tesselv1.Basis
	// Positions in the journal. released is 0 while no release stands.
	opened, released, changed uint64
	releaseEpoch              uint64
	// releasedTo is the host of its last release, and releasedAt the time of that entry.
	releasedTo string
	releasedAt record.Time
	// oldKeys has each key that it gave up for a fresh one, with the epoch of its last release under that key.
	oldKeys                                 map[string]uint64
	chosenKey, cancelAsked, listed, doubted bool
	// early says that its only release is in its opening entry, and that no entry has recorded a grant of its key.
	early bool
	// action is one that ran, if any did, and runs counts those.
	action *record.Action
	runs   int
}

func isFinal(state tesselv1.CommitmentState) bool {
	return state == tesselv1.CommitmentState_FULFILLED || state == tesselv1.CommitmentState_CANCELLED
}

func (m *commitment) fact() Fact {
	release := "no release"
	if m.released != 0 {
		release = found("a release at position %d in epoch %d", m.released, m.releaseEpoch).Text
	}
	return found("commitment %s, opened at position %d, is %v%s as of position %d, with %s",
		m.id, m.opened, m.state, when(isFinal(m.state), " ("+m.basis.String()+")"), m.changed, release)
}

func (s *subject) foldCommitments(e *tesselv1.Entry) {
	for _, change := range e.Commitments {
		m := s.journal.commitments[change.Id]
		switch {
		case m == nil && change.GetOpen() != nil:
			s.open(change.Id, change.GetOpen(), e.Position)
		case m == nil:
			s.broke(Commitments, "an entry changes a commitment that was never opened", found("position %d changes commitment %s", e.Position, change.Id))
		default:
			if change.Unmet != 0 {
				s.checkCallOff(m, change.Unmet, e)
			}
			if problem := cmp.Or(s.foldReporting(m, change, e), s.foldStopping(m, change, e), m.fold(change, e, s.journal.host)); problem != "" {
				s.broke(Commitments, "a commitment "+problem, m.fact(), found("at position %d it %s", e.Position, problem))
			}
		}
	}
}

func (s *subject) open(id string, promise *tesselv1.Promise, position uint64) *commitment {
	site, _, _ := strings.Cut(s.id, "/")
	m := &commitment{id: strings.Clone(id), key: site + "/c/" + id, state: tesselv1.CommitmentState_OPEN, opened: position, changed: position}
	if promise.GetKey() != "" {
		m.key, m.chosenKey = site+"/k/"+promise.GetKey(), true
	}
	order, _ := record.ParseOrder(promise.GetData())
	m.step, m.takes, m.terms, m.long = order.Step, order.Takes, termsOf(promise), promise.GetAction() == record.LongAction
	if s.journal.commitments == nil {
		s.journal.commitments = map[string]*commitment{}
	}
	s.journal.commitments[m.id] = m
	return m
}

// fold applies a change, or says what is wrong with it and leaves the commitment alone.
func (m *commitment) fold(change *tesselv1.CommitmentChange, e *tesselv1.Entry, host string) (problem string) {
	switch change := change.Change.(type) {
	case *tesselv1.CommitmentChange_Open:
		return "is opened a second time"
	case *tesselv1.CommitmentChange_Release:
		if m.startsOffline && m.state == tesselv1.CommitmentState_IN_DOUBT {
			m.state = tesselv1.CommitmentState_OPEN
		} else if m.state != tesselv1.CommitmentState_OPEN || m.released != 0 {
			return "is released, though it is not waiting"
		}
		if m.cancelAsked {
			return "is released after it was asked to be cancelled"
		}
		m.released, m.releaseEpoch, m.releasedTo, m.releasedAt = e.Position, e.Epoch, host, record.TimeOf(e.Time.AsTime())
		m.early = e.Position == m.opened
	case *tesselv1.CommitmentChange_KeyGranted:
		m.early = false
		return ""
	case *tesselv1.CommitmentChange_CancelRequested:
		m.cancelAsked = true
	case *tesselv1.CommitmentChange_FreshKey:
		if problem := m.renew(change.FreshKey); problem != "" {
			return problem
		}
	case *tesselv1.CommitmentChange_HandBack:
		if isFinal(m.state) || m.released == 0 {
			return "is handed back, though no run holds it"
		}
		m.state, m.released = tesselv1.CommitmentState_OPEN, 0
	case *tesselv1.CommitmentChange_Doubt:
		if isFinal(m.state) || m.released == 0 {
			return "is put in doubt, though no run holds it"
		}
		m.state, m.doubted = tesselv1.CommitmentState_IN_DOUBT, true
	case *tesselv1.CommitmentChange_Settle:
		if isFinal(m.state) {
			return "is settled a second time"
		}
		if !isFinal(change.Settle.GetState()) {
			return "is settled as neither fulfilled nor cancelled"
		}
		m.state, m.basis = change.Settle.GetState(), change.Settle.GetBasis()
		m.cancelAsked = m.cancelAsked || change.Settle.GetBy() == record.Canceller
	default:
		return ""
	}
	m.changed = e.Position
	return ""
}

// renew gives up a key that the runtime made, with its release. That nothing ran under it is checked against the outside system.
func (m *commitment) renew(fresh *tesselv1.FreshKey) (problem string) {
	_, used := m.oldKeys[fresh.GetNewKey()]
	switch {
	case m.chosenKey:
		return "is given a fresh key in place of a chosen one"
	case isFinal(m.state) || m.releaseEpoch == 0:
		return "is given a fresh key, though its key was not in use"
	case fresh.GetOldKey() != m.key || used || fresh.GetNewKey() == m.key || fresh.GetNewKey() == "":
		return "is given a key that is not fresh, or in place of one that it did not have"
	}
	if m.oldKeys == nil {
		m.oldKeys = map[string]uint64{}
	}
	m.oldKeys[m.key] = m.releaseEpoch
	m.key, m.state, m.released, m.releaseEpoch = strings.Clone(fresh.NewKey), tesselv1.CommitmentState_OPEN, 0, 0
	return ""
}

func (s *subject) concludeCommitments() {
	c := s.checker
	for _, m := range s.journal.commitments {
		if st := s.sent(m.step); st != nil && !isFinal(m.state) {
			st.flags |= unsettled
		}
	}
	startsOffline := map[string]bool{}
	for _, listed := range s.listed {
		s.checkListed(listed)
		s.noteHalt(listed, startsOffline)
	}
	for _, action := range s.actions {
		if isHalt(action) {
			s.checkHalt(action, startsOffline)
		} else {
			s.checkAction(action)
		}
	}
	for _, m := range s.journal.commitments {
		if expired := isFinal(m.state) && m.opened <= s.expired; !m.listed && !expired && c.audited && !c.gaps {
			s.broke(Commitments, "a commitment vanished", m.fact(), found("the list of commitments does not have it"))
		}
		s.checkOutcome(m)
		s.checkStart(m)
		s.checkReports(m)
		s.checkStops(m)
		s.noteEnding(m)
	}
	s.journal.commitments, s.listed, s.actions = nil, nil, nil
}

// checkListed compares the list with the journal. The list was read later, so
// it may have a commitment that was opened since, and then it counts.
func (s *subject) checkListed(listed *tesselv1.Commitment) {
	head, m := s.journal.position, s.journal.commitments[listed.Id]
	fact := func() Fact { return found("the list of commitments has %s as %v", listed.Id, listed.State) }
	switch {
	case m != nil:
	case listed.State == tesselv1.CommitmentState_CANCELLED && s.openedOnBoard(listed):
		id, _ := record.Tag(listed.Promise.GetData())
		s.sent(id).flags |= listedCancelled
		return
	case listed.OpenedAt > head:
		m = s.open(listed.Id, listed.Promise, listed.OpenedAt)
	default:
		s.broke(Commitments, "a commitment is listed that its journal never opened", fact())
		return
	}
	m.listed = true
	if release := listed.Release; release != nil && m.opened > head {
		m.released, m.releaseEpoch, m.changed = release.Position, release.Epoch, release.Position
	}
	if problem := m.disagreement(listed, head); problem != "" {
		s.broke(Commitments, problem, m.fact(), fact())
	} else if !isFinal(m.state) {
		m.state, m.basis = listed.State, listed.Settlement.GetBasis()
		m.cancelAsked = m.cancelAsked || listed.CancelRequested || listed.Settlement.GetBy() == record.Canceller
	}
}

// openedOnBoard reports whether a commitment may be from a provisional step that was rejected.
func (s *subject) openedOnBoard(listed *tesselv1.Commitment) bool {
	id, _ := record.Tag(listed.Promise.GetData())
	st := s.sent(id)
	return st != nil && st.is(onboard|rejected) && st.is(commits)
}

func (m *commitment) disagreement(listed *tesselv1.Commitment, head uint64) string {
	switch state := listed.State; {
	case state != tesselv1.CommitmentState_OPEN && state != tesselv1.CommitmentState_IN_DOUBT && !isFinal(state):
		return "a commitment is in none of the four states"
	case listed.Settlement != nil && listed.Settlement.State != state:
		return "a commitment is in two states at once"
	case isFinal(m.state) && state != m.state:
		return "a commitment is listed in another state than its journal settled it in"
	case !isFinal(m.state) && isFinal(state) && m.opened <= head:
		return "a commitment is listed as settled, but its journal never settled it"
	case m.state == tesselv1.CommitmentState_IN_DOUBT && state == tesselv1.CommitmentState_OPEN:
		return "a commitment that its journal has in doubt is listed as open"
	case state == tesselv1.CommitmentState_IN_DOUBT && m.awaitsReport() && !strings.Contains(listed.Doubt, silenceReason):
		return "a commitment is listed in doubt, though it is accepted and its report is not late"
	case state == tesselv1.CommitmentState_IN_DOUBT && m.released == 0:
		return "a commitment that was never released is in doubt"
	case listed.IdempotencyKey != m.key:
		return "a commitment is listed under another key than its journal gives it"
	}
	return ""
}
