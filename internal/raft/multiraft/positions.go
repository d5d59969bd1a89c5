package multiraft

import (
	"iter"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// In a group with witnesses, an entry is committed only once four of its five servers
// have flushed it or its position: a quorum of replicas, and the witnesses or the last
// replica. The leader enforces this by keeping acknowledgements from Raft.
// journal/witnesses.md has the reasons.

const (
	// positionServers is enough that one is left if a server is away and two others forget.
	positionServers = 4
	// thinServers must do while two servers are away or late, with a spare if the site has any (thin.go).
	thinServers = 3
	// noRun is in a note to a witness whose run does not count yet.
	noRun = 1
)

// flushes is a leader's record of who has flushed how much, ahead of Raft's own.
type flushes struct {
	acked     map[NodeID]uint64
	witnesses map[NodeID]witnessRecord
	// noted is the last index that the witnesses were told is on a quorum. due was that at the last tick, and overdue at the one before.
	noted, due, overdue uint64
	// polled was the last index on a quorum at the last poll, and late at the one before.
	polled, late uint64
	// The witnesses have been sent the entries after tailFrom, up to tailTo.
	tailFrom, tailTo uint64
	// toldOutsiders is the commit index when they were last told.
	toldOutsiders uint64
	// noteWaits says that a note goes with the next round.
	noteWaits bool
	// thin says that thinServers are enough for now, and needsSpare that they are only with one.
	thin, needsSpare bool
	// spares has the index that each has flushed, and toldSpares the last that any was told of.
	spares     map[NodeID]uint64
	toldSpares uint64
}

// witnessRecord is what a leader knows of one run of a witness.
type witnessRecord struct {
	boot, index uint64
	// firstHeard is where the log ended at the run's first reply. The run may have
	// forgotten a seal, so it counts only once a quorum has acknowledged a later
	// entry, which a sealed replica would not.
	firstHeard uint64
	heardAt    time.Duration
}

// greetWitnesses has them say which run they are, while a candidate waits for its votes.
func (g *Group) greetWitnesses() {
	for _, id := range g.members.witnesses {
		g.engine.outbox.addReport(id, g.log.id, kindNote, &report{})
	}
}

// firstFlushes comes before a term's first entry is sent, so that entry is enough for the witnesses that were heard earlier.
func (g *Group) firstFlushes() flushes {
	f := flushes{acked: map[NodeID]uint64{}, witnesses: map[NodeID]witnessRecord{}, spares: map[NodeID]uint64{}}
	for _, id := range g.members.witnesses {
		if boot, heard := g.engine.boots[id]; heard {
			f.witnesses[id] = witnessRecord{boot: boot}
		}
	}
	return f
}

// holdAck keeps back an acknowledgement of what may not be committed yet. That
// includes what the leader has not flushed itself. Otherwise it could commit an
// entry, restart without it, and vouch for a follower that has lost it too.
func (g *Group) holdAck(m *raftpb.Message) bool {
	// Raft may have become leader since the last Ready, but then nobody has its entries yet.
	if !g.leads() || m.GetReject() || m.GetTerm() != g.leadership.Term {
		return false
	}
	l, from := &g.leading, NodeID(m.GetFrom())
	repeat := slices.ContainsFunc(l.heldAcks, func(h *raftpb.Message) bool { return h.GetFrom() == m.GetFrom() && h.GetIndex() == m.GetIndex() })
	if !repeat && m.GetIndex() <= g.log.lastIndex() {
		l.heldAcks, l.acked[from] = append(l.heldAcks, m), max(l.acked[from], m.GetIndex())
		g.releaseAcks()
	}
	return true
}

func (g *Group) releaseAcks() {
	l := &g.leading
	if len(l.heldAcks) == 0 {
		return
	}
	g.tellSpares(false)
	secured := g.secured()
	l.heldAcks = slices.DeleteFunc(l.heldAcks, func(m *raftpb.Message) bool {
		// Raft commits no entry of an earlier term by counting its copies.
		index := m.GetIndex()
		release := index <= secured || index <= g.flushed.index && g.log.termAt(index) != g.leadership.Term
		if release {
			g.step(m)
		}
		return release
	})
	if len(l.heldAcks) == 0 || g.onQuorum() <= max(secured, l.told()) {
		return
	}
	// Where servers keep step, a witness is about to flush for the next round anyway.
	if l.noteWaits = g.engine.pacer.keepsStep(); !l.noteWaits {
		g.sendNotes(tail{})
	}
}

// inForce lists the memberships whose rules an entry must meet. A change must
// meet the new one too, since whoever learns of it asks only the new servers.
func (g *Group) inForce(yield func(members) bool) {
	if !yield(g.members) {
		return
	}
	for _, m := range g.log.changes {
		if m.index > g.members.index && !yield(m) {
			return
		}
	}
}

// secured returns the last index that Raft may commit.
func (g *Group) secured() uint64 {
	last := max(g.onServers(positionServers), min(g.log.commit, g.flushed.index))
	switch {
	case g.leading.thin && g.mustUseSpares():
		return max(last, min(g.onServers(thinServers), g.withSpares()))
	case g.leading.thin:
		return max(last, g.onServers(thinServers))
	}
	return last
}

// onServers returns the last index that this server has flushed and, under each membership with witnesses, so many in all.
func (g *Group) onServers(count int) uint64 {
	last := g.flushed.index
	for m := range g.inForce {
		if len(m.witnesses) == 0 {
			continue
		}
		indexes := make([]uint64, 0, 8)
		for _, index := range g.flushedUnder(m) {
			indexes = append(indexes, index)
		}
		last = min(last, reachedBy(count, indexes))
	}
	return last
}

// flushedUnder yields how much each of a membership's servers has flushed, if its word counts.
func (g *Group) flushedUnder(m members) iter.Seq2[NodeID, uint64] {
	return func(yield func(NodeID, uint64) bool) {
		for _, id := range m.voters {
			if !yield(id, g.flushedOn(id)) {
				return
			}
		}
		for _, id := range m.witnesses {
			if w := g.leading.witnesses[id]; w.firstHeard < g.onQuorum() && !yield(id, w.index) {
				return
			}
		}
	}
}

// onQuorum returns the last index that plain Raft would commit, or zero. Only
// such a position is noted: survivors that lack it would wait for it.
func (g *Group) onQuorum() uint64 {
	index := min(g.flushed.index, g.members.onQuorum(g.flushedOn))
	if index < g.log.base.index || g.log.termAt(index) != g.leadership.Term {
		return 0
	}
	return index
}

func (g *Group) flushedOn(replica NodeID) uint64 {
	if replica == g.self {
		return g.flushed.index
	}
	return g.leading.acked[replica]
}

// reachedBy returns the highest index that count of them have reached.
func reachedBy(count int, indexes []uint64) uint64 {
	if len(indexes) < count {
		return 0
	}
	slices.Sort(indexes)
	return indexes[len(indexes)-count]
}

// pollServers decides whether to go on waiting for a fourth server. At each tick it
// also sends notes, which repeats a lost one and refreshes a witness that forgot.
func (g *Group) pollServers(tick bool) {
	l := &g.leading
	if tick {
		g.sendNotes(tail{})
		g.tellOfForcing()
		l.overdue, l.due = l.due, l.noted
	}
	g.tellOutsiders()
	heard := len(g.members.voters) + len(g.members.witnesses) - g.countSilent(g.members.voters) - g.countSilent(g.members.witnesses)
	needed, secure := l.needsSpare, g.onServers(positionServers)
	// A spare is as good a fourth as any, so it is asked much sooner. It is kept until a tick, since to begin is to ask them all.
	prefersSpare := g.mustUseSpares() && (secure < l.late || needed && !tick)
	l.late, l.polled = l.polled, g.onQuorum()
	l.thin = heard < positionServers || secure < l.overdue || prefersSpare
	l.needsSpare = l.thin && g.mustUseSpares()
	g.tellSpares(tick || !needed)
	g.releaseAcks()
	if tick {
		g.recordSpares()
	}
}

// tellOutsiders has the site's other servers note how far a group without witnesses has come. No save waits for them,
// but replicas that restart together ask them all, and so learn of what both have forgotten.
func (g *Group) tellOutsiders() {
	l := &g.leading
	if len(g.members.witnesses) == 0 && g.log.commit > l.toldOutsiders {
		l.toldOutsiders = g.log.commit
		g.sendNote(tail{}, except(g.otherServers(), g.members.voters...)...)
	}
}

func (g *Group) countSilent(ids []NodeID) (count int) {
	for _, id := range ids {
		if g.engine.silent(id) {
			count++
		}
	}
	return count
}

func (g *Group) sendNotes(newest tail) {
	var witnesses []NodeID
	for m := range g.inForce {
		witnesses = union(witnesses, m.witnesses)
	}
	g.leading.noted, g.leading.noteWaits = g.onQuorum(), false
	g.sendNote(newest, witnesses...)
}

func (g *Group) note(newest tail) report {
	note := report{term: g.leadership.Term, tail: newest}
	if index := g.onQuorum(); index > 0 {
		note.end = point{g.leadership.Term, index}
		g.noted = later(g.noted, note.end)
		for m := range g.inForce {
			if m.index <= index {
				note.view = m
			}
		}
	}
	return note
}

func (g *Group) sendNote(newest tail, witnesses ...NodeID) {
	note := g.note(newest)
	for _, id := range witnesses {
		// The note names the witness's run once that counts, which shows that this leader was not deposed before the run began.
		w, heard := g.leading.witnesses[id]
		if note.nonce = noRun; heard && w.firstHeard < note.end.index {
			note.nonce = w.boot
		}
		if id != g.self {
			g.engine.outbox.addReport(id, g.log.id, kindNote, &note)
		}
	}
}

func (g *Group) onNoted(from NodeID, reply *report) {
	if !reply.source {
		g.engine.boots[from] = reply.nonce
	}
	if !g.leads() || reply.term < g.leadership.Term {
		return
	}
	if reply.term > g.leadership.Term {
		g.raiseTerm(reply.term)
		return
	}
	l := &g.leading
	if reply.source {
		if reply.end.term == reply.term {
			l.spares[from] = max(l.spares[from], reply.end.index)
		}
		g.releaseAcks()
		return
	}
	w, known := l.witnesses[from]
	if !known || w.boot != reply.nonce {
		w = witnessRecord{boot: reply.nonce, firstHeard: g.log.lastIndex()}
	}
	if w.heardAt = g.engine.now; reply.end.term == reply.term {
		w.index = max(w.index, reply.end.index)
	}
	l.witnesses[from] = w
	if w.firstHeard == g.log.lastIndex() && (g.settled() && slices.Contains(g.members.witnesses, from) || w.index > g.onServers(positionServers)) {
		_ = g.raft().Propose(nil) // the later entry that the witness needs; dropped only during a transfer
		if !g.settled() {
			// Raft has seen no acknowledgement in this term, so it sends a follower more only after a heartbeat.
			g.raft().Tick()
		}
		g.handleReady()
	}
	g.releaseAcks()
}
