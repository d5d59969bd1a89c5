// Package liveness knows which server has each tractor's link, and since when a
// tractor is silent. Every server tells every other, so a new leader knows at
// once. None of it is logged: it decides when to act, never what is saved.
package liveness

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/cluster/transport"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

const (
	// ReportEvery is the longest that a server may go without calling Report.
	ReportEvery = 500 * time.Millisecond
	// silentAfter outlasts a heartbeat, a change of link and a report.
	silentAfter = 2500 * time.Millisecond
	// maxRecords bounds the lifetimes of tractors that a site keeps track of.
	maxRecords = 100_000
)

// Fleet is one server's knowledge of its site's tractors. It is safe for concurrent use.
type Fleet struct {
	mesh   *transport.Mesh
	roster *membership.Roster
	clock  env.Clock
	wake   func(subject string)
	// inquire is nil unless tractors can link to this process.
	inquire func(_ *pb.Inquiry, done func(has bool))

	mu                sync.RWMutex
	byName, bySubject map[string][]*record
	records           int
	startedAt         time.Duration
	outage            outage
}

// record is one lifetime of one tractor.
type record struct {
	*pb.TractorLink
	// code comes only with some reports.
	code    *tesselv1.Code
	server  string
	heardAt time.Duration
	// lapsed says that it has been silent for a whole lease, outages aside.
	lapsed bool
}

// New returns the fleet of a mesh that has not started.
func New(m *transport.Mesh, r *membership.Roster, clock env.Clock) *Fleet {
	f := &Fleet{
		mesh: m, roster: r, clock: clock, wake: func(string) {}, startedAt: clock.Uptime(),
		byName: map[string][]*record{}, bySubject: map[string][]*record{},
	}
	f.outage.endedAt = f.startedAt
	m.Handle(membership.TractorLinksChannel, func(from string, frame []byte) {
		if report := new(pb.TractorLinks); report.UnmarshalVT(frame) == nil {
			f.hear(from, report)
		}
	})
	m.Handle(membership.TractorWakeChannel, func(_ string, subject []byte) { f.wake(string(subject)) })
	return f
}

// OnWake says how to wake a tractor that is linked to this server. Call it before the mesh starts.
func (f *Fleet) OnWake(wake func(subject string)) { f.wake = wake }

// Report tells the site about this server's links.
func (f *Fleet) Report(report *pb.TractorLinks) {
	f.hear(f.roster.Name(), report)
	f.review()
	if len(report.Links) > 0 {
		f.broadcast(report)
	}
}

// Introduce tells a shard's leader of a link that has just come into use, ahead of the next report.
// Frames keep their order, so the leader has heard the tractor before it gets any call that comes by that link.
func (f *Fleet) Introduce(link *pb.TractorLink, shard uint32) {
	report := &pb.TractorLinks{Links: []*pb.TractorLink{link}}
	f.hear(f.roster.Name(), report)
	if leader := f.roster.View().Leaders[shard]; leader.Term != 0 && leader.Link.Name != f.roster.Name() {
		f.mesh.Send(leader.Link.Name, membership.TractorLinksChannel, pb.Encode(report))
	}
}

// ReportSilent tells the site which silent tractors still hold their subjects, which only their shard knows.
func (f *Fleet) ReportSilent(silent []*pb.TractorLink) {
	if report := (&pb.TractorLinks{Silent: silent}); len(silent) > 0 {
		f.hear(f.roster.Name(), report)
		f.broadcast(report)
	}
}

func (f *Fleet) broadcast(report *pb.TractorLinks) {
	frame := pb.Encode(report)
	for name, member := range f.roster.View().Heard {
		if name != f.roster.Name() && member.Class == tesselv1.HostClass_SERVER {
			f.mesh.Send(name, membership.TractorLinksChannel, frame)
		}
	}
}

