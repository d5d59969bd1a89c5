package nemesis

import (
	"maps"
	"slices"
	"sync"

	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

// Outside is the outside system's name on the network. A server or a tractor has its own name.
const Outside = "outside"

// CallersOf is the name on the network of a site's callers, readers and operator.
func CallersOf(site string) string { return "callers-" + site }

// Link is both directions between two names on the network.
type Link [2]string

// Network joins the machines, the callers and the outside system.
type Network interface {
	// SetCuts makes these the only links that are cut.
	SetCuts([]Link) error
}

// Wiring is a Network for the endpoints that obey one fault.Cuts. It is not safe for concurrent use.
type Wiring struct {
	Cuts *fault.Cuts
	cut  map[Link]bool
}

// SetCuts implements Network. A link that stays cut lets nothing slip through.
func (w *Wiring) SetCuts(links []Link) error {
	cut := map[Link]bool{}
	for _, link := range links {
		if cut[link] = true; !w.cut[link] {
			w.Cuts.CutBoth(link[0], link[1])
		}
	}
	for link := range w.cut {
		if !cut[link] {
			w.Cuts.HealBoth(link[0], link[1])
		}
	}
	w.cut = cut
	return nil
}

// SetDistances delays what goes between the servers of different sites, and all that goes to or from a far room.
func SetDistances(plan *scenario.Plan, cuts *fault.Cuts) {
	for from := range uint32(plan.Servers) {
		name, room, site := plan.ServerName(from), plan.Rooms[from], plan.Sites[plan.SiteOfServer(from)]
		for to := range uint32(plan.Servers) {
			if plan.SiteRTT > 0 && plan.SiteOfServer(from) != plan.SiteOfServer(to) {
				cuts.SetDelay(name, plan.ServerName(to), plan.SiteRTT/2)
			} else if other := plan.Rooms[to]; other != room {
				cuts.SetDelay(name, plan.ServerName(to), max(room.RTT, other.RTT)/2)
			}
		}
		if room.RTT == 0 {
			continue
		}
		// Only servers know of distances, so their answers bear the whole round trip.
		cuts.SetDelay(name, CallersOf(site.Name), room.RTT)
		cuts.SetDelay(name, Outside, room.RTT)
		for _, tractor := range site.Tractors {
			cuts.SetDelay(name, plan.TractorName(tractor), room.RTT)
		}
	}
}

// cutter counts the cuts that overlap on each link.
type cutter struct {
	network Network
	mu      sync.Mutex
	cuts    map[Link]int
}

func (c *cutter) apply(links []Link, sign int) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, link := range links {
		if c.cuts[link] += sign; c.cuts[link] == 0 {
			delete(c.cuts, link)
		}
	}
	return c.network.SetCuts(slices.Collect(maps.Keys(c.cuts)))
}

// sides is a cut, with each group of subjects replaced by the servers that run them.
type sides struct {
	struck, target scenario.Members
	from           *scenario.Members
	// sites are the sites named in the target, whose callers are cut off with them.
	sites []string
	// whole says that the target is struck all at once.
	whole bool
}

// links lists what a cut separates.
func (s sides) links(plan *scenario.Plan) (links []Link) {
	near, kin := endpoints(plan, s.struck), endpoints(plan, s.target)
	far := endpoints(plan, plan.Groups["servers"])
	for _, site := range plan.Sites {
		callers := CallersOf(site.Name)
		far = append(far, callers)
		if slices.Contains(s.sites, site.Name) {
			if kin = append(kin, callers); s.whole {
				near = append(near, callers)
			}
		}
	}
	if s.from != nil {
		far = endpoints(plan, *s.from)
	}
	for _, a := range near {
		for _, b := range far {
			if !slices.Contains(kin, b) && a != b {
				links = append(links, Link{min(a, b), max(a, b)})
			}
		}
	}
	return append(links, s.tractorLinks(plan)...)
}

// tractorLinks is the same for tractors, which have links only to their site's servers and the outside system.
func (s sides) tractorLinks(plan *scenario.Plan) (links []Link) {
	struck, kin, far := endpoints(plan, s.struck), endpoints(plan, s.target), endpoints(plan, plan.Groups["servers"])
	farTractors := plan.Groups["tractors"].Tractors
	if s.from != nil {
		far, farTractors = endpoints(plan, *s.from), s.from.Tractors
	}
	for _, site := range plan.Sites {
		for _, peer := range endpoints(plan, scenario.Members{Servers: site.Servers, Outside: true}) {
			peerStruck, peerFar := slices.Contains(struck, peer), slices.Contains(far, peer) && !slices.Contains(kin, peer)
			for _, tractor := range site.Tractors {
				if peerFar && has(s.struck.Tractors, tractor) || peerStruck && has(farTractors, tractor) && !has(s.target.Tractors, tractor) {
					links = append(links, Link{peer, plan.TractorName(tractor)})
				}
			}
		}
	}
	return links
}

func has(sorted []uint32, n uint32) bool {
	_, found := slices.BinarySearch(sorted, n)
	return found
}

// endpoints names the servers and the outside system.
func endpoints(plan *scenario.Plan, members scenario.Members) []string {
	names := serverNames(plan, members.Servers)
	if members.Outside {
		names = append(names, Outside)
	}
	return names
}

func serverNames(plan *scenario.Plan, servers []uint32) (names []string) {
	for _, server := range servers {
		names = append(names, plan.ServerName(server))
	}
	return names
}
