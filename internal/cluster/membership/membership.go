// Package membership knows who is in a site right now: which processes are heard,
// what each can run and which shards each leads. Its knowledge is hearsay, so
// it decides where things are sent and never what is saved.
package membership

import (
	"bytes"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/transport"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/platform/threads"
)

// Config describes this process.
type Config struct {
	Cluster, Site, Name string
	Boot                uint64
	Shards              int
	Presence            *pb.Presence
	Clock               env.Clock
	// Mesh must not have started.
	Mesh *transport.Mesh
}

// Roster keeps the current View, and tells the site about this process.
type Roster struct {
	cfg     Config
	view    atomic.Pointer[View]
	changes syncx.Signal
	calls   rollCalls
	leads   newLeads

	mu  sync.Mutex
	own *pb.Presence
}

// New returns a roster that follows the mesh from now on.
func New(cfg Config) *Roster {
	r := &Roster{cfg: cfg, own: cfg.Presence}
	r.own.StartedUnixMs = cfg.Clock.Now().UnixMilli()
	r.view.Store(new(View))
	r.answerRollCalls()
	cfg.Mesh.Watch(func(string) { r.Announce(func(*pb.Presence) {}) })
	r.Announce(func(*pb.Presence) {})
	return r
}

// Name is this process's.
func (r *Roster) Name() string { return r.cfg.Name }

// Silent tells a process that has fallen silent from one that this process,
// having only just started, has not had the time to hear.
func (r *Roster) Silent(name string) bool { return r.cfg.Mesh.Silent(name) }

// Died reports whether that lifetime of a host has ended. A server that is only silent may be frozen or
// cut off. Nobody dials any other host, so silence is all that its end would show.
func (r *Roster) Died(host *tesselv1.Host) bool {
	if member, heard := r.View().Heard[host.GetName()]; heard {
		return member.Link.boot != host.GetBoot()
	}
	peer, known := r.cfg.Mesh.Peer(host.GetName())
	return !known || peer.Refuses || host.GetClass() != tesselv1.HostClass_SERVER
}

// View returns the current view.
func (r *Roster) View() *View { return r.view.Load() }

// Format is that of the current view.
func (r *Roster) Format() uint32 { return r.View().Format }

// Watch returns the current view, and a channel that closes when there is a newer one.
func (r *Roster) Watch() (*View, <-chan struct{}) {
	changed := r.changes.Next()
	return r.View(), changed
}

// Announce changes what this process says of itself. It does not block.
func (r *Roster) Announce(change func(*pb.Presence)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.announce(change)
}

func (r *Roster) announce(change func(*pb.Presence)) {
	own := r.own.CloneVT()
	change(own)

	old := r.View()
	heard, strangers, suspects := r.listen(old, own)
	own.Suspects = suspects
	own.Hears = own.Hears[:0]
	for name := range heard {
		own.Hears = append(own.Hears, name)
	}
	slices.Sort(own.Hears)
	heard[r.cfg.Name] = Member{Link: Link{Name: r.cfg.Name, boot: r.cfg.Boot}, Presence: own}

	view := newView(r.cfg.Site, r.cfg.Name, r.cfg.Shards, heard)
	view.shunAbandoned(old, own.SiteId)
	view.SilentSince = silentSince(old, heard, r.cfg.Clock.Now())
	view.lost = losses(old, heard, r.cfg.Clock.Uptime())
	if view.Format = max(view.Format, own.ActiveFormat); own.SiteId != 0 && old.Heard[r.cfg.Name].GetSiteId() != 0 {
		view.Format = max(view.Format, old.Format)
	}
	view.Strangers, view.Routes.Cluster = strangers, r.cfg.Cluster
	if own.SiteId != 0 {
		view.Routes.SiteId, view.Routes.Era, view.Routes.AbandonedUnixMs = own.SiteId, own.Era+1, view.recovered.unixMS
	}
	if proto.Equal(view.Routes, old.Routes) {
		view.Routes = old.Routes
	}
	r.view.Store(view)
	if old.Heard == nil || !proto.Equal(own, r.own) {
		r.cfg.Mesh.SetStatus(pb.Encode(own))
	}
	r.own = own
	r.changes.Fire()
}

// Lead announces that this process leads a group in a term, or with term 0 that it does not.
func (r *Roster) Lead(group uint32, term uint64) {
	threads.Hurry() // The group's subjects are about to move.
	// A failover brings many at once, and each view wakes dozens of goroutines on every server. So one caller announces for all that wait.
	r.leads.add(group, term)
	r.mu.Lock()
	defer r.mu.Unlock()
	if terms := r.leads.take(); terms != nil {
		r.announce(func(p *pb.Presence) {
			if p.Leads == nil {
				p.Leads = map[uint32]uint64{}
			}
			maps.Copy(p.Leads, terms)
			maps.DeleteFunc(p.Leads, func(_ uint32, term uint64) bool { return term == 0 })
		})
	}
}

// newLeads has the terms that are yet to be announced, by group.
type newLeads struct {
	mu    sync.Mutex
	terms map[uint32]uint64
}

func (l *newLeads) add(group uint32, term uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.terms == nil {
		l.terms = map[uint32]uint64{}
	}
	l.terms[group] = term
}

func (l *newLeads) take() (terms map[uint32]uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	terms, l.terms = l.terms, nil
	return terms
}

func (r *Roster) listen(old *View, own *pb.Presence) (heard map[string]Member, strangers []Member, suspects []string) {
	heard = map[string]Member{}
	for _, peer := range r.cfg.Mesh.Peers() {
		if peer.Silent || peer.Boot == 0 {
			continue
		}
		member := old.Heard[peer.Name]
		if link := (Link{peer.Name, peer.Boot, peer.Generation}); link != member.Link {
			member = Member{Link: link, Since: r.cfg.Clock.Uptime()}
		}
		if member.Presence == nil || !bytes.Equal(member.encoded, peer.Status) {
			member.Presence, member.encoded = new(pb.Presence), peer.Status
			if member.UnmarshalVT(peer.Status) != nil || peer.Rank != transport.Server && posesAsServer(member.Presence) {
				continue
			}
		}
		member.disarmBefore(own.LogFormat)
		if own.SiteId != 0 && member.SiteId != 0 && (member.SiteId != own.SiteId || own.Lineage.Forks(member.Lineage) || own.Abandonments.Forks(member.Abandonments)) {
			strangers = append(strangers, member)
		} else {
			heard[peer.Name] = member
			for _, name := range member.Suspects {
				r.cfg.Mesh.Second(name)
			}
		}
		if peer.Suspect {
			suspects = append(suspects, peer.Name)
		}
	}
	return heard, strangers, suspects
}

// silentSince leaves out workers, whose names come and go without limit.
func silentSince(old *View, heard map[string]Member, now time.Time) map[string]time.Time {
	since := map[string]time.Time{}
	maps.Copy(since, old.SilentSince)
	for name, member := range old.Heard {
		if _, still := heard[name]; !still && member.Class == tesselv1.HostClass_SERVER {
			since[name] = now
		}
	}
	maps.DeleteFunc(since, func(name string, _ time.Time) bool { return heard[name].Presence != nil })
	return since
}

// posesAsServer reports whether a presence would get a process replicas, or its shards' traffic.
func posesAsServer(p *pb.Presence) bool {
	return p.Class != tesselv1.HostClass_WORKER || len(p.Suspects)+len(p.Leads)+len(p.Groups)+len(p.StoppedBoots) > 0 || p.ApiAddress+p.PeerAddress != ""
}
