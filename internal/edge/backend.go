package edge

import (
	"context"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/reply"
	"github.com/tessel-freight/tessel/internal/edge/uplink"
	"github.com/tessel-freight/tessel/internal/shard"
)

// describedItems ends the lists of a provisional description.
const describedItems = 100

// backend is a tractor as its gateway needs it. What the tractor cannot answer goes to the site.
type backend struct{ *Tractor }

func (b backend) Routes() *tesselv1.Routes { return b.currentRoutes() }

// AnswerTime implements gateway.Distant. A read seldom needs that bound, since a server answers in time or the link ends.
func (backend) AnswerTime() time.Duration { return limits.Crossing(apiwire.ReplyMessageBytes) }

func (b backend) Send(requests []*tesselv1.SendRequest, replyTo reply.Receiver) {
	for i, req := range requests {
		b.route(b.newTrip(req, reply.To(replyTo, i)))
	}
}

func (b backend) Command(ctx context.Context, _ uint32, c *pb.Command) (result *pb.Result, err error) {
	err = b.uplink.Try(ctx, func(session *uplink.Session) (err error) {
		result, err = session.Command(ctx, c)
		return err
	})
	if refusal.Is(err, refusal.Offline) {
		return &pb.Result{Verdict: pb.Verdict_REFUSED, Refusal: refusal.From(err)}, nil
	}
	return result, err
}

func (b backend) Query(ctx context.Context, _ uint32, q *pb.Query) (*pb.Answer, error) {
	switch {
	case q.Subject() == "":
		return nil, refusal.New(refusal.Invalid, "a tractor answers for one subject at a time; ask a server about the whole site")
	case q.GetState() != nil:
		return b.readState(ctx, q)
	case q.Subject() != b.cfg.Subject:
	case q.GetJournal() != nil:
		page, err := b.readJournal(ctx, q.GetJournal(), time.Duration(q.WaitMs)*time.Millisecond)
		return &pb.Answer{Answer: &pb.Answer_Journal{Journal: page}}, err
	case q.GetOutcome() != nil:
		return b.outcome(ctx, q)
	case q.GetDescribe().GetProvisional():
		if d := b.ledger.describe(); d != nil {
			return b.ledger.onceFlushed(ctx, d)
		}
	}
	return b.ask(ctx, q)
}

// ask waits out a short gap between links.
func (t *Tractor) ask(ctx context.Context, q *pb.Query) (answer *pb.Answer, err error) {
	err = t.uplink.Try(ctx, func(session *uplink.Session) (err error) {
		answer, err = session.Query(ctx, q)
		return err
	})
	return answer, err
}

func (b backend) outcome(ctx context.Context, q *pb.Query) (*pb.Answer, error) {
	onHost := b.ledger.hasOnHost(q.GetOutcome())
	own, unsynced := b.ledger.lookUp(q.GetOutcome())
	if onHost && !isAnswer(own) {
		return nil, refusal.New(refusal.Unavailable, "a request with this id is under way on this tractor")
	}
	if !isAnswer(own) {
		wasSaved := b.ledger.sawSaved(q.Subject(), q.GetOutcome().RequestId, q.GetOutcome().Sequence)
		// A rejected request may have been sent again and saved, which only the site can rule out.
		answer, err := b.ask(ctx, q)
		if err == nil && !unsynced {
			answer, err = b.orFromJournal(ctx, q.GetOutcome(), answer)
		}
		switch known := answer.GetOutcome(); {
		case err == nil && unsynced && known.GetReceipt().GetPosition() == 0 && !known.GetSuperseded():
			return nil, errUnsyncedID
		case err == nil && known.GetReceipt() == nil && wasSaved:
			own = &pb.Outcome{Superseded: true}
		case own == nil && refusal.Is(err, refusal.Offline) && b.ledger.mayHaveRun(q.GetOutcome()):
			return nil, errUnsyncedID
		case own == nil || err != nil || known.GetReceipt() != nil || known.GetSuperseded():
			return answer, err
		}
	}
	return &pb.Answer{Answer: &pb.Answer_Outcome{Outcome: own}}, nil
}

