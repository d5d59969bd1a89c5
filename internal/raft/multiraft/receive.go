package multiraft

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// maxBacklogBytes bounds a follower's committed, unapplied entries. Past it
	// the follower takes no more, and falls behind instead.
	maxBacklogBytes = 16 << 20
	// maxUnflushedWrites bounds the replies that wait for a stalled disk.
	maxUnflushedWrites = 4096
)

func (g *Group) receive(m message) {
	switch {
	case g.survey != nil && g.survey.applying, g.survey.take(m):
	case m.kind == kindNoted:
		g.onNoted(m.from, m.report)
	case m.kind == kindChecked:
		g.onChecked(m.from, m.report)
	case m.kind == kindSealed:
		g.onSealed(m.from, m.report)
	default:
		g.receiveFromReplica(m)
	}
}

func (g *Group) receiveFromReplica(m message) {
	p := g.peer(m.from)
	p.heardAt = g.engine.now
	switch m.kind {
	case kindAsk:
		p.recovering = true
		g.onAsk(m.from, m.report)
	case kindSurvey:
		g.answerSurvey(m.from, m.report.nonce)
	case kindTail:
		g.takeTail(m.report.tail)
		g.takeRelay(m.from, m.report.relay)
	case kindHold:
		g.takeHold(m.report.end.index)
	case kindAnswer:
		g.onAnswer(m.from, m.report)
	default:
		p.recovering = m.kind == kindRaftRecovering
		if g.node == nil {
			g.restart.addContact(m.from)
		} else if len(g.unflushed) < maxUnflushedWrites && g.admit(m.raft) {
			g.step(m.raft)
		}
	}
}

// admit decides whether Raft sees a peer's message now.
func (g *Group) admit(m *raftpb.Message) bool {
	switch m.GetType() {
	case raftpb.MsgApp:
		if m.GetTerm() >= g.log.term && g.outlived(m) {
			g.raiseTerm(m.GetTerm() + 1) // Its heartbeats would keep any other from being elected.
			return false
		}
		g.hearLeader(m)
		return len(m.GetEntries()) == 0 || !g.backlogged() && g.hasRoomFor(m)
	case raftpb.MsgHeartbeat:
		g.hearLeader(m)
		g.distrustHeartbeat(m)
	case raftpb.MsgAppResp:
		return !g.mayBeGivenUp() && !g.holdAck(m) && !g.futileRejection(m)
	case raftpb.MsgHeartbeatResp:
		return !g.probedJustNow(m)
	case raftpb.MsgVote, raftpb.MsgPreVote:
		if g.belowFloor(m) || g.outlived(m) {
			return false
		}
		g.onVoteRequest(m)
	case raftpb.MsgVoteResp, raftpb.MsgPreVoteResp:
		return g.onVoteResponse(m)
	case raftpb.MsgTimeoutNow:
		// Raft heeds it only in a follower, and this replica may have given up on a leader that was slow.
		if status := g.node.BasicStatus(); status.RaftState == raft.StatePreCandidate && status.GetTerm() == m.GetTerm() {
			g.step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: m.From, To: m.To, Term: m.Term})
		}
		return g.mayCampaign()
	default:
	}
	return true
}

func (g *Group) backlogged() bool {
	return g.log.totalAt(g.log.commit)-g.log.totalAt(g.applied.index) > maxBacklogBytes || g.engine.logFull()
}

// progress returns the leader's record of a message's sender, if the message is of its term.
func (g *Group) progress(m *raftpb.Message) (record tracker.Progress, ok bool) {
	if g.leads() && m.GetTerm() == g.leadership.Term {
		g.node.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
			if id == m.GetFrom() {
				record, ok = p, true
			}
		})
	}
	return record, ok
}

// futileRejection reports whether a follower rejects what the leader has on
// record for it. Raft would answer by sending the same entries again, as fast
// as the network allows, until the follower raises the term.
func (g *Group) futileRejection(m *raftpb.Message) bool {
	if !m.GetReject() {
		return false
	}
	record, ok := g.progress(m)
	return ok && m.GetIndex() <= record.Match
}

// probedJustNow limits how often a follower that takes no entries is sent them
// again. Raft does so after each heartbeat, and every Barrier makes one.
func (g *Group) probedJustNow(m *raftpb.Message) bool {
	record, ok := g.progress(m)
	if !ok || record.State != tracker.StateProbe {
		return false
	}
	from := NodeID(m.GetFrom())
	if !g.settled() && g.leading.acked[from] > record.Match {
		return false // It takes them, but its acknowledgement is held until it has one more for each witness.
	}
	p := g.peer(from)
	if g.engine.now < p.probeAt {
		return true
	}
	p.probeAt = g.engine.now + tickInterval/2
	return false
}
