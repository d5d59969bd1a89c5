package edge

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/gateway"
	"github.com/tessel-freight/tessel/internal/api/lane"
	"github.com/tessel-freight/tessel/internal/api/settle"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/edge/uplink"
	"github.com/tessel-freight/tessel/internal/host/decide"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/shard"
)

const (
	// A request that finds the subject leaving or arriving is routed again, this often and this far apart.
	maxReroutes  = 20
	reroutePause = 10 * time.Millisecond
	// timeWait covers a new link, and the heartbeat that brings the time.
	timeWait = 5 * time.Second
	// maxForwards bounds the requests that wait for the site, or to be routed again.
	maxForwards = 4096
	// forwardTime leaves time for the largest reply on the slowest link.
	forwardTime = (10 + limits.RequestBytes/limits.SlowestLink) * time.Second
)

var errShuttingDown = refusal.New(refusal.Unavailable, "this tractor is shutting down")

// Send runs a request and returns its first answer. If that is a refusal, it is also the error.
// A request without an id is given one, which an answer that is not final names. req is copied, and may be reused at once.
func (t *Tractor) Send(ctx context.Context, req *tesselv1.SendRequest) (*tesselv1.Receipt, error) {
	r, tell := t.newOwnTrip(req)
	req = r.req
	answers := make(chan *tesselv1.Receipt, 1)
	r.first = func(receipt *tesselv1.Receipt) { answers <- receipt }
	if req.GetAwaitSettlementMs() > 0 {
		var refused *tesselv1.Refusal
		deadline, _ := ctx.Deadline()
		req.AwaitSettlementMs = settle.Within(req, deadline)
		if r.first, refused = t.awaiting.Hold(context.Background(), backend{t}, 1, req, r.first); refused != nil {
			return withError(refusal.Receipt(refused))
		}
	}
	t.check(r)
	select {
	case receipt := <-answers:
		return withError(tell(receipt))
	case <-ctx.Done():
		return withError(tell(refusal.Receipt(refusal.New(refusal.Unknown, "no answer came in time; the request may yet run"))))
	}
}

func withError(receipt *tesselv1.Receipt) (*tesselv1.Receipt, error) {
	if receipt.Refusal != nil {
		return receipt, receipt.Refusal
	}
	return receipt, nil
}

// Track runs a request without blocking. done gets its first answer and, if that
// has a ProvisionalRun, later the verdict, unless the tractor is closed first. done must not block. req is copied.
// As with Send, a request without an id is given one. An answer that is not final names it, and so does the verdict.
func (t *Tractor) Track(req *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
	if req.GetAwaitSettlementMs() > 0 {
		done(refusal.Receipt(refusal.New(refusal.Invalid, "Track does not wait for settlements; Send does")))
		return
	}
	r, tell := t.newOwnTrip(req)
	r.first, r.verdict = func(receipt *tesselv1.Receipt) { done(tell(receipt)) }, done
	if r.fresh {
		name, sequence := r.req.RequestId, r.req.Sequence
		r.verdict = func(receipt *tesselv1.Receipt) { done(lane.Stamp(receipt, name, sequence)) }
	}
	t.check(r)
}

