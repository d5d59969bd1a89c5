// Package relay is a server's end of its tractors' links. It passes their calls
// on to the shards, shares out credit for their backlogs, and reports them to the fleet.
package relay

import (
	"context"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/reply"
	"github.com/tessel-freight/tessel/internal/edge/liveness"
	"github.com/tessel-freight/tessel/internal/edge/uplink"
	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const (
	// unusedAfter is how long a link counts as in use without a word of how its tractor stands.
	unusedAfter = 2*uplink.Heartbeat + uplink.Heartbeat/2
	deadAfter   = 3 * uplink.SpareHeartbeat
	// strandedAfter outlasts an election. After it, a tractor is better off with another server.
	strandedAfter = 1500 * time.Millisecond
	// reportPause spaces the reports that new links cause.
	reportPause = 20 * time.Millisecond
)

// Site is the way to the shards and subjects; see packages route and dispatch.
type Site interface {
	Submit(shard uint32, c *pb.Command, done func(*pb.Result))
	Command(ctx context.Context, shard uint32, c *pb.Command) (*pb.Result, error)
	Query(ctx context.Context, shard uint32, q *pb.Query) (*pb.Answer, error)
	Send(requests []*tesselv1.SendRequest, replyTo reply.Receiver)
}

// Config is a relay's surroundings.
type Config struct {
	Site   Site
	Fleet  *liveness.Fleet
	Roster *membership.Roster
	Clock  env.Clock
	// StrayReport hears of each outside report that a tractor has brought, and that settles nothing.
	StrayReport func(subject string, report *tesselv1.Report)
	// Keys has the revocations that tractors are given. It is nil without TLS.
	Keys *pki.Keys
}

// Relay serves tractors' links.
type Relay struct {
	Config
	tasks  *syncx.Group
	budget *budget
	quotas quotas
	// attached rings when a link comes into use, and opened when one is made.
	attached, opened syncx.Bell

	mu        sync.Mutex
	links     map[*link]struct{}
	bySubject map[string]map[*link]struct{}
}

// New starts a relay. The fleet's mesh must not have started.
func New(cfg Config) *Relay {
	r := &Relay{
		Config: cfg, tasks: syncx.NewGroup(), budget: newBudget(), attached: syncx.NewBell(), opened: syncx.NewBell(),
		quotas: quotas{room: maxFleetBytes, bySubject: map[string]*quota{}}, links: map[*link]struct{}{}, bySubject: map[string]map[*link]struct{}{},
	}
	cfg.Fleet.OnWake(r.wake)
	cfg.Fleet.OnInquiry(r.inquire)
	r.tasks.Go(r.report)
	r.tasks.Go(r.beat)
	r.tasks.Go(r.warn)
	r.tasks.Go(r.announceFinish)
	r.tasks.Go(r.announceKeyRules)
	r.tasks.Go(r.keepRefusedLeases)
	return r
}

// Close stops the relay. Its links end with their gateway.
func (r *Relay) Close() { r.tasks.Stop() }

// Serve serves one link until it breaks or falls silent, and returns why.
func (r *Relay) Serve(ctx context.Context, wire *uplink.Wire) error {
	ctx, cancel := context.WithCancelCause(ctx)
	l := &link{Relay: r, ctx: ctx, end: cancel, wire: wire, heardAt: r.Clock.Uptime()}
	l.account.tell = func(more int) { l.send(&pb.Down{Credit: uint32(more)}) }
	r.mu.Lock()
	r.links[l] = struct{}{}
	r.mu.Unlock()
	r.opened.Ring()
	defer r.remove(l)
	defer l.leave()
	if id, proved := pki.Caller(ctx); proved {
		l.join(id.Subject)
	}
	defer context.AfterFunc(ctx, wire.Interrupt)()
	cancel(l.receive())
	return context.Cause(ctx)
}

func (r *Relay) remove(l *link) {
	r.mu.Lock()
	delete(r.links, l)
	if links := r.bySubject[l.subject]; links != nil {
		if delete(links, l); len(links) == 0 {
			delete(r.bySubject, l.subject)
		}
	}
	r.mu.Unlock()
	r.budget.leave(&l.account)
}

// index files a link under its subject, unless it has ended.
func (r *Relay) index(l *link, subject string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, open := r.links[l]; !open {
		return
	}
	if r.bySubject[subject] == nil {
		r.bySubject[subject] = map[*link]struct{}{}
	}
	l.subject, r.bySubject[subject][l] = subject, struct{}{}
}

func (r *Relay) wake(subject string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for l := range r.bySubject[subject] {
		l.send(&pb.Down{Wake: true})
	}
}

func (r *Relay) allLinks(links []*link) []*link {
	r.mu.Lock()
	defer r.mu.Unlock()
	clear(links)
	links = links[:0]
	for l := range r.links {
		links = append(links, l)
	}
	return links
}

func (r *Relay) report(ctx context.Context) {
	var attachedAt time.Time
	for ctx.Err() == nil {
		report, now := new(pb.TractorLinks), r.Clock.Uptime()
		var fresh []*link
		codeRoom, joinedAt := reportCodeBytes, lastJoin(r.Roster.View())
		for _, l := range r.allLinks(nil) {
			standing := l.standing(now)
			if standing == nil {
				continue
			}
			standing.Code = l.code.due(now, joinedAt, &codeRoom)
			if report.Links = append(report.Links, standing); l.reported != standing.Attachment {
				l.reported, fresh = standing.Attachment, append(fresh, l)
			}
		}
		r.Fleet.Report(report)
		// Until now, a leader would have sent their wakes elsewhere.
		for _, l := range fresh {
			l.send(&pb.Down{Wake: true})
		}
		select {
		case <-ctx.Done():
		case <-r.attached:
			syncx.Sleep(ctx, reportPause-time.Since(attachedAt))
			attachedAt = time.Now()
		case <-time.After(liveness.ReportEvery):
		}
	}
}

// beat shows tractors that wait for an answer that this server is alive, and ends useless links.
func (r *Relay) beat(ctx context.Context) {
	ledAt := make([]time.Duration, r.Roster.View().Shards())
	var links []*link
	for syncx.Sleep(ctx, uplink.Beat) {
		if links = r.allLinks(links); len(links) == 0 {
			select {
			case <-ctx.Done():
			case <-r.opened:
			}
		}
		view, now := r.Roster.View(), r.Clock.Uptime()
		for shard := range ledAt {
			if view.Leaders[shard].Term != 0 || len(links) == 0 {
				ledAt[shard] = now
			}
		}
		for _, l := range links {
			l.beat(now, ledAt)
		}
		r.budget.review()
	}
}
