// Package roster knows who is in a site right now: which processes are heard,
// what each can run and which shards each leads. Its knowledge is hearsay, so
// it decides where things are sent and never what is saved.
package roster

import (
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/tessel-freight/tessel/internal/mesh"
	"github.com/tessel-freight/tessel/internal/pb"
	"github.com/tessel-freight/tessel/internal/wait"
)

// Config describes this process.
type Config struct {
	Site, Name string
	Boot       uint64
	Shards     int
	Presence   *pb.Presence
	// Mesh must not have started.
	Mesh *mesh.Mesh
}

// Roster keeps the current View, and tells the site about this process.
type Roster struct {
	cfg     Config
	view    atomic.Pointer[View]
	changes wait.Signal

	mu  sync.Mutex
	own *pb.Presence
}

// New returns a roster that follows the mesh from now on.
func New(cfg Config) *Roster {
	r := &Roster{cfg: cfg, own: cfg.Presence}
	cfg.Mesh.Watch(func(string) { r.Announce(func(*pb.Presence) {}) })
	r.Announce(func(*pb.Presence) {})
	return r
}

// Name is this process's.
func (r *Roster) Name() string { return r.cfg.Name }

// Silent tells a process that has fallen silent from one that this process,
// having only just started, has not had the time to hear.
func (r *Roster) Silent(name string) bool { return r.cfg.Mesh.Silent(name) }

// View returns the current view.
func (r *Roster) View() *View { return r.view.Load() }

// Watch returns the current view, and a channel that closes when there is a newer one.
func (r *Roster) Watch() (*View, <-chan struct{}) {
	changed := r.changes.Next()
	return r.View(), changed
}

// Announce changes what this process says of itself. It does not block.
func (r *Roster) Announce(change func(*pb.Presence)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	own := r.own.CloneVT()
	change(own)

	heard := map[string]Member{}
	for _, peer := range r.cfg.Mesh.Peers() {
		presence := new(pb.Presence)
		if !peer.Silent && peer.Boot != 0 && presence.UnmarshalVT(peer.Status) == nil {
			heard[peer.Name] = Member{Link{peer.Name, peer.Boot, peer.Generation}, presence}
		}
	}
	own.Hears = own.Hears[:0]
	for name := range heard {
		own.Hears = append(own.Hears, name)
	}
	slices.Sort(own.Hears)
	heard[r.cfg.Name] = Member{Link{Name: r.cfg.Name, boot: r.cfg.Boot}, own}

	view, old := newView(r.cfg.Site, r.cfg.Name, r.cfg.Shards, heard), r.View()
	if old != nil && proto.Equal(view.Routes, old.Routes) {
		view.Routes = old.Routes
	}
	r.view.Store(view)
	if old == nil || !proto.Equal(own, r.own) {
		r.cfg.Mesh.SetStatus(pb.Encode(own))
	}
	r.own = own
	r.changes.Fire()
}
