package membership

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/version"
)

// Link is one unbroken connection to a process. When the link to a name
// changes, whatever was sent on the old one may be lost. The zero Link leads nowhere.
type Link struct {
	Name       string
	boot       uint64
	generation uint64
}

// Boot names the lifetime of the process at the other end.
func (l Link) Boot() uint64 { return l.boot }

// Member is a process that is heard.
type Member struct {
	Link Link
	// Since is the uptime at which this link was first heard.
	Since time.Duration
	*pb.Presence
	// Outdated says that its version is older than the site's format. It then counts as having no kinds.
	Outdated bool
	encoded  []byte
}

// Met reports whether a server has heard another since it started. As a witness it notes nothing while it has yet to meet two of a group's.
func (m Member) Met(server string) bool {
	return m.GetBoots()[server] != 0 && !slices.Contains(m.GetUnmet(), server)
}

// Runs reports whether the member has the code for a kind.
func (m Member) Runs(kind string) bool { return slices.Contains(m.GetKinds(), kind) }

// Doubts reports whether the member suspects a process, or does not hear it.
func (m Member) Doubts(name string) bool {
	return name != m.Link.Name && m.Presence != nil && (slices.Contains(m.Suspects, name) || !slices.Contains(m.Hears, name))
}

// Leader is the server that claims a shard in the latest term. The zero Leader means none.
type Leader struct {
	Link Link
	Term uint64
}

// View is the site as one process saw it at one moment. It never changes.
type View struct {
	// Heard holds the processes that are not silent, this one included.
	Heard map[string]Member
	// SilentSince says when this process last heard each server that it no longer does, by its wall clock.
	SilentSince map[string]time.Time
	// Strangers are heard too, but their data is from another site of the same name, or from another history of this one.
	Strangers []Member
	// Leaders is indexed by shard, and ends with the control group's.
	Leaders []Leader
	// Forcings is indexed likewise. It has the most forced recoveries that any replica reports.
	Forcings []uint64
	// Format is the newest that the site is known to accept. What is newer must wait until its upgrade is finished.
	Format uint32
	// Routes is the same knowledge for clients.
	Routes *tesselv1.Routes
	// suspicions counts the servers that suspect each host.
	suspicions map[string]int
	lost       []loss
	recovered  recovered

	mixedKinds func() map[string]bool
	keyRules   func() *pb.KeyRules
}

// Link returns the link to a process, which is zero if it is silent.
func (v *View) Link(name string) Link { return v.Heard[name].Link }

// Shards is how many shards the site has.
func (v *View) Shards() int { return len(v.Leaders) - 1 }

// Report returns what a group's leader says of it, or nil if it has no leader.
func (v *View) Report(group uint32) *pb.GroupReport {
	leader, led := v.Heard[v.Leaders[group].Link.Name]
	if !led {
		return nil
	}
	return cmp.Or(leader.Groups[group], new(pb.GroupReport))
}

// Hears reports whether that very lifetime of a host is heard.
func (v *View) Hears(host *tesselv1.Host) bool {
	member, heard := v.Heard[host.GetName()]
	return heard && member.Link.boot == host.GetBoot()
}

// Suspect reports whether two servers suspect a host, which is enough to fence it.
func (v *View) Suspect(host string) bool { return v.suspicions[host] >= 2 }

// Takes reports whether a host would take a subject of a kind now.
func (v *View) Takes(host, kind string) bool {
	return v.Heard[host].Runs(kind) && !v.Heard[host].Draining && !v.callsElsewhere(v.Heard[host], kind)
}

// Choose picks a host for a subject, other than except, or returns "". It ranks
// the hosts by a hash, so that all who choose agree. A draining or suspect host is the last resort, and a far one the last but one.
func (v *View) Choose(id, kind, except string) (host string) {
	var best uint64
	for name, member := range v.Heard {
		if name == except || member.Guest || !member.Runs(kind) {
			continue
		}
		rank := xxhash.Sum64String(name+"\x00"+id) >> 2
		if !member.Far {
			rank |= 1 << 62
		}
		if !member.Draining && !v.Suspect(name) {
			rank |= 1 << 63
		}
		if host == "" || rank > best {
			host, best = name, rank
		}
	}
	return host
}

// outranksLeader prefers a history that an operator has chosen to one that was given up, whatever their terms.
func (v *View) outranksLeader(claimant Member, group uint32, term uint64) bool {
	return cmp.Or(cmp.Compare(claimant.Groups[group].GetForcings(), v.Report(group).GetForcings()), cmp.Compare(term, v.Leaders[group].Term)) > 0
}

func (v *View) lastAbandonment() (unixMS int64) {
	for _, member := range v.Heard {
		unixMS = max(unixMS, member.GetAbandonments().Last())
	}
	return unixMS
}

func newView(site, self string, shards int, heard map[string]Member) *View {
	view := &View{Heard: heard, Leaders: make([]Leader, shards+1), Routes: &tesselv1.Routes{Site: site}}
	view.mixedKinds = sync.OnceValue(view.findMixedKinds)
	view.keyRules = sync.OnceValue(view.joinKeyRules)
	view.suspicions, view.Forcings = map[string]int{}, make([]uint64, shards+1)
	view.Format = version.Oldest
	fromAfar := map[string]bool{}
	for _, member := range heard {
		if member.Class == tesselv1.HostClass_SERVER {
			view.Format = max(view.Format, member.ActiveFormat)
		}
		for group, report := range member.Groups {
			if int(group) <= shards {
				view.Forcings[group] = max(view.Forcings[group], report.GetForcings())
			}
		}
		for _, name := range member.Suspects {
			// Far servers share one link, and a stall of that makes them all suspect everyone.
			if !member.Far || !fromAfar[name] {
				view.suspicions[name]++
			}
			fromAfar[name] = fromAfar[name] || member.Far
		}
		for shard, term := range member.Leads {
			if int(shard) <= shards && view.outranksLeader(member, shard, term) {
				view.Leaders[shard] = Leader{member.Link, term}
			}
		}
		if member.ApiAddress != "" {
			view.Routes.Servers = append(view.Routes.Servers, member.ApiAddress)
		}
	}
	slices.Sort(view.Routes.Servers)
	index := func(name string) int32 {
		return int32(slices.Index(view.Routes.Servers, heard[name].GetApiAddress()))
	}
	view.Routes.Self = index(self)
	for _, name := range heard[self].Suspects {
		if i := index(name); i >= 0 {
			view.Routes.Suspects = append(view.Routes.Suspects, i)
		}
	}
	for _, leader := range view.Leaders[:shards] {
		view.Routes.Leaders = append(view.Routes.Leaders, index(leader.Link.Name))
	}
	return view
}
