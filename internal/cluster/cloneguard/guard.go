package cloneguard

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/cluster/transport"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

// askTime is how long a new lifetime listens for word of an earlier one, once it hears another server.
const askTime = 100 * time.Millisecond

// ErrReplaced says that this lifetime must end. A new one may follow.
var ErrReplaced = errors.New("another process has been heard under this server's name; if it is a copy that still runs, stop one of the two")

// Guard says whose Raft traffic a server may believe. It believes nobody until it runs.
type Guard struct {
	Mesh   *transport.Mesh
	Roster *membership.Roster
	Clock  env.Clock

	trusted    atomic.Pointer[map[string]uint64]
	introduced bool
}

// Trusts reports whether the process that is linked under a name may be believed.
func (g *Guard) Trusts(name string) bool {
	peer, _ := g.Mesh.Peer(name)
	trusted := g.trusted.Load()
	return trusted != nil && peer.Boot != 0 && (*trusted)[name] == peer.Boot
}

// Run follows the site until ctx ends, or returns ErrReplaced.
func (g *Guard) Run(ctx context.Context) error {
	var asked <-chan time.Time
	for l := newLedger(); ; {
		view, changed := g.Roster.Watch()
		self, heard := view.Heard[g.Roster.Name()], g.otherServers(view)
		if l.review(heard, g.Clock.Uptime()); l.isReplaced(self.Link.Boot()) {
			g.trusted.Store(nil)
			return ErrReplaced
		}
		if boots, news := l.known(), l.news(heard); !maps.Equal(boots, self.Boots) || !slices.Equal(news, self.ReplacedBoots) {
			g.Roster.Announce(func(p *pb.Presence) { p.Boots, p.ReplacedBoots = boots, news })
		}
		g.trusted.Store(new(l.trusted()))
		if earlier := lifetimesOf(g.Roster.Name(), heard); len(earlier) > 0 {
			g.introduce(earlier)
		} else if asked == nil && len(heard) > 0 {
			asked = time.After(askTime)
		}
		var recheck <-chan time.Time
		if len(l.disputes) > 0 {
			recheck = time.After(disputeTime / 4)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-changed:
		case <-recheck:
		case <-asked:
			g.introduce(nil)
		}
	}
}

func (g *Guard) otherServers(view *membership.View) map[string]server {
	heard := map[string]server{}
	for name, m := range view.Heard {
		if name != g.Roster.Name() && m.Class == tesselv1.HostClass_SERVER {
			heard[name] = server{m.Link.Boot(), m.Introduced, slices.Concat(m.StoppedBoots, m.EarlierBoots), m.Boots, m.ReplacedBoots}
		}
	}
	return heard
}

// introduce has an effect only once. What it said later would not prove that this lifetime is the later one.
func (g *Guard) introduce(earlier []uint64) {
	if !g.introduced {
		g.introduced = true
		g.Roster.Announce(func(p *pb.Presence) { p.Introduced, p.EarlierBoots = true, earlier })
	}
}

// lifetimesOf lists those of a server that others know.
func lifetimesOf(name string, heard map[string]server) (boots []uint64) {
	for _, s := range heard {
		if boot := s.knows[name]; boot != 0 && !slices.Contains(boots, boot) {
			boots = append(boots, boot)
		}
	}
	return boots
}
