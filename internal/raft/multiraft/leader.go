package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// maxUncommittedEntries makes batches grow when followers are slower than the leader's disk.
	maxUncommittedEntries = 16
	// maxUnappliedBytes bounds a leader's proposals in flight. The last one may take it over.
	maxUnappliedBytes = 2 << 20
	// transferTimeout is how long a Transfer waits for its target to catch up.
	transferTimeout = 2 * time.Second
	// transferPatience is how long it waits for proposals in flight. A leader's applier may be stuck behind the very disk that it flees.
	transferPatience = 200 * time.Millisecond
)

// leading is the state that lasts for one term as leader.
type leading struct {
	// waiters is in order of index.
	waiters  []proposal
	heldAcks []*raftpb.Message
	flushes
	// changeIndex is the last membership entry proposed.
	changeIndex uint64
	// membersKnownAt is where the log ended when the membership was applied, or else when the term began.
	// Each later entry is stored with a commit index that covers the membership.
	membersKnownAt uint64
	// strengthenedAt is the same, but only for a membership that lets a restart wait for less.
	strengthenedAt uint64

	transferTo    NodeID
	transferUntil time.Duration
	// draining stops proposals, so that a transfer leaves no outcome unknown.
	draining bool
	// drainingSince is when that began.
	drainingSince time.Duration
	// remindAt is when the heir is next told to campaign.
	remindAt time.Duration
	catchUp  catchUp
	race     flushRace
	// unpacked is how many more large proposals go as they are.
	unpacked int
}

type proposal struct {
	index  uint64
	waiter Waiter
}

// takeWaiters returns the waiters of entries that are about to be applied.
func (l *leading) takeWaiters(entries []*raftpb.Entry) []proposal {
	last, n := entries[len(entries)-1].GetIndex(), 0
	for n < len(l.waiters) && l.waiters[n].index <= last {
		n++
	}
	taken := slices.Clone(l.waiters[:n])
	l.waiters = slices.Delete(l.waiters, 0, n)
	return taken
}

func abandon(proposals []proposal) {
	for _, p := range proposals {
		p.waiter.Abandon()
	}
}

// Notify says that the machine has something to propose. It is cheap, and any goroutine may call it.
func (g *Group) Notify() {
	if !g.notified.Swap(true) && !g.engine.pacer.closed.Load() {
		g.engine.wake()
	}
}

// settled reports whether this node leads and has applied everything from earlier terms.
func (g *Group) settled() bool { return g.leads() && g.applied.term == g.leadership.Term }

// writable also requires that no transfer or membership change is under way.
// Pausing for a change means that no proposal is committed by a quorum of one
// membership after the next has begun, which the restart rule relies on.
func (g *Group) writable() bool {
	return g.settled() && !g.leading.draining && g.applied.index >= g.leading.changeIndex
}

// pull proposes what the machine has, and reports whether there was anything.
func (g *Group) pull() bool {
	if !g.notified.Load() || !g.writable() || g.mayBeGivenUp() {
		return false
	}
	last, size := g.log.lastIndex(), g.log.bytesAfter(g.applied.index)
	var entries []*raftpb.Entry
	// Raft copies what it is proposed, so this is free again afterwards.
	room, proposed := g.engine.proposalRoom, 0
	for last-g.log.commit < maxUncommittedEntries && size < maxUnappliedBytes {
		g.notified.Store(false)
		free := room[min(proposed, len(room)):]
		data, waiter := g.machine.NextProposal(g.leadership.Term, free)
		if data == nil {
			break
		}
		g.notified.Store(true)
		if len(data) == 0 || len(data) > MaxProposal || isPacked(data) {
			g.logger.Error("refusing a proposal that is empty, too large or begins with a zero", "bytes", len(data), "limit", MaxProposal)
			if waiter != nil {
				waiter.Abandon()
			}
			continue
		}
		last, size, proposed = last+1, size+uint64(len(data)), proposed+len(data)
		entries = append(entries, &raftpb.Entry{Data: g.pack(data, free)})
		if waiter != nil {
			g.leading.waiters = append(g.leading.waiters, proposal{last, waiter})
		}
	}
	if len(entries) == 0 {
		return false
	}
	if len(room) < min(proposed, mostProposalRoom) {
		g.engine.proposalRoom = make([]byte, min(2*proposed, mostProposalRoom))
	}
	// Raft drops a proposal only in cases that writable rules out.
	must(g.raft().Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(uint64(g.self)), Entries: entries}))
	return true
}

// mostProposalRoom holds what a busy group proposes at a time.
const mostProposalRoom = 1 << 20

func (g *Group) stopLeading(reason error) {
	abandon(g.leading.waiters)
	g.leading = leading{}
	g.barriers.failAll(reason)
	g.failChanges(reason)
}

// Transfer hands leadership to another voter, if this node leads and that one
// is caught up within two seconds. Proposals in flight finish first, if they do so soon. It does not wait.
func (g *Group) Transfer(to NodeID) {
	g.post(func() {
		g.handleReady()
		g.beginTransfer(to)
	})
}

func (g *Group) beginTransfer(to NodeID) {
	if g.leads() && to != g.self && g.members.isVoter(to) && !g.leading.draining {
		g.leading.transferTo, g.leading.transferUntil = to, g.engine.now+transferTimeout
		g.continueTransfer()
	}
}

func (g *Group) continueTransfer() {
	l := &g.leading
	if l.transferTo == 0 {
		l.draining = l.draining && g.awaitHeir()
		return
	}
	if g.engine.now >= l.transferUntil || g.engine.suspect(l.transferTo) {
		l.transferTo = 0
		return
	}
	if !l.draining {
		l.drainingSince = g.engine.now
	}
	l.draining = g.caughtUp(l.transferTo)
	if l.draining && (g.applied.index == g.log.lastIndex() || g.engine.now-l.drainingSince >= transferPatience) {
		g.raft().TransferLeader(uint64(l.transferTo))
		l.transferTo, l.remindAt = 0, g.engine.now+askInterval
	}
}

// awaitHeir reports whether Raft's transfer is still under way. It calls off one to a
// suspect, since Raft takes no proposal until it gives up by itself, after electionTimeout.
func (g *Group) awaitHeir() bool {
	heir := NodeID(g.node.BasicStatus().LeadTransferee)
	if heir != 0 && g.engine.suspect(heir) {
		g.raft().TransferLeader(uint64(g.self))
		return false
	}
	if heir != 0 && g.engine.now >= g.leading.remindAt {
		g.remindHeir(heir)
	}
	return heir != 0
}

func (g *Group) pollHandover(tick bool) {
	g.handleReady()
	if !g.leads() {
		return
	}
	g.continueTransfer()
	g.timeFollowers()
	if g.engine.disk.stalled() && (tick || g.engine.disk.waited == stallTimeout) {
		g.escapeStall()
	}
}

// remindHeir repeats the word to campaign. Raft sends it once, and a poor link, which is often why the leader goes, may lose it.
func (g *Group) remindHeir(heir NodeID) {
	g.leading.remindAt = g.engine.now + askInterval
	if slices.ContainsFunc(g.followers(), func(f Follower) bool { return f.ID == heir && f.Match == g.log.lastIndex() }) {
		g.send(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(uint64(g.self)), To: new(uint64(heir)), Term: new(g.leadership.Term)})
	}
}
