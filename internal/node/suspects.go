package node

import (
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// forgetfulFor is how long a server that came to its site with an empty folder expects to lose that again at its death.
const forgetfulFor = time.Hour

// markSuspect implements host.Config.MarkSuspect. A mark tells of a death only once its server is back
// with its folder, so it will not do where servers stay away or come back empty.
func (n *lifetime) markSuspect(digest uint32) (unmark func()) {
	if n.cfg.Env.Clock.Uptime() < time.Duration(n.forgetfulUntil.Load()) || n.aServerDiedIn(digest) || n.deathsGoUnexplained() {
		return nil
	}
	return n.suspects.Mark(digest)
}

func (n *lifetime) aServerDiedIn(digest uint32) bool {
	for _, member := range n.roster.View().Heard {
		if _, found := slices.BinarySearch(member.GetDiedIn(), digest); found {
			return true
		}
	}
	return false
}

// deathsGoUnexplained reports whether two servers have died lately, and are not back with their folders.
func (n *lifetime) deathsGoUnexplained() bool {
	var first uint64
	return slices.ContainsFunc(n.roster.Troubled(), func(host *tesselv1.Host) bool {
		if host.Class != tesselv1.HostClass_SERVER || !n.roster.Died(host) || slices.Contains(n.roster.View().Heard[host.Name].GetStoppedBoots(), host.Boot) {
			return false
		}
		if first == 0 {
			first = host.Boot
		}
		return host.Boot != first
	})
}

// noteEmptyFolder runs once the server has its site's map.
func (n *lifetime) noteEmptyFolder() {
	if len(n.data.StoppedBoots) == 0 && !n.maps.Unused() && !n.maps.Restored() {
		n.forgetfulUntil.Store(int64(n.cfg.Env.Clock.Uptime() + forgetfulFor))
	}
}
