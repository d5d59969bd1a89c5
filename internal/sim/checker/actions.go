package checker

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/sim/record"
)

func (c *checker) actionFact(a *record.Action) Fact {
	return c.seen(a.At, "the outside system %s the action of commitment %s, under key %q and epoch %d",
		when(!a.TurnedAway, "runs")+when(a.TurnedAway, "turns away"), a.Commitment, a.Key, a.Epoch)
}

// loadAction checks the key across all subjects. A second start is a breach even if it was turned away.
func (s *subject) loadAction(action record.Action) {
	c := s.checker
	s.actions = append(s.actions, &action)
	if isHalt(&action) {
		return
	}
	s.noteStart(&action)
	c.mu.Lock()
	first := c.keys[action.Key]
	if first == nil {
		c.keys[action.Key] = &action
	}
	c.mu.Unlock()
	if first != nil {
		s.broke(AtMostOnce, "an action was sent twice under one key", c.actionFact(first), c.actionFact(&action))
	}
}

func (s *subject) noteStart(a *record.Action) {
	if a.TurnedAway {
		return
	}
	if s.started == nil {
		s.started = map[record.StepID]record.Time{}
	}
	if first, started := s.started[a.Step]; !started || a.At < first {
		s.started[a.Step] = a.At
	}
}

// startWait is from when a step was meant to be sent until its action began. It has none if that was called off.
func (s *subject) startWait(id record.StepID, st *step) (Span, bool) {
	at, started := s.started[id]
	if !started {
		return Forever, st.is(commits) && st.entry != 0 && !st.is(cancelledUnrun)
	}
	return between(st.meant, at), true
}

func (s *subject) checkAction(a *record.Action) {
	c, m := s.checker, s.journal.commitments[a.Commitment]
	// What an action relies on may have been saved after the journal was read.
	late := a.At.Add(c.Skew) > s.journal.began
	if m == nil {
		if !late {
			s.broke(AtMostOnce, "an action ran without a saved commitment", c.actionFact(a), found("the journal never opens commitment %s", a.Commitment))
		}
		return
	}
	if m.action == nil || m.action.TurnedAway {
		m.action = a
	}
	m.runs += int(count(!a.TurnedAway))
	var problem string
	switch lastEpoch, givenUp := m.oldKeys[a.Key]; {
	case a.Key != m.key && !givenUp || a.Step != m.step:
		problem = "an action ran with another key or content than its commitment's"
	case givenUp && !a.TurnedAway:
		problem = "a commitment was given a fresh key, though its action ran under the old one"
	case givenUp && a.Epoch != lastEpoch:
		problem = "an action was sent under another epoch than its release's"
	case givenUp: // A late call, which found its key closed.
		return
	case late && !isFinal(m.state):
	case m.released == 0:
		problem = "an action ran without a saved release, or after it was handed back"
	case a.Epoch != m.releaseEpoch:
		problem = "an action ran under another epoch than its release's"
	}
	if problem != "" {
		s.broke(AtMostOnce, problem, c.actionFact(a), m.fact())
	} else if later := s.glances[s.glancesUntil(a.At):]; len(later) > 0 && later[0].Head < m.released {
		s.broke(AtMostOnce, "an action ran before its release was saved", c.actionFact(a),
			c.seen(later[0].Began, "a plain read begins, which says that the journal ends at position %d", later[0].Head), m.fact())
	}
}

// checkOutcome compares a commitment's state with what the outside system did.
// An operator's ruling is not the runtime's to get right.
func (s *subject) checkOutcome(m *commitment) {
	c := s.checker
	ran := m.action != nil && !m.action.TurnedAway
	switch {
	case m.basis == tesselv1.Basis_RULING:
	case m.basis == tesselv1.Basis_OUTSIDE_REPORT && ran: // checkReports judges it.
	case m.startsOffline && m.state == tesselv1.CommitmentState_CANCELLED: // That does not say that it never ran.
	case m.state == tesselv1.CommitmentState_FULFILLED && !ran && !c.gaps:
		s.broke(Commitments, "a commitment is fulfilled, but its action never ran", m.fact(), found("the outside system never ran the key %q", m.key))
	case m.state == tesselv1.CommitmentState_CANCELLED && (ran || m.action != nil && m.action.Key == m.key && m.basis == tesselv1.Basis_UNSTARTED):
		s.broke(Commitments, "a commitment is cancelled, but its action was started", c.actionFact(m.action), m.fact())
	case m.state == tesselv1.CommitmentState_CANCELLED && !m.cancelAsked && !m.calledOff && !m.lostItsKey():
		s.broke(Commitments, "a commitment was given up, though nobody asked for that", m.fact(), found("its action never ran, and could have"))
	}
}

// lostItsKey reports whether a cancelled commitment's chosen key went to another, or was closed.
// A closed key is also the only reason for which the outside system refuses a call.
func (m *commitment) lostItsKey() bool {
	switch m.basis {
	case tesselv1.Basis_UNSTARTED:
		return m.chosenKey && (m.releaseEpoch == 0 || m.early)
	case tesselv1.Basis_REPORT:
		return m.chosenKey && m.action != nil
	default:
		return m.chosenKey && m.basis == tesselv1.Basis_KEY_CLOSED
	}
}
