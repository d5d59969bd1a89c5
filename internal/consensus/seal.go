package consensus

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
// three servers, so one of those answers covers it. spec/restart.pml checks this.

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
	// witnessed is the witnesses' part of the floor, and absent the voter that was shut out.
	witnessed point
	absent    NodeID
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
		witnesses = union(witnesses, m.witnesses)
	}
	return missing[0], except(witnesses, g.self, missing[0])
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
	for _, id := range unsealed {
		g.engine.outbox.addReport(id, g.log.id, kindSeal, &report{nonce: r.nonce, term: r.sealTerm})
	}
	if absent == 0 || len(unsealed) > 0 {
		return 0
	}
	return r.sealTerm
}

func (g *Group) onSealed(from NodeID, answer *report) {
	r := &g.restart
	if g.node != nil || answer.nonce != r.nonce {
		return
	}
	earlier := r.attested[from]
	if earlier == nil {
		r.sealTerm = 0
	}
	if earlier == nil || earlier.term < answer.term {
		r.attested[from], r.askAt = answer, 0
	}
	g.joinIfAnswered()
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
	for _, id := range witnesses {
		r.witnessed = later(r.witnessed, r.attested[id].end)
	}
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
