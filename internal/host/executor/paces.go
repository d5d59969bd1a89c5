package executor

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/tessel-freight/tessel/internal/core/pb"
)

// A host that has made no calls would begin at its lower bound, and so take many rounds over the work that it inherits in a failover.
// So hosts tell each other their limits. Those that have none share as much as the others have between them, which is one more doubling.

// mostPaces bounds what a host announces.
const mostPaces = 64

type paceKey struct{ action, destination string }

// Paces returns the highest of the limits that it has learnt. They change seldom.
func (e *Executor) Paces() (paces []*pb.Pace) {
	for _, p := range e.pools {
		p.eachPaced(func(d *destination) {
			if d.knowsPace() {
				roundedDown := uint32(1<<bits.Len(uint(d.ahead))) / 2
				paces = append(paces, &pb.Pace{Action: p.name(), Destination: d.name, Calls: uint32(d.limit.calls), Ahead: roundedDown})
			}
		})
	}
	slices.SortFunc(paces, func(a, b *pb.Pace) int {
		return cmp.Or(cmp.Compare(b.Calls, a.Calls), cmp.Compare(a.Action, b.Action), cmp.Compare(a.Destination, b.Destination))
	})
	return paces[:min(len(paces), mostPaces)]
}

func (p *Pool) name() string { return p.kind + "/" + p.action }

func (p *Pool) eachPaced(visit func(*destination)) {
	if p.checks {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	visit(p.unnamed)
	for _, d := range p.named {
		visit(d)
	}
}

// knowsPace is true once it has had to slow down, or has made as many calls as a limit that is above its first.
func (d *destination) knowsPace() bool {
	l := &d.limit
	return l.halvedAt != 0 || d.crowd.begun >= uint64(l.calls) && (l.calls > l.floor || d.ahead > l.floor)
}

// TakePaces takes the presences of a site's hosts, its own among them. A limit stays when those who told of it are gone, since that is when it is needed.
func (e *Executor) TakePaces(hosts []*pb.Presence) {
	shares := sharesOf(hosts)
	if len(shares) == 0 {
		return
	}
	for _, p := range e.pools {
		told := map[string]*pb.Pace{}
		for key, share := range shares {
			if key.action == p.name() {
				told[key.destination] = share
			}
		}
		if len(told) > 0 {
			p.eachPaced(func(d *destination) {
				p.told = told
				d.takePace()
			})
		}
	}
}

// sharesOf goes no higher than the slowest host that has a limit.
func sharesOf(hosts []*pb.Presence) map[paceKey]*pb.Pace {
	known, performers := map[paceKey][]*pb.Pace{}, map[string]int{}
	for _, host := range hosts {
		for _, pace := range host.Paces {
			key := paceKey{pace.Action, pace.Destination}
			known[key] = append(known[key], pace)
		}
		for _, action := range host.Actions {
			performers[action]++
		}
	}
	shares := map[paceKey]*pb.Pace{}
	for key, paces := range known {
		cold := uint32(max(performers[key.action]-len(paces), 1))
		share := func(of func(*pb.Pace) uint32) uint32 {
			least, sum := of(paces[0]), uint32(0)
			for _, pace := range paces {
				least, sum = min(least, of(pace)), sum+of(pace)
			}
			return min(least, sum/cold)
		}
		shares[key] = &pb.Pace{Calls: share((*pb.Pace).GetCalls), Ahead: share((*pb.Pace).GetAhead)}
	}
	return shares
}

// takePace waits until it is idle, since releases that wait would become calls without asking for room.
func (d *destination) takePace() {
	l := &d.limit
	if told := d.pool.told[d.name]; told != nil && d.used == 0 && !d.knowsPace() && !d.catchUp.on {
		l.calls = min(max(int(told.Calls), l.floor), l.most)
		d.ahead = min(int(told.Ahead), mostAhead*l.declared)
	}
}