func (f *Fleet) hear(server string, report *pb.TractorLinks) {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := f.clock.Uptime()
	for _, link := range report.Links {
		r := f.findOrAdd(link.Name, link.Boot)
		if r == nil || link.Attachment < r.Attachment || r.Subject != "" && r.Subject != link.Subject {
			continue
		}
		f.index(r, link.Subject)
		link.Version = version.Of(link.Version)
		*r = record{TractorLink: link, code: cmp.Or(link.Code, r.code), server: server, heardAt: now - time.Duration(link.UnheardMs)*time.Millisecond}
	}
	for _, word := range report.Silent {
		if r := f.findOrAdd(word.Name, word.Boot); r != nil && !r.linked(now) {
			f.index(r, word.Subject)
			// A link is shared with those who asked for it, so it is never changed.
			link := r.CloneVT()
			link.Subject, link.LeaseMs, link.Holds = cmp.Or(r.Subject, word.Subject), word.LeaseMs, word.Holds
			link.Version = cmp.Or(r.Version, word.Version)
			r.TractorLink = link
		}
	}
}

// index files a record under its subject, when that is first known.
func (f *Fleet) index(r *record, subject string) {
	if r.Subject == "" && subject != "" {
		f.bySubject[subject] = append(f.bySubject[subject], r)
	}
}

// lookUp returns nil if there is no record.
func (f *Fleet) lookUp(name string, boot uint64) *record {
	if i := slices.IndexFunc(f.byName[name], func(r *record) bool { return r.Boot == boot }); i >= 0 {
		return f.byName[name][i]
	}
	return nil
}

// findOrAdd needs the write lock, and returns nil if there is no room.
func (f *Fleet) findOrAdd(name string, boot uint64) *record {
	if r := f.lookUp(name, boot); r != nil {
		return r
	}
	if f.records >= maxRecords {
		return nil
	}
	r := &record{TractorLink: &pb.TractorLink{Name: name, Boot: boot}, heardAt: f.startedAt}
	f.byName[name] = append(f.byName[name], r)
	f.records++
	return r
}

func (r *record) linked(now time.Duration) bool { return r.server != "" && now-r.heardAt < silentAfter }

// linked reports whether any of some records is linked, and matches.
func (f *Fleet) linked(records []*record, match func(*record) bool) bool {
	now := f.clock.Uptime()
	return slices.ContainsFunc(records, func(r *record) bool { return r.linked(now) && match(r) })
}

// Linked reports whether a tractor of that name is linked for a subject, and may be given it.
func (f *Fleet) Linked(subject, name string) bool {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.linked(f.bySubject[subject], func(r *record) bool { return r.Name == name && !version.TooOld(r.Version) })
}

// Silent reports whether a lifetime of a tractor is known to be silent. A later
// one that still runs the subject speaks for it, since it will send its steps.
func (f *Fleet) Silent(host *tesselv1.Host) bool {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.clock.Uptime()-f.startedAt >= silentAfter &&
		!f.linked(f.byName[host.Name], func(r *record) bool { return r.Boot == host.Boot || r.Holds })
}

// Hears reports whether that very lifetime of a tractor is linked.
func (f *Fleet) Hears(host *tesselv1.Host) bool {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.linked(f.byName[host.Name], func(r *record) bool { return r.Boot == host.Boot })
}

// Is reports whether a subject's tractor is known to be silent, or heard. A subject that has none counts as silent.
func (f *Fleet) Is(want *tesselv1.TractorPresence) bool {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if f.linked(f.bySubject[want.Subject], func(*record) bool { return true }) {
		return !want.Silent
	}
	return want.Silent && f.clock.Uptime()-f.startedAt >= silentAfter
}

// Links returns the linked tractors whose subjects match.
func (f *Fleet) Links(match func(subject string) bool) (links []*pb.TractorLink) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	now := f.clock.Uptime()
	for subject, records := range f.bySubject {
		for _, r := range records {
			if r.linked(now) && match(subject) {
				links = append(links, r.TractorLink)
			}
		}
	}
	return links
}

