package multiraft

import (
	"slices"

	"github.com/tessel-freight/tessel/internal/raft/wal"
)

// A witness stores how far a group's log had gone, so that a restart can do without one
// replica (seal.go). It holds only the entries that may not be on two replicas yet (tail.go). Every engine is a witness for
// whichever groups ask it: the group's own log says who counts.

// maxTestimonies bounds the groups that a server has ever witnessed for.
const maxTestimonies = 1 << 16

// testimony is what a witness stores for one group. It is kept for good, since
// a replica with an old disk may ask a former witness.
type testimony struct {
	// Notes from terms below term are refused.
	term uint64
	// end has been flushed by a quorum of replicas, and members is the membership there.
	end     point
	members members
	// tail is the latest run of entries after end. It counts only if no entry is missing between the two.
	tail tail
	// at is where it was last written, and tailAt where each entry of the tail was.
	at     wal.Position
	tailAt []wal.Position
}

// mayKeep reports whether entries continue the tail, or may take its place. They may not while it vouches for more than end does.
func (t *testimony) mayKeep(more tail) bool {
	return more.after == t.tail.end() || t.tail.reach(t.end) == t.end && !more.after.before(t.end)
}

// keep adds entries to the tail, or begins a new one with them. It then drops what end has overtaken.
func (t *testimony) keep(more tail, at wal.Position) {
	if len(more.entries) > 0 && more.after != t.tail.end() {
		t.tail, t.tailAt = tail{after: more.after}, nil
	}
	for _, data := range more.entries {
		t.tail.entries, t.tailAt = append(t.tail.entries, data), append(t.tailAt, at)
	}
	if !t.end.before(t.tail.after) {
		t.tail = t.tail.past(t.end)
		t.tailAt = t.tailAt[len(t.tailAt)-len(t.tail.entries):]
	}
	if len(t.tailAt) == 0 {
		t.tailAt = nil
	}
}

// oldest is the position of the first record that it needs.
func (t *testimony) oldest() wal.Position {
	if len(t.tailAt) > 0 {
		return t.tailAt[0]
	}
	return t.at
}

// witnessReply waits for the record at a position to be flushed.
type witnessReply struct {
	after  wal.Position
	to     NodeID
	group  GroupID
	kind   uint64
	report *report
}

// witness takes a leader's note or a restarted replica's seal.
func (e *Engine) witness(m message) {
	t, known := e.store.testimonies[m.group]
	if len(e.witnessReplies) >= maxUnflushedWrites || !known && len(e.store.testimonies) >= maxTestimonies {
		return
	}
	// A replica that is about to start may know of a later membership.
	g := e.running(m.group)
	if m.kind == kindSeal && g == nil && e.store.logs[m.group] != nil {
		return
	}
	asked := m.report
	// A spare is none of the three servers that shut a replaced one out, so it need not have met anyone.
	spare := m.kind == kindNote && asked.source
	if m.kind == kindNote && !spare && e.uninformed(asked.view, t.members) {
		return
	}
	if m.kind == kindNote && !e.hasRoomToNote(m, t) {
		if e.refreshed[m.group] || len(asked.tail.entries) > 0 {
			return
		}
		asked = &report{} // It stores nothing, but says which run it is, so that the leader can name that.
	}
	advances := m.kind == kindNote && asked.term >= t.term && t.end.before(asked.end)
	if advances {
		t.end, t.members = asked.end, asked.view
	}
	var more tail
	if m.kind == kindNote && asked.term >= t.term && t.mayKeep(asked.tail) {
		more = asked.tail
	}
	if advances || asked.term > t.term || len(more.entries) > 0 {
		t.term = max(t.term, asked.term)
		t = e.store.writeTestimony(m.group, t, more)
	}
	if m.kind == kindNote && e.refreshes(asked, t) {
		e.refreshed[m.group] = true
	}
	reply := witnessReply{t.at, m.from, m.group, kindNoted, &report{nonce: e.boot, term: t.term, end: t.tail.reach(t.end), source: spare}}
	if m.kind == kindSeal {
		reply.kind, reply.report.nonce, reply.report.proposed = kindSealed, asked.nonce, []members{t.members}
		reply.report.tail, reply.report.emptied = t.tail.past(t.end), e.blank() || e.config.Copied && !e.refreshed[m.group] && !e.wasRefreshed[m.group]
		reply.report.vouched, reply.report.recovering = e.refreshed[m.group], !e.refreshed[m.group]
		if g != nil {
			reply.report.view = g.view
		}
	}
	e.witnessReplies = append(e.witnessReplies, reply)
}

// refreshes reports whether a note makes up for all that a restart may have forgotten. A leader of version 5 names no run, and is taken at its word.
func (e *Engine) refreshes(note *report, t testimony) bool {
	return note.end != (point{}) && (note.nonce == e.boot || note.nonce == 0 && note.term == t.term)
}

// check tells a leader the term. It waits for no flush, since a seal counts only after one.
func (e *Engine) check(m message) {
	if t := e.store.testimonies[m.group]; t.end != (point{}) && !e.uninformed(t.members) {
		e.outbox.addReport(m.from, m.group, kindChecked, &report{nonce: m.report.nonce, term: t.term})
	}
}

// uninformed reports whether this witness, being new or restarted, has yet to meet two of a group's servers. Those two, with
// a copy of a third and this witness's earlier disk, may have gone on, and none of the servers that it has met need know.
func (e *Engine) uninformed(newestFirst ...members) bool {
	i := slices.IndexFunc(newestFirst, func(m members) bool { return len(m.voters) > 0 })
	if e.config.Met == nil || i < 0 {
		return false
	}
	unmet := 0
	for _, ids := range [][]NodeID{newestFirst[i].voters, newestFirst[i].witnesses} {
		for _, id := range ids {
			if id != e.config.ID && !e.config.Met(id) {
				unmet++
			}
		}
	}
	return unmet > 1
}

func (e *Engine) sendWitnessReplies() {
	e.witnessReplies = slices.DeleteFunc(e.witnessReplies, func(r witnessReply) bool {
		flushed := e.store.flushed(r.after)
		if flushed {
			e.outbox.addReport(r.to, r.group, r.kind, r.report)
		}
		return flushed
	})
}
