package multiraft

// A group's history may begin anew on one replica, its source: from a backup, or by Force.
// The other voters then lack entries without having forgotten any.

// Seed returns a mark for a machine that was filled with no log, as from a backup. It must have
// an index above 1, and its server must be the first voter. The others start empty, and are sent copies.
func Seed(index uint64, voters []uint64) Mark {
	m := members{index: index}
	for _, id := range voters {
		m.voters = append(m.voters, NodeID(id))
	}
	return Mark{Index: index, Term: origin.term, Members: m.appendTo(nil)}
}

// isSeed relies on every leader's term being after the origin's.
func (p point) isSeed() bool { return p.term == origin.term && p.index > origin.index }

// isSource reports whether this run of this replica began the history, and has added nothing.
// Nobody else can have led since, so there is nothing to ask the other voters.
func (g *Group) isSource() bool { return g.begunAt != point{} && g.begunAt == g.log.end() }

// hasSourcesWord reports whether this replica is the source, or has its answer.
func (g *Group) hasSourcesWord() bool {
	return len(g.those(g.view.voters, g.restart.answers, func(r *report) bool { return r.source })) > 0
}

// untouchedSeed reports whether the replica that was seeded has added nothing, unless its disk is an old one.
func (g *Group) untouchedSeed() bool {
	if len(g.view.voters) == 0 {
		return false
	}
	answer := g.restart.answers[g.view.voters[0]]
	return answer != nil && !answer.emptied && answer.end.isSeed()
}
