package membership

import (
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

const (
	// lostFor is how long a process is remembered after it was last heard, and mostLost how many are.
	lostFor  = 30 * time.Second
	mostLost = 32
)

// loss is a process that stopped being heard, though it had not said that it was leaving.
type loss struct {
	host *tesselv1.Host
	at   time.Duration
}

func (m Member) host() *tesselv1.Host {
	return &tesselv1.Host{Name: m.Link.Name, Class: m.GetClass(), Boot: m.Link.boot}
}

func losses(old *View, heard map[string]Member, now time.Duration) []loss {
	lost := slices.Clip(old.lost)
	for name, member := range old.Heard {
		if heard[name].Link.boot != member.Link.boot && !member.Draining {
			lost = append(lost, loss{member.host(), now})
		}
	}
	return lost[max(len(lost)-mostLost, 0):]
}

// Troubled lists the processes that are suspects, or were lost lately. Some may be well again.
func (r *Roster) Troubled() (hosts []*tesselv1.Host) {
	view, now := r.View(), r.cfg.Clock.Uptime()
	for _, lost := range view.lost {
		if now-lost.at < lostFor {
			hosts = append(hosts, lost.host)
		}
	}
	for name := range view.suspicions {
		if member, heard := view.Heard[name]; heard && view.Suspect(name) {
			hosts = append(hosts, member.host())
		}
	}
	return hosts
}
