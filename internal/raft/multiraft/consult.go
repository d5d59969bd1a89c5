package multiraft

import (
	"math/rand/v2"
	"slices"
	"time"
)

// The other voters' answers cover all that one replica forgot, but not what two forgot together.
// So after each answer that is new or lower, a restarted replica consults other servers:
//
//   - the witnesses, which know how far the log went;
//   - if there are none and another voter has restarted too, every other server of the site, since
//     the group may have moved to one of them without the third voter hearing of it;
//   - if there are some and another voter is away or has restarted too, any servers that make four with their disks, or else
//     the whole site, since fewer may have been abandoned, and the rest may have gone on without them (spec/abandon.pml);
//   - a server that is away, if it may have saved entries with two that have restarted (thin.go).
//
// A group with under three voters was forced, and no answer can show that it has not grown since its disks were written:
// every server that they know of may have been removed. So it lasts only while one of its voters keeps running. After that it
// consults the others, to catch up if any knows of a later membership, and otherwise waits for Force (spec/removed.pml).
//
// A replica that has lost its log knows that it forgot. If a quorum has, and the witnesses cannot
// vouch for them, nothing shows whether entries are missing, and only Force lets the group go on.
// spec/moves.pml checks this, and journal/two-forgetful-disks.md has the reasons.

const (
	// witnessPatience is how long a witness is waited for though it is silent, or its disk hangs.
	witnessPatience = time.Second
	// listenTime lets a server that joined the site after these disks were copied make itself known. It dials twice in that span.
	listenTime = 220 * time.Millisecond
)

// consultation is one round of asking. Until it ends the floor stays at held or above.
type consultation struct {
	open     bool
	began    time.Duration
	held     point
	answered []NodeID
}

// consult comes before a voter's answer is taken or lowered. That voter and this replica may be
// the two that held an entry, and both have lost it. Only a server that is asked afterwards can tell.
func (g *Group) consult() {
	if r := &g.restart; g.view.isVoter(g.self) {
		r.consultation = consultation{open: true, began: g.engine.now, held: g.floor()}
		r.witnessNonce, r.askAt = rand.Uint64(), 0
	}
}

// endConsultation lets the floor fall, once nobody is awaited and no loss is unexplained.
func (g *Group) endConsultation() {
	if r := &g.restart; r.consultation.open && g.node != nil && len(g.awaited()) == 0 && len(g.unvouched()) == 0 {
		r.consultation = consultation{}
	}
}

// awaited lists the servers besides the voters whose answers this replica still needs.
func (g *Group) awaited() []NodeID {
	r := &g.restart
	if !r.consultation.open {
		return nil
	}
	restarted := g.restartedTogether(r.answers)
	awaited := g.possibleWitnesses()
	if g.engine.now-r.consultation.began >= witnessPatience && len(g.unvouched()) == 0 {
		awaited = slices.DeleteFunc(awaited, func(id NodeID) bool { return !restarted || g.engine.silent(id) || g.engine.hung(id) })
	}
	if restarted && g.view.mayMoveUnwitnessed() || g.tooFewAnswered() {
		awaited = union(awaited, g.possibleWitnesses(), except(g.otherServers(), g.possibleVoters()...))
	}
	return union(except(awaited, r.consultation.answered...), g.lastHolders())
}

// awaitsForce reports whether this replica is one of the few voters that Force left, and they have all restarted.
func (g *Group) awaitsForce() bool {
	return g.node == nil && g.view.isVoter(g.self) && g.survivorsRestarted(g.view, g.restart.answers)
}

// survivorsRestarted reports whether a membership has only the few voters that Force left, and they have all restarted.
func (g *Group) survivorsRestarted(m members, answers map[NodeID]*report) bool {
	restarted := g.those(m.voters, answers, func(r *report) bool { return r.recovering })
	return Forcings(m.index) > 0 && len(m.voters) < minVoters && len(restarted) == len(m.voters)
}

func (e *Engine) hung(id NodeID) bool { return e.config.Hung != nil && e.config.Hung(id) }

// tooFewAnswered reports whether the servers that have answered may all have been given up in a forced recovery.
func (g *Group) tooFewAnswered() bool {
	r := &g.restart
	return g.node == nil && r.consultation.open && len(g.missingVoters()) <= 1 && len(g.possibleSurvivors(r.answers, r.attested)) > 0
}

