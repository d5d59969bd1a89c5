package twins

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/env"
	"github.com/tessel-freight/tessel/internal/mesh"
	"github.com/tessel-freight/tessel/internal/pb"
	"github.com/tessel-freight/tessel/internal/roster"
)

// youth is how long a lifetime counts as having only just begun. It outlasts the silence of the one before.
const youth = time.Second

// ErrReplaced says that this lifetime must end. A new one may follow.
var ErrReplaced = errors.New("another process has been heard under this server's name; if it is a copy that still runs, stop one of the two")

// Guard says whose Raft traffic a server may believe. It believes nobody until it runs.
type Guard struct {
	Mesh   *mesh.Mesh
	Roster *roster.Roster
	Clock  env.Clock

	trusted atomic.Pointer[map[string]uint64]
}

// Trusts reports whether the process that is linked under a name may be believed.
func (g *Guard) Trusts(name string) bool {
	peer, _ := g.Mesh.Peer(name)
	trusted := g.trusted.Load()
	return trusted != nil && peer.Boot != 0 && (*trusted)[name] == peer.Boot
}

// Run follows the site until ctx ends, or returns ErrReplaced.
func (g *Guard) Run(ctx context.Context) error {
	seasoned := time.After(youth)
	for l := newLedger(); ; {
		view, changed := g.Roster.Watch()
		self, heard, boots := view.Heard[g.Roster.Name()], map[string]server{}, map[string]uint64{}
		for name, member := range view.Heard {
			if name != g.Roster.Name() && member.Class == tesselv1.HostClass_SERVER {
				heard[name], boots[name] = server{member.Link.Boot(), member.Seasoned, member.StoppedBoots, member.Boots, member.ReplacedBoots}, member.Link.Boot()
			}
		}
		if l.review(heard, g.Clock.Uptime()); l.isReplaced(self.Link.Boot()) {
			g.trusted.Store(nil)
			return ErrReplaced
		}
		if news := l.news(heard); !maps.Equal(boots, self.Boots) || !slices.Equal(news, self.ReplacedBoots) {
			g.Roster.Announce(func(p *pb.Presence) { p.Boots, p.ReplacedBoots = boots, news })
		}
		g.trusted.Store(new(l.trusted()))
		var recheck <-chan time.Time
		if len(l.disputes) > 0 {
			recheck = time.After(disputeTime / 4)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-changed:
		case <-recheck:
		case <-seasoned:
			g.Roster.Announce(func(p *pb.Presence) { p.Seasoned = true })
		}
	}
}
