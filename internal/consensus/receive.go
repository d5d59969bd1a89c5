package consensus

import pb "go.etcd.io/raft/v3/raftpb"

const (
	// maxBacklogBytes bounds a follower's committed, unapplied entries. Past it
	// the follower takes no more, and falls behind instead.
	maxBacklogBytes = 16 << 20
	// maxUnflushedWrites bounds the replies that wait for a stalled disk.
	maxUnflushedWrites = 4096
)

func (g *Group) receive(m message) {
	p := g.peer(m.from)
	p.heardAt = g.engine.now
	switch m.kind {
	case kindAsk:
		p.recovering = true
		g.onAsk(m.from, m.report)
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
func (g *Group) admit(m *pb.Message) bool {
	switch m.GetType() {
	case pb.MsgApp:
		g.hearLeader(m)
		return len(m.GetEntries()) == 0 || !g.backlogged()
	case pb.MsgHeartbeat:
		g.hearLeader(m)
		g.distrustHeartbeat(m)
	case pb.MsgAppResp:
		return !g.holdAck(m) && !g.futileRejection(m)
	case pb.MsgVote, pb.MsgPreVote:
		if g.belowFloor(m) || g.outlived(m) {
			return false
		}
		g.onVoteRequest(m)
	case pb.MsgVoteResp, pb.MsgPreVoteResp:
		return g.onVoteResponse(m)
	case pb.MsgTimeoutNow:
		return g.mayCampaign()
	default:
	}
	return true
}

func (g *Group) backlogged() bool {
	return g.log.totalAt(g.log.commit)-g.log.totalAt(g.applied.index) > maxBacklogBytes || g.engine.logFull()
}
