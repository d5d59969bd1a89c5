package slowness

import (
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
)

const (
	// reach is how many servers on each side, in order of name, are neighbours. It keeps a large site cheap.
	reach = 2
	// One server in shedShare may be without work, before a slow one must keep its own.
	shedShare = 3
)

// servers lists one and those that are close to it, since distance is no slowness: all near ones, or those of its far room.
func servers(self string, view *membership.View) (names []string) {
	own := view.Heard[self]
	for name, member := range view.Heard {
		if member.Class == tesselv1.HostClass_SERVER && member.Far == own.GetFar() && (!member.Far || member.Room == own.Room) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// neighboursOf returns the servers next to one in a ring of those that are heard.
func neighboursOf(self string, view *membership.View) []string {
	ring := servers(self, view)
	at := slices.Index(ring, self)
	others := slices.Concat(ring[at+1:], ring[:at])
	if len(others) > 2*reach {
		return slices.Delete(others, reach, len(others)-reach)
	}
	return others
}

// canSpare reports whether the site can do without a server's work. Of two that gave theirs up at once, the lower name goes first.
// One that is only on probation, and has caught up, makes way for one that is slow now.
func canSpare(self string, view *membership.View) bool {
	all, ahead := servers(self, view), 0
	sheds := func(name string) bool { return view.Heard[name].GetStatus().GetSlowness() != "" }
	for _, name := range all {
		yields := sheds(self) && sheds(name) && name > self
		waits := view.Heard[name].Limping && !view.Heard[self].Limping && !view.Heard[self].Behind
		if name != self && (view.Heard[name].Draining && !yields || waits) {
			ahead++
		}
	}
	return ahead < max(len(all)/shedShare, 1)
}
