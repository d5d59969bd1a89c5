package multiraft

// Followers hear of a commit late, and apply it later still, which spares them work. Hurry is for one who waits for a follower's machine.

// Hurry has a leader tell its followers at once how much is committed, and a follower apply up to an index as soon as it can. It does not wait.
func (g *Group) Hurry(index uint64) {
	g.post(func() {
		g.applier.wanted = max(g.applier.wanted, index)
		g.applier.announce()
		for _, p := range g.peers {
			g.sendNotice(p)
		}
	})
}

// HurryPeer has a leader tell only one follower.
func (g *Group) HurryPeer(id NodeID) { g.post(func() { g.sendNotice(g.peers[id]) }) }

func (g *Group) sendNotice(p *peer) {
	if p != nil && p.notice != nil {
		g.engine.outbox.addRaft(g.log.id, g.raftKind(), p.notice, true)
		p.notice = nil
	}
}
