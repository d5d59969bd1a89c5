package edge

import (
	"context"
	"math"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/edge/uplink"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/shard"
)

// learn fetches the older ids of the day, which did not come with the subject, for as long as a session lasts.
func (t *Tractor) learn(ctx context.Context, session *uplink.Session) {
	l := t.ledger
	var stretch *pb.Recall
	next := func() bool {
		stretch = l.unlearnt
		return l.learnt == nil
	}
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.learnDue:
		}
		for l.await(ctx, next) && stretch != nil {
			answer, err := session.Query(ctx, &pb.Query{Query: &pb.Query_Recall{Recall: stretch}})
			if answer.GetRecalled() == nil {
				t.cfg.Log.Debug("asking for the day's request ids", "error", err)
				syncx.Sleep(ctx, resendPause)
				continue
			}
			l.mu.Lock()
			l.learnt, l.learntOf = answer.GetRecalled(), stretch
			l.mu.Unlock()
			l.flushDue.Ring()
		}
	}
}

// clearance is the site's word that a request has not run, in the chain that began at claimedAt, up to the position saved.
type clearance struct{ claimedAt, saved uint64 }

// covers reports whether the memory has every request that the site could not speak for.
func (l *ledger) covers(c *clearance) bool {
	return c != nil && c.claimedAt == l.claimedAt && c.saved >= l.forgotten
}

var errUnsyncedID = refusal.New(refusal.Unavailable, "this tractor may have run a request with this id, and can say what became of it once it has synced")

// inquire asks the site about a request that the tractor doubts, and runs or forwards it only if it is new.
func (t *Tractor) inquire(ctx context.Context, r *trip) {
	l, req := t.ledger, r.req
	l.mu.Lock()
	r.cleared = &clearance{l.claimedAt, l.saved}
	l.mu.Unlock()
	ask := &tesselv1.GetOutcomeRequest{Subject: req.Subject, RequestId: req.RequestId, Sequence: req.Sequence}
	answer, err := t.askBriefly(ctx, &pb.Query{Query: &pb.Query_Outcome{Outcome: ask}})
	if err == nil {
		answer, err = t.orFromJournal(ctx, ask, answer)
	}
	switch known := answer.GetOutcome(); {
	case err != nil:
		code := refusal.Unavailable
		if refusal.Is(err, refusal.Offline) {
			code = refusal.Offline
		}
		r.refuse(refusal.New(code, "a request with this id may have run, and only the site can tell: %s", refusal.From(err).Reason))
	case known.GetSuperseded() || known.GetReceipt().GetPosition() > 0:
		r.first(repeat(known, req.RequestId, chain.Digest(req.Subject, req.Command, req.Data)))
	default:
		t.route(r)
	}
}

func (t *Tractor) askBriefly(ctx context.Context, q *pb.Query) (*pb.Answer, error) {
	ctx, cancel := context.WithTimeout(ctx, forwardTime)
	defer cancel()
	return t.ask(ctx, q)
}

// trace returns the stretch of the journal that has a request, if the tractor has reason to think that it was saved. Otherwise it is nil.
func (l *ledger) trace(subject, name string, sequence uint64) *pb.Recall {
	if subject != l.Subject || name == "" {
		return nil
	}
	stretch := &pb.Recall{Subject: subject, Through: math.MaxUint64, Sought: &tesselv1.RequestID{Name: name, Sequence: sequence}}
	switch known := l.requests.outcome(name, sequence); {
	case known.GetReceipt() != nil:
		stretch.After, stretch.Through = known.Receipt.Position-1, known.Receipt.Position
	case known == nil && !l.seen.Has(markOf(name, sequence)):
		return nil
	}
	return stretch
}

// orFromJournal replaces the site's word that it does not know a request, if the journal has it. The site's day runs on while the tractor is off.
func (t *Tractor) orFromJournal(ctx context.Context, ask *tesselv1.GetOutcomeRequest, answer *pb.Answer) (*pb.Answer, error) {
	if known := answer.GetOutcome(); known.GetReceipt() != nil || known.GetSuperseded() {
		return answer, nil
	}
	t.ledger.mu.Lock()
	stretch := t.ledger.trace(ask.Subject, ask.RequestId, ask.Sequence)
	t.ledger.mu.Unlock()
	for sought := stretch.GetSought(); stretch != nil; {
		stretch.Sought = sought
		page, err := t.askBriefly(ctx, &pb.Query{Query: &pb.Query_Recall{Recall: stretch}})
		if err != nil {
			return nil, err
		}
		switch found := page.GetRecalled().GetFound(); {
		case found != nil && found.Id.Sequence == sought.Sequence:
			return &pb.Answer{Answer: &pb.Answer_Outcome{Outcome: &pb.Outcome{Receipt: found.Receipt, Digest: found.Digest}}}, nil
		case found != nil, slices.ContainsFunc(page.GetRecalled().GetIds(), func(id *tesselv1.RequestID) bool { return shard.Reaches(id, sought) }):
			return &pb.Answer{Answer: &pb.Answer_Outcome{Outcome: &pb.Outcome{Superseded: true}}}, nil
		}
		stretch = page.GetRecalled().GetRest()
	}
	return answer, nil
}
