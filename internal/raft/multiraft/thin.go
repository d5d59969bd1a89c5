package multiraft

import (
	"cmp"
	"maps"
	"slices"
)

// While two of a group's servers are late, entries are saved on the other three (positions.go), and the late ones cannot tell.
// So if three servers that could have done so are each away or restarted, a restarted replica waits for those that are away.
//
// After a power cut that is every server of the group, and a large site would always wait for its one dead server. So there a spare,
// which is any server outside the group, flushes the position as the fourth, and a power cut needs all but one server of the site.
// spec/thin.pml checks this, and journal/a-spare-fourth-copy.md has the reasons.

// Spares says whether a site's groups have spares. A leader records that in its membership, which is what counts.
type Spares int

const (
	// NoSpares is for a site that must save with only three servers left. A power cut waits for all five of a group.
	NoSpares Spares = iota
	// WithSpares keeps every position on four servers.
	WithSpares
	// SparesUnknown is for a site that may have leaders of version 6, which use none. As under those, a power cut needs four of five.
	SparesUnknown
)

// sparesAtOnce are told of each entry, so that one may fail at no cost.
const sparesAtOnce = 2

func (e *Engine) spares() Spares {
	if e.config.Spares == nil {
		return NoSpares
	}
	return e.config.Spares()
}

func (g *Group) wantsSpares(m members) bool {
	return len(m.witnesses) > 0 && g.engine.spares() == WithSpares
}

// recordSpares brings the membership in line with this leader's map. The change itself must be on four servers, either way.
func (g *Group) recordSpares() {
	next := g.members
	if next.spared = g.wantsSpares(next); next.spared != g.members.spared && len(g.changes) == 0 && g.writable() {
		g.proposeMembers(next)
		g.handleReady()
	}
}

func (g *Group) mustUseSpares() bool {
	for m := range g.inForce {
		if m.spared {
			return true
		}
	}
	return false
}

// withSpares returns the last index that positionServers have flushed, spares included, under each membership with witnesses.
func (g *Group) withSpares() uint64 {
	last := g.flushed.index
	for m := range g.inForce {
		if len(m.witnesses) == 0 {
			continue
		}
		flushed := maps.Clone(g.leading.spares)
		for id, index := range g.flushedUnder(m) {
			flushed[id] = max(flushed[id], index)
		}
		last = min(last, reachedBy(positionServers, slices.Collect(maps.Values(flushed))))
	}
	return last
}

// sparesOf includes a witness that does not serve yet, which may be the only other server that is left.
func (g *Group) sparesOf(m members) []NodeID {
	spares := slices.DeleteFunc(except(g.otherServers(), m.voters...), g.engine.suspect)
	for id, index := range g.flushedUnder(m) {
		if index >= g.log.commit {
			spares = except(spares, id)
		}
	}
	return spares
}

// tellSpares sends a new position to the spares that have been quickest, or any position to all of them, which finds those.
func (g *Group) tellSpares(all bool) {
	l := &g.leading
	if !l.needsSpare || !all && g.onQuorum() <= l.toldSpares {
		return
	}
	note := g.note(tail{})
	l.toldSpares, note.nonce, note.source = note.end.index, noRun, true
	var told []NodeID
	for m := range g.inForce {
		spares := g.sparesOf(m)
		if !all {
			slices.SortStableFunc(spares, func(a, b NodeID) int { return cmp.Compare(l.spares[b], l.spares[a]) })
			spares = spares[:min(len(spares), sparesAtOnce)]
		}
		told = union(told, spares)
	}
	for _, id := range told {
		g.engine.outbox.addReport(id, g.log.id, kindNote, &note)
	}
}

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
		if couldSave := len(unsure) >= thinServers && m.isQuorum(unsure); !couldSave || len(away) == 0 {
			continue
		}
		powerCut := len(servers(func(r *report) bool { return r.vouched && !r.recovering })) == 0
		switch {
		case !powerCut || !m.spared && g.engine.spares() != SparesUnknown:
			holders = union(holders, away)
		case m.spared:
			if unheard := union(away, except(g.otherServers(), union(m.voters, r.consultation.answered)...)); len(unheard) > 1 {
				holders = union(holders, unheard)
			}
		}
	}
	return holders
}
