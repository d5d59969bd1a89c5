package edge

import (
	"context"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/edge/uplink"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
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

// inquire asks the site about a request that the tractor doubts, and runs it only if it is new.
func (t *Tractor) inquire(ctx context.Context, r *trip) {
	ctx, cancel := context.WithTimeout(ctx, forwardTime)
	defer cancel()
	l, req := t.ledger, r.req
	l.mu.Lock()
	r.cleared = &clearance{l.claimedAt, l.saved}
	l.mu.Unlock()
	ask := &tesselv1.GetOutcomeRequest{Subject: req.Subject, RequestId: req.RequestId, Sequence: req.Sequence}
	answer, err := t.ask(ctx, &pb.Query{Query: &pb.Query_Outcome{Outcome: ask}})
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