// FailingOn returns the actions whose calls fail on a subject's tractor, while that is linked.
func (f *Fleet) FailingOn(name, subject string) []*tesselv1.Breaker {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if records := f.bySubject[subject]; len(records) > 0 {
		if r := latest(records); r.Name == name && r.linked(f.clock.Uptime()) {
			return r.Failing
		}
	}
	return nil
}

// Unheard returns the silent tractors whose subjects match, each as it was last heard.
func (f *Fleet) Unheard(match func(subject string) bool) (links []*pb.TractorLink) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	now := f.clock.Uptime()
	for _, records := range f.byName {
		if r := latest(records); !r.linked(now) && r.Subject != "" && match(r.Subject) {
			links = append(links, r.TractorLink)
		}
	}
	return links
}

// Knows reports whether a lifetime of a tractor has been heard, or reported as silent.
func (f *Fleet) Knows(host *tesselv1.Host) bool {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.lookUp(host.Name, host.Boot) != nil
}

// Wake tells a subject's tractor, if it is linked, to look at its shard.
func (f *Fleet) Wake(subject string) {
	var servers []string
	f.mu.RLock()
	now := f.clock.Uptime()
	for _, r := range f.bySubject[subject] {
		if r.linked(now) {
			servers = append(servers, r.server)
		}
	}
	f.mu.RUnlock()
	for _, server := range servers {
		if server == f.roster.Name() {
			f.wake(subject)
		} else {
			f.mesh.Send(server, membership.TractorWakeChannel, []byte(subject))
		}
	}
}

// Of returns a subject's tractor, or nil. holder may be nil.
func (f *Fleet) Of(subject string, holder *tesselv1.Host) *tesselv1.TractorStatus {
	f.mu.RLock()
	defer f.mu.RUnlock()
	records := f.bySubject[subject]
	if holder.GetClass() == tesselv1.HostClass_TRACTOR {
		records = f.byName[holder.Name]
	}
	if len(records) == 0 {
		return nil
	}
	status := f.status(latest(records))
	status.Subject = subject
	return status
}

// List returns every tractor, by name.
func (f *Fleet) List() []*tesselv1.TractorStatus { return f.list(func(*record) bool { return true }) }

func (f *Fleet) list(match func(*record) bool) (list []*tesselv1.TractorStatus) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	for _, records := range f.byName {
		if r := latest(records); match(r) {
			list = append(list, f.status(r))
		}
	}
	slices.SortFunc(list, func(a, b *tesselv1.TractorStatus) int { return cmp.Compare(a.Name, b.Name) })
	return list
}

// latest prefers the holder among lifetimes that this server has not heard.
func latest(records []*record) *record {
	return slices.MaxFunc(records, func(a, b *record) int {
		if a.heardAt == b.heardAt && b.Holds && !a.Holds {
			return -1
		}
		return cmp.Compare(a.heardAt, b.heardAt)
	})
}

func (f *Fleet) status(r *record) *tesselv1.TractorStatus {
	status := &tesselv1.TractorStatus{
		Name: r.Name, Subject: r.Subject, Server: r.server, Holds: r.Holds, BacklogSteps: r.BacklogSteps, BacklogBytes: r.BacklogBytes,
		Version: r.Version, CannotRead: r.CannotRead, HungHandlers: r.HungHandlers, DiskFull: r.DiskFull,
	}
	if now := f.clock.Uptime(); !r.linked(now) {
		status.Server, status.HungHandlers, status.SilentSince = "", 0, timestamppb.New(f.clock.Now().Add(r.heardAt-now))
		status.SilentSinceStart = r.server == ""
	} else if r.QuietMs > 0 {
		status.ActionsWaitUntil = timestamppb.New(f.clock.Now().Add(r.heardAt - now + time.Duration(r.QuietMs)*time.Millisecond))
	}
	return status
}
