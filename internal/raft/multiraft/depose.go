package multiraft

import "go.etcd.io/raft/v3/raftpb"

// Depose has this replica campaign against a leader that it hears. It does not wait.
// One that has no entry of that leader's does nothing, since it could only disturb the group.
func (g *Group) Depose(leader NodeID) {
	g.post(func() {
		g.handleReady()
		if g.node != nil && g.leadership == (Leadership{leader, g.log.end().term}) && !g.leads() && g.mayCampaign() {
			g.step(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(uint64(leader)), To: new(uint64(g.self)), Term: new(g.leadership.Term)})
		}
	})
}
