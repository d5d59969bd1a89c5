package cloneguard

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/cluster/transport"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/storage/datadir"
)

const (
	// askTime is how long a new lifetime listens for word of an earlier one, once it hears some other servers but not all.
	askTime = 100 * time.Millisecond
	// File holds the ledger in a data folder. It is of one site.
	File = "lifetimes"
)

// ErrReplaced says that this lifetime must end. A new one may follow.
var ErrReplaced = errors.New("another process has been heard under this server's name; if it is a copy that still runs, stop one of the two")

// Guard says whose Raft traffic a server may believe. It believes nobody until it runs.
type Guard struct {
	Mesh   *transport.Mesh
	Roster *membership.Roster
	Clock  env.Clock
	Folder *datadir.Folder
	// Map returns nil until the site is known.
	Map func() *pb.SiteMap
	// Saving is told when a save of the ledger begins and ends. No new lifetime is believed meanwhile. It may be nil.
	Saving func(bool)

	// unreplaced is trusted, with the lifetimes that only wait for the ledger to be saved.
	trusted, unreplaced, met atomic.Pointer[map[string]uint64]
}

// Met reports whether any lifetime of a server has been heard since this one started. What it knew is then in the ledger.
func (g *Guard) Met(name string) bool {
	met := g.met.Load()
	return met != nil && (*met)[name] != 0
}

// Trusts reports whether the process that is linked under a name may be believed.
func (g *Guard) Trusts(name string) bool { return g.linkedIsIn(g.trusted.Load(), name) }

// WillTrust is Trusts, but does not wait for the disk. A restart may forget what it says.
func (g *Guard) WillTrust(name string) bool { return g.linkedIsIn(g.unreplaced.Load(), name) }

func (g *Guard) linkedIsIn(boots *map[string]uint64, name string) bool {
	peer, _ := g.Mesh.Peer(name)
	return boots != nil && peer.Boot != 0 && (*boots)[name] == peer.Boot
}

// Run follows the site until ctx ends. It returns ErrReplaced, or the disk's error.
func (g *Guard) Run(ctx context.Context) error {
	defer g.believeOnly(nil)
	l, err := g.load()
	if err != nil {
		return err
	}
	var asked <-chan time.Time
	for listened := false; ; {
		view, changed := g.Roster.Watch()
		self, heard := view.Heard[g.Roster.Name()], g.otherServers(view)
		if l.review(heard, g.Clock.Uptime()); l.isReplaced(self.Link.Boot()) {
			return ErrReplaced
		}
		// A lifetime is introduced only once. What it said later would not prove that it is the later one.
		introduces := !self.Introduced && (listened || g.hearsAll(heard))
		var earlier []uint64
		if introduces {
			earlier = l.introduce(g.Roster.Name(), self.Link.Boot(), heard)
		} else if asked == nil && len(heard) > 0 {
			asked = time.After(askTime)
		}
		if err := g.commit(l, changed); err != nil {
			return err
		}
		boots, news, unmet := l.known(), l.news(heard), l.unmet()
		if introduces || !slices.Equal(unmet, self.Unmet) || !maps.Equal(boots, self.Boots) || !slices.Equal(news, self.ReplacedBoots) {
			g.Roster.Announce(func(p *pb.Presence) {
				if p.Boots, p.ReplacedBoots, p.Unmet = boots, news, unmet; introduces {
					p.Introduced, p.EarlierBoots = true, earlier
				}
			})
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
			listened = true
		}
	}
}

// load counts a damaged ledger as an empty disk's.
func (g *Guard) load() (*ledger, error) {
	stored := new(pb.Lifetimes)
	if err := g.Folder.Load(File, stored); err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, datadir.ErrDamaged) {
		return nil, err
	}
	return newLedger(stored, g.Clock.Uptime()), nil
}

// commit ends a belief at once, but begins one only when a restart could no longer undo what follows from it.
// It follows the site meanwhile, since a full disk may hold the save up for good.
func (g *Guard) commit(l *ledger, changed <-chan struct{}) error {
	if l.unsaved && g.Saving != nil {
		g.Saving(true)
		defer g.Saving(false)
	}
	var saved chan error
	for replaced := false; ; {
		if !replaced {
			g.believeOnly(l.trusted())
		}
		switch {
		case saved != nil:
		case replaced:
			return ErrReplaced
		case l.unsaved:
			done, stored := make(chan error, 1), l.stored().CloneVT()
			saved, l.unsaved = done, false
			go func() { done <- g.Folder.SaveWithoutRoom(File, stored) }()
		default:
			g.trusted.Store(new(l.trusted()))
			g.met.Store(new(maps.Clone(l.met)))
			return nil
		}
		select {
		case err := <-saved:
			if saved = nil; err != nil {
				return err
			}
		case <-changed:
			var view *membership.View
			view, changed = g.Roster.Watch()
			l.review(g.otherServers(view), g.Clock.Uptime())
			if replaced = replaced || l.isReplaced(view.Link(g.Roster.Name()).Boot()); replaced {
				g.believeOnly(nil)
			}
		}
	}
}

// believeOnly ends the belief in every other lifetime.
func (g *Guard) believeOnly(boots map[string]uint64) {
	if before := g.trusted.Load(); before != nil {
		still := maps.Clone(*before)
		maps.DeleteFunc(still, func(name string, boot uint64) bool { return boots[name] != boot })
		g.trusted.Store(&still)
	}
	g.unreplaced.Store(&boots)
}

// hearsAll reports whether nobody is left who could know of an earlier lifetime.
func (g *Guard) hearsAll(heard map[string]server) bool {
	servers := g.Map().GetServers()
	return len(servers) > 0 && !slices.ContainsFunc(servers, func(s *pb.Server) bool {
		return s.State != tesselv1.ServerState_REMOVED && s.Name != g.Roster.Name() && heard[s.Name].boot == 0
	})
}

// otherServers has only those that are known to be of this server's site. One with no map hears a restored
// site and the earlier one alike, and their servers of one name are no copies of each other.
func (g *Guard) otherServers(view *membership.View) map[string]server {
	heard, site := map[string]server{}, view.Heard[g.Roster.Name()].SiteId
	for name, m := range view.Heard {
		if name != g.Roster.Name() && m.Class == tesselv1.HostClass_SERVER && site != 0 && m.SiteId == site {
			heard[name] = server{m.Link.Boot(), m.Introduced, slices.Concat(m.StoppedBoots, m.EarlierBoots), m.Boots, m.ReplacedBoots}
		}
	}
	return heard
}
