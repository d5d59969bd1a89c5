package multiraft

import (
	"math"

	"go.etcd.io/raft/v3/raftpb"
)

// Replicas vote only for the latest log, and Raft counts on its holder to get elected. One that has missed the commit of a change
// of members may never be: it still takes itself for a learner, or waits for a voter that has gone. One that was removed may not either.
// So while such a replica has no leader, it relays the entries after its commit index, and any replica with an earlier log takes them.
//
// That is safe for the reason that a vote is: a later log holds every entry of an earlier one that can have been committed.
// spec/stranded.pml and spec/restart.pml check this, and journal/a-voter-that-missed-its-promotion.md has the reasons.

// relayEvery leaves an ordinary election the time to end.
const relayEvery = electionTimeout

// stranded reports whether this replica may have a later log than the others, and yet be unable to lead them.
func (g *Group) stranded() bool {
	l := g.log
	changing := len(l.changes) > 0 && l.changes[len(l.changes)-1].index > l.commit
	return changing || l.commit < l.lastIndex() && !g.members.has(g.self)
}

func (g *Group) pollRelay() {
	e, l := &g.election, g.log
	if !g.leaderless() || g.engine.now < max(e.ledSince, e.relayedAt)+relayEvery || !g.stranded() {
		return
	}
	e.relayedAt = g.engine.now
	entries, err := raftStorage{g}.Entries(l.commit+1, l.lastIndex()+1, math.MaxUint64)
	must(err)
	relay := &raftpb.Message{Term: new(l.term), LogTerm: new(l.termAt(l.commit)), Index: new(l.commit), Entries: entries}
	voters := g.view.voters
	for m := range g.inForce {
		voters = union(voters, m.voters)
	}
	for _, id := range except(voters, g.self) {
		g.engine.outbox.addReport(id, l.id, kindTail, &report{relay: relay})
	}
}

// takeRelay also takes the sender's commit index, so that no log has two changes of members beyond its own. It moves to a new term:
// a leader of an earlier one may have another entry at that index, or count on entries that are replaced here.
func (g *Group) takeRelay(from NodeID, relay *raftpb.Message) {
	entries := relay.GetEntries()
	if len(entries) == 0 || !g.leaderless() {
		return
	}
	after, end := point{relay.GetLogTerm(), relay.GetIndex()}, pointOf(entries[len(entries)-1])
	// Raft ignores an append that begins before its commit index.
	for len(entries) > 0 && after.index < g.log.commit {
		after, entries = pointOf(entries[0]), entries[1:]
	}
	if len(entries) > 0 && g.log.holds(after) && g.log.end().before(end) {
		g.logger.Info("taking the end of the log from a replica that cannot lead", "from", from, "entries", len(entries))
		g.appendLate(after, entries, max(g.log.term, relay.GetTerm())+1, relay.GetIndex())
	}
}

func pointOf(e *raftpb.Entry) point { return point{e.GetTerm(), e.GetIndex()} }
