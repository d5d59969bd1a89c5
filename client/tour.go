package client

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// tour takes one call, other than a Send, from server to server.
type tour struct {
	client *Client
	to     destination
	// sited says that the server's own site is the one meant, so no other site's will do.
	sited bool
	// last is why the last attempt failed.
	last *tesselv1.Refusal
	// mayHaveRun is set by an attempt that did not end with a definite answer.
	mayHaveRun bool
	// following says that pages have come. Such a reader has nothing to queue, so it waits for a tractor that is offline.
	following bool
	// decision is set if the attempts have tokens.
	decision *decision
	// newer names a field of the request that a server of the previous version would ignore.
	newer protoreflect.FullName
	// dataBytes is the size of a report, which adds to each attempt's patience.
	dataBytes int
	// A large report waits at queue for its turn.
	queue *outflow
	turn  turn
}

// stay is one attempt. Its context ends when its server breaks or falls silent.
type stay struct {
	conn   *grpc.ClientConn
	inflow *inflow
	ctx    context.Context
	leave  context.CancelFunc
	// crossed is set for a large report, and frees its room on the link.
	crossed func(answered bool, now int)
	// heldTicks is the part of the attempt that its server is known to have waited, and so says nothing of the link.
	heldTicks int
}

func (c *Client) newTour(req any) *tour {
	t := &tour{client: c, newer: newerField(req)}
	if about, ok := req.(interface{ GetSubject() string }); ok {
		t.to = destinationOf(about.GetSubject())
	}
	if report, ok := req.(*tesselv1.ReportCommitmentRequest); ok {
		subject, _, _, _ := commitment.ParseToken(report.Token) // The server says what is wrong with it.
		t.to, t.dataBytes, t.turn = destinationOf(subject), len(report.Data), make(turn, 1)
	}
	if about, ok := req.(interface{ GetSite() string }); ok {
		t.to.site = cmp.Or(t.to.site, about.GetSite())
	}
	return t
}

// run makes attempts until one succeeds, or the call must end.
func (t *tour) run(ctx context.Context, patience time.Duration, attempt func(*stay) error) error {
	for {
		s, err := t.next(ctx)
		if err != nil {
			return err
		}
		err = s.within(t.patience(patience), func() error { return attempt(s) })
		s.leave()
		if s.crossed != nil {
			t.client.mu.Lock()
			s.crossed(err == nil, t.client.ticks-s.heldTicks)
			t.client.unlock()
		}
		if err == nil {
			return nil
		}
		if err := t.failed(ctx, err); err != nil {
			return err
		}
	}
}

// next waits for a usable link.
func (t *tour) next(ctx context.Context) (*stay, error) {
	for {
		s, changed, refused := t.tryNext(ctx)
		if refused != nil {
			return nil, refused
		}
		if s != nil {
			return s, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
		case <-t.client.ctx.Done():
		}
	}
}

func (t *tour) tryNext(ctx context.Context) (*stay, <-chan struct{}, *tesselv1.Refusal) {
	c := t.client
	c.mu.Lock()
	defer c.unlock()
	var waitsAt *outflow
	defer func() {
		if t.queue != nil && t.queue != waitsAt {
			t.queue.leave(t.turn)
		}
		t.queue = waitsAt
	}()
	if c.closed {
		return nil, nil, closedRefusal()
	}
	if t.outOfTime(ctx) {
		return nil, nil, cmp.Or(t.last, c.unreachable())
	}
	if t.to.site == "" { // Every page of a listing that names no site must come from the same one.
		t.to.site, t.sited = c.home, true
	}
	l := c.pick(t.to)
	if l == nil || (t.sited && l.routes.Site != t.to.site) {
		return nil, c.changed, c.denial()
	}
	if t.newer != "" && l.version < version.Current {
		site := l.routes.Site
		if l = c.pickAmong(t.to, func(l *link) bool { return l.upgradedAt(site) }); l == nil {
			if c.mayReachUpgraded(site) {
				return nil, c.changed, nil
			}
			return nil, nil, refusal.AwaitsServer(string(t.newer.Name()), version.Current)
		}
	}
	s := &stay{conn: l.conn, inflow: &l.inflow}
	if t.dataBytes >= pacedReportBytes {
		if s.crossed = l.outflow.admit(t.turn, t.dataBytes, c.ticks); s.crossed == nil {
			waitsAt = &l.outflow
			t.last = cmp.Or(t.last, refusal.New(refusal.Overloaded, "the link had no room for the report in time"))
			return nil, t.turn, nil
		}
	}
	t.to.avoid = l.server
	t.to.attempts++
	s.ctx, s.leave = context.WithCancel(ctx)
	stop := context.AfterFunc(l.lively, s.leave)
	context.AfterFunc(s.ctx, func() { stop() })
	return s, nil, nil
}

func (t *tour) outOfTime(ctx context.Context) bool {
	deadline, bounded := ctx.Deadline()
	return ctx.Err() != nil || bounded && t.last != nil && !time.Now().Before(lastStart(deadline, !t.mayHaveRun))
}

// patience grows with each attempt, so that a call that is slow everywhere gets through.
func (t *tour) patience(first time.Duration) time.Duration {
	if t.dataBytes >= pacedReportBytes {
		first += wayTime
	}
	return syncx.Backoff{First: first, Last: longPatience}.After(t.to.attempts) + limits.RoundTrip(t.dataBytes)
}

// within ends the stay if wait takes too long while no large answer is arriving.
func (s *stay) within(patience time.Duration, wait func() error) error {
	if whole := apiwire.PatienceOf(s.ctx); whole != nil {
		whole.Watch(s.inflow.watch())
	}
	defer s.inflow.afterLull(patience, s.leave)()
	return wait()
}

// failed takes an attempt's error. It returns nil, after a back-off, if the call should go on.
func (t *tour) failed(ctx context.Context, err error) error {
	refused, answered := apiwire.FromStatus(err)
	t.mayHaveRun = t.mayHaveRun || leavesDoubt(refused, answered)
	if t.decision != nil {
		t.mayHaveRun = t.decision.begin.Previous != 0
	}
	if !answered && refused.Retryable() {
		if t.last != nil && !t.following && t.outOfTime(ctx) {
			return t.last // An attempt that the caller cut short says less than the one before.
		}
		refused = refusal.New(refusal.Unavailable, "%s did not answer: %s", t.to.avoid.address, refused.Reason)
	}
	t.client.mu.Lock()
	t.last = t.client.rephrase(refused, t.to.avoid, t.to.site)
	t.client.unlock()
	goesOn := worthRetrying(t.last) || t.following && refusal.Is(t.last, refusal.Offline)
	if !goesOn || !syncx.Sleep(ctx, backOff(t.to.attempts, t.last)) {
		return t.last
	}
	return nil
}
