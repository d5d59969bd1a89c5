package multiraft

import "slices"

// While two of a group's servers are late, entries are saved on the other three (positions.go), and the late ones cannot tell.
// So if three servers that could have done so are each away or restarted, a restarted replica waits for those that are away.
//
// It does not if no server of the group has kept running. That is a power cut, from which a site must come back with one
// server missing. journal/bugs/two-old-disks-lost-a-step-saved-during-a-stall.md has the reasons.

// lastHolders lists the absent servers that may be the only ones to know of a saved entry.
func (g *Group) lastHolders() (holders []NodeID) {
	r := &g.restart
	if !r.consultation.open {
		return nil
	}
	for _, m := range g.possibleMembers() {
		if len(m.witnesses) == 0 {
			continue
		}
		servers := func(picks func(*report) bool) []NodeID {
			return union(g.those(m.voters, r.answers, picks), g.those(m.witnesses, r.attested, picks))
		}
		away := union(except(m.voters, servers(func(*report) bool { return true })...), except(m.witnesses, r.consultation.answered...))
		away = slices.DeleteFunc(except(away, g.self), g.engine.removed)
		unsure := union(away, servers(func(r *report) bool { return r.recovering }))
		couldSave := len(unsure) >= thinServers && m.isQuorum(unsure)
		if couldSave && len(servers(func(r *report) bool { return r.vouched && !r.recovering })) > 0 {
			holders = union(holders, away)
		}
	}
	return holders
}
