package roster

import (
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/pb"
)

// Link is one unbroken connection to a process. When the link to a name
// changes, whatever was sent on the old one may be lost. The zero Link leads nowhere.
type Link struct {
	Name       string
	boot       uint64
	generation uint64
}

// Member is a process that is heard.
type Member struct {
	Link Link
	*pb.Presence
}

// Runs reports whether the member has the code for a kind.
func (m Member) Runs(kind string) bool { return slices.Contains(m.GetKinds(), kind) }

// Leader is the server that claims a shard in the latest term. The zero Leader means none.
type Leader struct {
	Link Link
	Term uint64
}

// View is the site as one process saw it at one moment. It never changes.
type View struct {
	// Heard holds the processes that are not silent, this one included.
	Heard map[string]Member
	// Leaders is indexed by shard.
	Leaders []Leader
	// Routes is the same knowledge for clients.
	Routes *tesselv1.Routes
}

// Link returns the link to a process, which is zero if it is silent.
func (v *View) Link(name string) Link { return v.Heard[name].Link }

// Hears reports whether that very lifetime of a host is heard.
func (v *View) Hears(host *tesselv1.Host) bool {
	member, heard := v.Heard[host.GetName()]
	return heard && member.Link.boot == host.GetBoot()
}

func newView(site, self string, shards int, heard map[string]Member) *View {
	view := &View{Heard: heard, Leaders: make([]Leader, shards), Routes: &tesselv1.Routes{Site: site}}
	for _, member := range heard {
		for shard, term := range member.Leads {
			if int(shard) < shards && term > view.Leaders[shard].Term {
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
	for _, leader := range view.Leaders {
		view.Routes.Leaders = append(view.Routes.Leaders, index(leader.Link.Name))
	}
	return view
}
