package multiraft

import (
	"math"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A witness that held only a position could be told of it only after two replicas had flushed it, or a
// restart might wait for an entry that nobody has. So a leader sends its witnesses the entries themselves,
// at the same time as its followers, and they keep each until they hear that two replicas have it.
// A restarted replica that is short of a witness's position gets the rest with the witness's answer.
//
// Only replicas count towards Raft's quorum. spec/restart.pml checks this, and journal/one-round.md has the reasons.

const (
	// maxTailBytes bounds what a group's witnesses are sent beyond its commit index.
	maxTailBytes = 512 << 10
	// maxTailRate is how many bytes a second a server may propose and still send them to witnesses. A busier
	// one sends positions alone: its steps wait mostly in queues, and two more copies would lower its peak.
	maxTailRate = 12 << 20
)

// tail is a run of ordinary entries, all in the term of the entry that they follow.
type tail struct {
	after   point
	entries [][]byte
}

func (t tail) end() point { return point{t.after.term, t.after.index + uint64(len(t.entries))} }

// past returns the entries that continue a log. There are none unless the log ends within the tail, or just before it.
func (t tail) past(end point) tail {
	if end.before(t.after) || !end.before(t.end()) {
		return tail{}
	}
	return tail{end, t.entries[end.index-t.after.index:]}
}

// reach returns how far a log goes with the tail.
func (t tail) reach(end point) point { return later(end, t.past(end).end()) }

func (t tail) asEntries() (entries []*raftpb.Entry) {
	for i, data := range t.entries {
		entries = append(entries, &raftpb.Entry{Term: new(t.after.term), Index: new(t.after.index + 1 + uint64(i)), Data: data})
	}
	return entries
}

func (t tail) appendTo(to []byte) []byte {
	to = appendNumbers(to, t.after.term, t.after.index, uint64(len(t.entries)))
	for _, data := range t.entries {
		to = appendBytes(to, data)
	}
	return to
}

func (d *decoder) tail() tail {
	t := tail{after: point{d.number(), d.number()}}
	for range d.count() {
		t.entries = append(t.entries, d.optionalBytes())
	}
	if t.after.index > math.MaxInt64 {
		d.fail(errMalformed)
	}
	return t
}

// tailBudget tells whether a server proposes little enough to send it all to witnesses.
type tailBudget struct {
	// proposed counts the bytes of this tick.
	proposed int
	exceeded bool
}

func (b *tailBudget) tick() {
	*b = tailBudget{exceeded: b.proposed*int(time.Second/tickInterval) > maxTailRate}
}

// sendTail follows the leader's own append of entries.
func (g *Group) sendTail(entries []*raftpb.Entry) {
	if len(g.members.witnesses) == 0 {
		return
	}
	budget, ordinary := &g.engine.tailBudget, true
	sent := tail{point{g.leadership.Term, entries[0].GetIndex() - 1}, make([][]byte, len(entries))}
	for i, e := range entries {
		sent.entries[i], ordinary = e.GetData(), ordinary && e.GetType() == raftpb.EntryNormal
		budget.proposed += len(e.GetData())
	}
	// A term that has saved nothing may get a second leader, if disks forget, and a tail must not join that one's log.
	saved := g.log.termAt(g.log.commit) == g.leadership.Term
	if !saved || !ordinary || budget.exceeded || g.log.bytesAfter(g.log.commit) > maxTailBytes {
		return
	}
	l := &g.leading
	if l.tailTo != sent.after.index {
		if g.onQuorum() < l.tailTo {
			return // The witnesses still need the last run.
		}
		l.tailFrom = sent.after.index
	}
	l.tailTo = sent.end().index
	g.sendNotes(sent)
}

// told returns the last index that the witnesses can vouch for, if every note has reached them.
func (f *flushes) told() uint64 {
	if f.noted < f.tailFrom {
		return f.noted
	}
	return max(f.noted, f.tailTo)
}

// useTails gives the witnesses' tails to the replicas that they continue. This one may be too far behind
// for that, and then the replica that must lead is another, which may not have restarted, or was shut out and is back.
func (g *Group) useTails() {
	r := &g.restart
	if g.node == nil || g.leadership.Leader != 0 {
		return
	}
	peers := r.vouchers
	if r.answers[r.absent] != nil {
		peers = union(peers, []NodeID{r.absent})
	}
	for _, witness := range r.attested {
		for _, id := range peers {
			// Its lowest answer is what is kept, and its log may since have grown to meet the tail.
			if rest := witness.tail.past(later(r.answers[id].end, witness.tail.after)); len(rest.entries) > 0 {
				g.engine.outbox.addReport(id, g.log.id, kindTail, &report{tail: rest})
			}
		}
	}
	// Last, since taking one may end the restart, and with it the answers.
	for _, witness := range r.attested {
		g.takeTail(witness.tail)
	}
}

// takeTail appends what continues the log.
func (g *Group) takeTail(t tail) {
	if !g.leaderless() {
		return
	}
	if t = t.past(g.log.end()); len(t.entries) > 0 {
		g.logger.Info("taking the end of the log from a witness", "entries", len(t.entries))
		g.appendLate(t.after, t.asEntries(), g.log.term, 0)
	}
}

// leaderless reports whether this replica takes part, and has no leader whose entries would replace those from elsewhere.
func (g *Group) leaderless() bool {
	if g.node == nil {
		return false
	}
	g.handleReady()
	return g.leadership.Leader == 0
}

// appendLate is as if an append of the entries' leader had come late, except that nobody is told.
func (g *Group) appendLate(after point, entries []*raftpb.Entry, term, commit uint64) {
	g.step(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(raft.None), To: new(uint64(g.self)), Term: new(term),
		LogTerm: new(after.term), Index: new(after.index), Entries: entries, Commit: new(commit),
	})
	g.handleReady()
}
