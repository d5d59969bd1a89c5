package multiraft

import (
	"slices"
	"time"
)

// A restarted replica can do without one voter if the group has witnesses. That
// voter may be alive, and hold a vote or an acknowledgement that this replica has
// forgotten, so it is shut out first:
//
//  1. Every other voter and witness answers with its term.
//  2. The witnesses flush the seal, a term far above all of those.
//  3. The other voters flush it too.
//
// The floor comes from the answers given after that. A committed position is on
// three servers or more, so one of those answers covers it. spec/restart.pml checks this.

const (
	// sealAfter is how long the last voter is waited for. A seal costs an election.
	sealAfter = time.Second
	// termLeap is more terms than two servers can use up with no third one hearing of it.
	termLeap = 1_000_000_000
)

type sealing struct {
	// sealTerm is zero until everyone has answered.
	sealTerm uint64
	// attested holds each witness's latest answer.
	attested map[NodeID]*report
	// absent is the voter that was shut out.
	absent       NodeID
	witnessNonce uint64
}

// sealable returns the one voter that a waiting replica could do without, or
// zero, and the witnesses that it would need.
func (g *Group) sealable() (absent NodeID, witnesses []NodeID) {
	missing := g.missingVoters()
	if g.engine.now-g.restart.began < sealAfter || len(missing) != 1 || !slices.Contains(g.possibleVoters(), g.self) {
		return 0, nil
	}
	for _, m := range g.possibleMembers() {
		if len(m.witnesses) == 0 {
			return 0, nil
		}
	}
	return missing[0], except(g.possibleWitnesses(), missing[0])
}

// mustSealAfterAll reports whether a replica that takes part waits only for the log of one server, which has died since it answered.
// Had it died a moment sooner, it would have been shut out. To begin again is as safe as a restart, but needs a moment of rest.
func (g *Group) mustSealAfterAll() bool {
	if len(g.view.witnesses) == 0 || !g.leaderless() || g.engine.now-g.election.ledSince < sealAfter {
		return false
	}
	atRest := len(g.unflushed) == 0 && g.applied.index == g.log.commit && !g.importing && g.survey == nil
	return atRest && len(g.silentAhead()) > 0 && g.countSilent(union(g.possibleVoters(), g.possibleWitnesses())) == 1
}

func (g *Group) possibleWitnesses() (witnesses []NodeID) {
	for _, m := range g.possibleMembers() {
		witnesses = union(witnesses, m.witnesses)
	}
	return except(witnesses, g.self)
}

// witnessesAhead lists those that know of entries after a point.
func (r *restart) witnessesAhead(of point) (ahead []NodeID) {
	for id, answer := range r.attested {
		if of.before(answer.end) || of.index < answer.view.index {
			ahead = append(ahead, id)
		}
	}
	return union(ahead)
}

func (r *restart) unattested(witnesses []NodeID, term uint64) []NodeID {
	return slices.DeleteFunc(slices.Clone(witnesses), func(id NodeID) bool { return r.attested[id] != nil && r.attested[id].term >= term })
}

// askWitnesses returns the seal that the voters may be given now, or zero. They
// come last, so that no replica uses a term which the witnesses have not seen.
func (g *Group) askWitnesses() uint64 {
	r := &g.restart
	absent, witnesses := g.sealable()
	unsealed := r.unattested(witnesses, r.sealTerm)
	g.sendSeal(unsealed, r.sealTerm)
	if absent == 0 || len(unsealed) > 0 {
		return 0
	}
	return r.sealTerm
}

// sendSeal with a term of zero only asks.
func (g *Group) sendSeal(witnesses []NodeID, term uint64) {
	for _, id := range witnesses {
		g.engine.outbox.addReport(id, g.log.id, kindSeal, &report{nonce: g.restart.witnessNonce, term: term})
	}
}

func (g *Group) onSealed(from NodeID, answer *report) {
	g.learnView(answer.view)
	r := &g.restart
	if !r.recovering || answer.nonce != r.witnessNonce {
		return
	}
	earlier := r.attested[from]
	if earlier == nil && g.node == nil {
		r.sealTerm = 0
	}
	if earlier == nil || earlier.term < answer.term || earlier.term == answer.term && earlier.end.before(answer.end) {
		r.attested[from], r.askAt, g.published.stale = answer, 0, true
	} else if !answer.emptied {
		earlier.emptied = false
	}
	r.consultation.answered = union(r.consultation.answered, []NodeID{from})
	g.joinIfAnswered()
	g.endConsultation()
	g.checkFloor()
}

// sealedOut chooses the seal once it can, and reports whether all have flushed it.
func (g *Group) sealedOut() bool {
	r := &g.restart
	absent, witnesses := g.sealable()
	if absent == 0 || len(r.unattested(witnesses, r.sealTerm)) > 0 {
		return false
	}
	if r.sealTerm == 0 {
		r.sealTerm, r.askAt = highestTerm(g.log, r.answers, r.attested)+termLeap, 0
		return false
	}
	if slices.ContainsFunc(except(g.possibleVoters(), g.self, absent), func(id NodeID) bool { return !r.afterSeal(r.answers[id]) }) {
		return false
	}
	r.absent = absent
	g.logger.Info("going on with the word of the witnesses", "without", absent)
	return true
}

// pastPromotion reports whether a learner's log goes on after its own promotion. It may
// then have counted as a voter without knowing, and the absent voter cannot speak for that.
func (g *Group) pastPromotion(id NodeID, answer *report) bool {
	return slices.ContainsFunc(g.possibleMembers(), func(m members) bool { return m.isVoter(id) && m.index < answer.end.index })
}

func (r *restart) afterSeal(answer *report) bool { return answer.flushedTerm >= r.sealTerm }

func highestTerm(own *groupLog, answers ...map[NodeID]*report) uint64 {
	term := max(own.term, own.end().term)
	for _, some := range answers {
		for _, answer := range some {
			term = max(term, answer.term)
		}
	}
	return term
}

// takeSeal makes this replica refuse all that comes from before a term.
func (g *Group) takeSeal(term uint64) {
	switch {
	case term <= g.log.term:
	case g.node == nil:
		g.engine.store.writeState(g.log, term, 0)
	default:
		g.raiseTerm(term)
	}
}
