package multiraft

import (
	"slices"
	"time"
)

// ForcedBetween reports whether a group was forced on after one mark, which it had at a given time, and before another.
// A seal skips terms too, but no indexes. A group that had lost all its indexes is known by a term from the clock.
func ForcedBetween(from, to Mark, at time.Time) bool {
	return to.Term >= from.Term+termLeap/2 && (to.Index >= from.Index+indexLeap/2 || to.Index < from.Index || to.Term >= termAt(at))
}

// metEverySave reports whether this replica and its witnesses know how far the log went. An entry is saved on at least three of a
// group's five servers, so one of these three had it or its position. So they had any change of members.
//
// A replica or witness that is still recovering from a restart proves nothing. Its disk may be old, or be one that an earlier forced recovery gave up.
func (g *Group) metEverySave(s *survey) bool {
	if self := g.describe(); self.recovering || self.emptied {
		return false
	}
	forgot := func(witness NodeID) bool {
		r := s.attested[witness]
		return r == nil || r.emptied || r.recovering || r.end == point{}
	}
	return !slices.ContainsFunc(append(g.membersKnownTo(s.answers, s.attested), g.proposed()...), func(m members) bool {
		return !m.isVoter(g.self) || len(m.voters) != minVoters || 1+len(except(m.witnesses, m.voters...)) < thinServers || slices.ContainsFunc(m.witnesses, forgot)
	})
}