// possibleSurvivors lists the servers that have not answered, unless enough others have to go on without them.
// An empty disk does not count towards that: it knows of no forced recovery, and is what one that was given up should have.
func (g *Group) possibleSurvivors(answers, attested map[NodeID]*report) []NodeID {
	site, voterAway := union(g.otherServers(), []NodeID{g.self}), false
	for _, m := range g.membersKnownTo(answers, attested) {
		site = union(site, m.voters, m.witnesses)
		voterAway = voterAway || slices.ContainsFunc(m.voters, func(id NodeID) bool { return id != g.self && answers[id] == nil })
	}
	if len(g.view.witnesses) == 0 || !voterAway && !g.restartedTogether(answers) {
		return nil
	}
	withDisk := func(r *report) bool { return !r.emptied || origin.before(r.end) }
	if len(union(g.those(site, answers, withDisk), g.those(site, attested, withDisk))) >= positionServers {
		return nil
	}
	return slices.DeleteFunc(site, func(id NodeID) bool {
		return id == g.self || answers[id] != nil || attested[id] != nil || g.engine.removed(id)
	})
}

func (e *Engine) removed(id NodeID) bool { return e.config.Removed != nil && e.config.Removed(id) }

// blank reports whether this server holds nothing of any group, as a replica or as a witness.
func (e *Engine) blank() bool {
	for _, t := range e.store.testimonies {
		if t.end != (point{}) {
			return false
		}
	}
	for _, l := range e.store.logs {
		if origin.before(l.end()) {
			return false
		}
	}
	return true
}

// listening reports whether the site may yet turn out to have more servers to ask. A group with witnesses
// does not wait for that while a server is away, since it goes on without one that it knows of too.
func (g *Group) listening() bool {
	config := &g.engine.config
	if config.Unused || !g.restartedTogether(g.restart.answers) {
		return false
	}
	hidesFork := config.HidesFork != nil && config.HidesFork(g.log.id)
	if len(g.view.witnesses) > 0 {
		return hidesFork && g.countSilent(g.otherServers()) == 0
	}
	return hidesFork || g.engine.now < listenTime
}

// overdue leaves out those that have hardly had the time to answer.
func (g *Group) overdue() []NodeID {
	if g.engine.now-g.restart.consultation.began < askInterval {
		return nil
	}
	return g.awaited()
}

// mayMoveUnwitnessed includes a group with too few voters. It was forced to do without the rest of the site, but may have grown since.
func (m members) mayMoveUnwitnessed() bool {
	return len(m.witnesses) == 0 || len(m.voters) < minVoters
}

func (g *Group) otherServers() []NodeID {
	if g.engine.config.Servers == nil {
		return nil
	}
	return except(g.engine.config.Servers(), g.self)
}

// restartedTogether reports whether two or more voters, or the only one, have yet to show that they forgot nothing.
func (g *Group) restartedTogether(answers map[NodeID]*report) bool {
	restarted := len(g.those(g.view.voters, answers, func(r *report) bool { return r.recovering }))
	return restarted > 1 || restarted == 1 && len(g.view.voters) == 1
}

// those picks servers by their answers, and this one by what it would answer.
func (g *Group) those(ids []NodeID, answers map[NodeID]*report, picks func(*report) bool) []NodeID {
	return slices.DeleteFunc(slices.Clone(ids), func(id NodeID) bool {
		if id == g.self {
			return !picks(g.describe())
		}
		return answers[id] == nil || !picks(answers[id])
	})
}

// emptied reports whether this replica has reason to think that it forgot.
func (g *Group) emptied() bool {
	return g.log.emptied || g.engine.config.Copied && g.restart.recovering && !g.hadRecovered
}

// unvouched lists the voters that have lost their logs, if this is one, and they may have been the only ones to know of an entry.
func (g *Group) unvouched() []NodeID {
	r := &g.restart
	if !g.emptied() || g.untouchedSeed() {
		return nil
	}
	for _, m := range g.possibleMembers() {
		emptied := g.those(m.voters, r.answers, func(r *report) bool { return r.emptied })
		vouching := g.those(except(m.witnesses, g.self), r.attested, func(r *report) bool { return r.end != point{} && !r.emptied })
		vouched := len(emptied) < thinServers && len(m.witnesses) > 0 && len(vouching) == len(m.witnesses)
		if m.isVoter(g.self) && m.isQuorum(emptied) && !vouched {
			return emptied
		}
	}
	return nil
}

// lostCopies lists the replicas whose loss keeps this one from taking part, or from reaching its floor.
func (g *Group) lostCopies() []NodeID {
	r := &g.restart
	switch {
	case !r.recovering || g.leadership.Leader != 0:
		return nil
	case g.view.index == 0:
		return []NodeID{g.self}
	case g.node != nil && g.isShort(g.reach()):
		return g.those(g.view.voters, r.answers, func(r *report) bool { return r.emptied || r.lost != point{} })
	default:
		return g.unvouched()
	}
}