// Await returns what became of a provisional receipt, even one from before a
// reboot: the receipt as saved, or one that is REJECTED. A failure becomes retryable if the request was queued too. It waits for a link,
// and is refused as unavailable once the tractor is closed.
func (t *Tractor) Await(ctx context.Context, receipt *tesselv1.Receipt) (*tesselv1.Receipt, error) {
	if receipt.GetProvisionalRun() == 0 {
		return receipt, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(t.tasks.Context(), cancel)()
	verdict, err := t.awaitVerdict(ctx, receipt)
	if err != nil && t.tasks.Context().Err() != nil {
		return nil, errShuttingDown
	}
	return verdict, err
}

func (t *Tractor) awaitVerdict(ctx context.Context, receipt *tesselv1.Receipt) (*tesselv1.Receipt, error) {
	l := t.ledger
	decided := func() bool {
		// Without a chain, the spool may hold salvaged steps that will yet be saved.
		return l.saved >= receipt.Position || l.backlog() == 0 || l.mirror != nil && l.backlogSteps() == 0
	}
	if !l.await(ctx, decided) {
		return nil, ctx.Err()
	}
	ask := &tesselv1.ReadJournalRequest{Subject: t.cfg.Subject, After: receipt.Position - 1, Limit: 1}
	answer, err := localShard{l, t.uplink}.askSite(ctx, &pb.Query{Query: &pb.Query_Journal{Journal: ask}})
	if refusal.Is(err, refusal.Expired) { // Of a request, that code would say that it never ran.
		return nil, refusal.New(refusal.Unknown, "entry %d is no longer kept, so only the list of rejected steps can say whether this one was saved", receipt.Position)
	} else if err != nil && !refusal.Is(err, refusal.WrongCursor) {
		return nil, err
	}
	entries := answer.GetJournal().GetEntries()
	if len(entries) == 0 || entries[0].Entry.Run != receipt.ProvisionalRun {
		return rejected(receipt), nil
	}
	if id := entries[0].Entry.Request.GetId(); id != nil && shard.IsFailure(receipt.Refusal) {
		ask := &tesselv1.GetOutcomeRequest{Subject: t.cfg.Subject, RequestId: id.Name, Sequence: id.Sequence}
		if answer, err = (localShard{l, t.uplink}).askSite(ctx, &pb.Query{Query: &pb.Query_Outcome{Outcome: ask}}); err != nil {
			return nil, err
		}
		if result := answer.GetOutcome().GetReceipt(); result != nil && result.Position != receipt.Position {
			return refusal.Receipt(errQueued(receipt.Refusal)), nil
		}
	}
	return saved(receipt), nil
}

// trip is a request on its way.
type trip struct {
	req            *tesselv1.SendRequest
	first, verdict func(*tesselv1.Receipt)
	reroutes       int
	// came is the uptime at which the tractor got it.
	came time.Duration
	// awaitedTime says that it was refused once for a time in doubt.
	awaitedTime bool
	// fresh says that the tractor has just made the id, so that it cannot have run.
	fresh bool
	// cleared is set once the site has been asked about the id.
	cleared *clearance
}

func (t *Tractor) newTrip(req *tesselv1.SendRequest, first func(*tesselv1.Receipt)) *trip {
	return &trip{req: req, first: first, came: t.cfg.Env.Clock.Uptime()}
}

// newOwnTrip is for a caller in this process, whose request it copies and may give an id. The first answer must go through tell, once.
func (t *Tractor) newOwnTrip(req *tesselv1.SendRequest) (r *trip, tell func(*tesselv1.Receipt) *tesselv1.Receipt) {
	r = t.newTrip(req.CloneVT(), nil) // What it opens points into its bytes until that is settled.
	if r.fresh = req != nil && req.RequestId == "" && req.Sequence == 0; !r.fresh {
		if req != nil && lane.IsNew(req) { // Its name is from an earlier receipt.
			r.req.Retry = true
		}
		return r, func(receipt *tesselv1.Receipt) *tesselv1.Receipt { return receipt }
	}
	return r, t.giveID(r.req)
}

func (t *Tractor) giveID(req *tesselv1.SendRequest) (tell func(*tesselv1.Receipt) *tesselv1.Receipt) {
	id := t.lanes.TakeIn(t.currentRoutes().Era, subject.HashOf(req.Subject))
	req.RequestId, req.Sequence, req.FirstSentUnixMs = id.Name, id.Sequence, 0
	return func(receipt *tesselv1.Receipt) *tesselv1.Receipt { return t.lanes.Tell(id, receipt) }
}

// outlived comes before a request goes to the host or to the site.
func (t *Tractor) outlived(r *trip) *tesselv1.Refusal {
	return refusal.Outlived(r.req, t.cfg.Env.Clock.Uptime()-r.came)
}

func (r *trip) refuse(why *tesselv1.Refusal) { r.first(refusal.Receipt(why)) }

func (t *Tractor) check(r *trip) {
	if refused := gateway.CheckSend(r.req); refused != nil {
		r.refuse(refused)
		return
	}
	first := r.first
	r.first = func(receipt *tesselv1.Receipt) {
		if _, waits := t.unanswered.LoadAndDelete(r); waits {
			first(receipt)
		}
	}
	t.unanswered.Store(r, nil)
	t.route(r)
}

// giveUpUnanswered runs once every other part has closed. Nothing else would answer a request behind a hung handler.
func (t *Tractor) giveUpUnanswered() {
	for r := range t.unanswered.Range {
		r.(*trip).refuse(refusal.New(refusal.Unknown, "this tractor was closed before it answered"))
	}
}

// route runs a request here if the tractor holds its subject, and otherwise forwards it.
func (t *Tractor) route(r *trip) {
	l, req := t.ledger, r.req
	l.mu.Lock()
	var known *pb.Outcome
	ours := req.Subject == t.cfg.Subject && l.trusted()
	if ours && !r.fresh && req.RequestId != "" && (r.cleared != nil || !l.mayBeLeft(req.RequestId, req.Sequence)) {
		known = l.outcome(req.RequestId, req.Sequence)
	}
	doubted := ours && !r.fresh && req.RequestId != "" && known == nil && !l.covers(r.cleared) && l.doubts(req.RequestId, req.Sequence)
	forgotten := cmp.Or(l.mayHaveLost(req), t.judgeDate(req))
	conflict, outlived := l.conflict(req), t.outlived(r)
	ashore := !ours || !l.holds() || l.windingUp
	switch {
	case l.onDisk(known):
		receipt := repeat(known, req.RequestId, chain.Digest(req.Subject, req.Command, req.Data))
		l.answer(&caller{receipt: receipt, first: r.first, verdict: r.verdict})
	case outlived != nil:
		defer r.refuse(outlived)
	case ashore && r.cleared == nil && !r.fresh && l.trace(req.Subject, req.RequestId, req.Sequence) != nil:
		defer t.aside(r, t.inquire)
	case ashore:
		defer t.aside(r, t.forward)
	case conflict != nil:
		defer r.refuse(conflict)
	case doubted && r.cleared == nil:
		defer t.aside(r, t.inquire)
	case doubted:
		defer r.refuse(errUnsyncedID)
	case known == nil && req.RequestId != "" && forgotten != nil:
		defer r.first(forgotten)
	case l.diskFull || l.spoolFull():
		defer r.refuse(l.refuseIfFull())
	case req.RequestId != "" && l.seen.Full(t.cfg.Env.Clock.Uptime()):
		defer r.refuse(refusal.New(refusal.Overloaded, "this tractor remembers as many request ids as it can"))
	default:
		l.onHost, l.onHostBytes = l.onHost+1, l.onHostBytes+uint64(len(req.Data))
		l.pin(req, 1)
		defer t.host.Handle(req, func(receipt *tesselv1.Receipt) { t.handled(r, receipt) })
	}
	l.unlock()
}

func (t *Tractor) handled(r *trip, receipt *tesselv1.Receipt) {
	l := t.ledger
	l.mu.Lock()
	defer l.unlock()
	l.pin(r.req, -1)
	l.onHostBytes -= uint64(len(r.req.Data))
	if l.onHost--; l.idle() {
		l.stewardDue.Ring()
	}
	// While the tractor runs, a step that its own check denied has definitely not run.
	moving := refusal.Is(receipt.Refusal, refusal.Moving) || receipt.Status == tesselv1.Status_UNKNOWN
	if receipt.Position == 0 && moving && r.reroutes < maxReroutes && t.tasks.Context().Err() == nil {
		r.reroutes++
		l.due = append(l.due, func() { t.aside(r, t.reroute) })
		return
	}
	if errors.Is(receipt.Refusal, decide.ErrTimeInDoubt) && !r.awaitedTime {
		r.awaitedTime = true
		l.due = append(l.due, func() { t.aside(r, t.awaitTime) })
		return
	}
	l.answer(&caller{receipt: receipt, first: r.first, verdict: r.verdict})
}

// awaitTime keeps a request that names a time while a link is about to tell that.
func (t *Tractor) awaitTime(ctx context.Context, r *trip) {
	ctx, cancel := context.WithTimeout(ctx, timeWait)
	defer cancel()
	if t.uplink.Try(ctx, func(*uplink.Session) error {
		for t.ledger.Undated() != nil && ctx.Err() == nil {
			syncx.Sleep(ctx, reroutePause)
		}
		return ctx.Err()
	}) != nil {
		r.refuse(decide.ErrTimeInDoubt)
		return
	}
	t.route(r)
}

// aside goes on with a request in a goroutine of its own.
func (t *Tractor) aside(r *trip, work func(context.Context, *trip)) {
	select {
	case t.forwards <- struct{}{}:
	default:
		r.refuse(refusal.New(refusal.Overloaded, "too many requests wait for this tractor's link"))
		return
	}
	started := t.tasks.Go(func(ctx context.Context) {
		defer func() { <-t.forwards }()
		work(ctx, r)
	})
	if !started {
		r.refuse(errShuttingDown)
	}
}

func (t *Tractor) reroute(ctx context.Context, r *trip) {
	syncx.Sleep(ctx, reroutePause)
	t.route(r)
}

func (t *Tractor) forward(ctx context.Context, r *trip) {
	ctx, cancel := context.WithTimeout(ctx, forwardTime+limits.RoundTrip(len(r.req.Data)))
	defer cancel()
	if r.req.RequestId != "" {
		r.first(t.sendToSite(ctx, r))
		return
	}
	r.req = r.req.CloneVT()
	tell := t.giveID(r.req)
	r.first(tell(t.sendToSite(ctx, r)))
}

func (t *Tractor) sendToSite(ctx context.Context, r *trip) *tesselv1.Receipt {
	req := r.req
	offline := func() *tesselv1.Receipt {
		return refusal.Receipt(refusal.New(refusal.Offline, "%v, and does not hold %s", uplink.Offline().Reason, req.Subject))
	}
	// Were this request to wait for the first link, it could create the subject on a server before the tractor claims it.
	if req.Subject == t.cfg.Subject && t.uplink.Current() == nil && t.Status().Saved == 0 {
		return offline()
	}
	var receipt *tesselv1.Receipt
	err := t.uplink.Try(ctx, func(session *uplink.Session) (err error) {
		if refused := t.outlived(r); refused != nil { // It may have waited for this link.
			receipt = refusal.Receipt(refused)
		} else {
			receipt, err = withError(session.Send(ctx, t.ledger.dated(req)))
		}
		return err
	})
	t.routes.hear(receipt.GetEra(), receipt.GetAbandonedUnixMs())
	if receipt.GetStatus() == tesselv1.Status_QUEUED && req.Subject == t.cfg.Subject {
		t.ledger.noteQueued(req)
	}
	switch {
	case receipt != nil && !refusal.Is(err, refusal.Offline):
		return receipt
	case t.tasks.Context().Err() != nil:
		return refusal.Receipt(errShuttingDown)
	}
	return cmp.Or(receipt, offline())
}