func isAnswer(own *pb.Outcome) bool {
	return own != nil && own.Receipt.GetStatus() != tesselv1.Status_REJECTED
}

func (l *ledger) hasOnHost(ask *tesselv1.GetOutcomeRequest) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.pinned[keyOf(ask.RequestId, ask.Sequence)] > 0
}

// hasUnsaved reports whether a request is under way, or may rest on a step that has no verdict yet.
func (l *ledger) hasUnsaved(ask *tesselv1.GetOutcomeRequest) bool {
	onHost := l.hasOnHost(ask)
	own, unsynced := l.lookUp(ask)
	return onHost || unsynced || own.GetSuperseded() || own.GetReceipt().GetProvisionalRun() != 0
}

// mayHaveRun reports whether a request under this id would have to wait for the site's word.
func (l *ledger) mayHaveRun(ask *tesselv1.GetOutcomeRequest) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.holds() && l.trusted() && l.doubts(ask.RequestId, ask.Sequence)
}

// lookUp says how a request that the tractor remembers stands. If it
// returns nil, unsynced says that the request may be in the spool alone.
func (l *ledger) lookUp(ask *tesselv1.GetOutcomeRequest) (_ *pb.Outcome, unsynced bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch known := l.requests.get(ask.RequestId, ask.Sequence); {
	case l.mayBeLeft(ask.RequestId, ask.Sequence):
	case l.trusted() && l.requests.outcome(ask.RequestId, ask.Sequence).GetSuperseded():
		return &pb.Outcome{Superseded: true}, false
	case known == nil || known.Id.Sequence != ask.Sequence:
		if l.mirror == nil {
			// Salvaged steps have neither rows nor marks.
			return nil, l.backlog() > 0
		}
		return nil, l.forgotten > l.saved && l.seen.Has(markOf(ask.RequestId, ask.Sequence))
	case known.Receipt.Status == tesselv1.Status_REJECTED:
		return &pb.Outcome{Receipt: known.Receipt}, false
	case known.Receipt.Position <= l.saved && l.trusted():
		return &pb.Outcome{Receipt: saved(known.Receipt), Contested: known.Contested}, false
	case known.Receipt.Position > l.saved && known.Receipt.Position <= l.flushed:
		return &pb.Outcome{Receipt: reply.Provisional(known.Receipt, l.run)}, false
	}
	return nil, false
}

// describe returns nil unless the tractor holds its subject.
func (l *ledger) describe() *tesselv1.Description {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.holds() || !l.trusted() {
		return nil
	}
	image, stock := l.mirror.Export()
	d := &tesselv1.Description{
		Subject: l.Subject, Epoch: image.Authority.Epoch, Holder: l.self, Run: l.run, Position: image.Position, Hash: image.Hash,
		Owes: front(image.Commitments), OwesCount: uint32(len(image.Commitments)),
		Inbox: front(stock.Items), InboxCount: uint32(len(stock.Items)), ProvisionalCount: l.backlogSteps(), ActionWait: l.actionWait(),
		Labels: shard.LabelMap(image.Labels), Due: image.Labels.GetDue(),
	}
	shard.DescribeTimers(d, slices.Values(image.Timers))
	return d
}

// onceFlushed shows no step before it is on the tractor's disk.
func (l *ledger) onceFlushed(ctx context.Context, d *tesselv1.Description) (*pb.Answer, error) {
	var flushed, full bool
	l.await(ctx, func() bool {
		same := l.holds() && l.run == d.Run
		flushed, full = same && max(l.flushed, l.saved) >= d.Position, l.diskFull
		return flushed || full || !same
	})
	switch {
	case flushed:
		return &pb.Answer{Answer: &pb.Answer_Description{Description: d}}, nil
	case full:
		return nil, errDiskFull
	}
	return nil, refusal.New(refusal.Unavailable, "%s left this tractor as it was described, or the disk is slow", l.Subject)
}

func front[T any](list []T) []T { return list[:min(len(list), describedItems)] }
