package consensus

// Seed returns a mark for a machine that was filled with no log, as from a backup. It
// must have an index above 1. The group's other voters start empty, and are sent copies.
func Seed(index uint64, voters []uint64) Mark {
	m := members{index: index}
	for _, id := range voters {
		m.voters = append(m.voters, NodeID(id))
	}
	return Mark{Index: index, Term: origin.term, Members: m.appendTo(nil)}
}
