package gateway

import (
	"cmp"
	"context"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/api/lane"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// GetOutcome says how an earlier request stands. A refused one is an answer, not an error.
func (s *service) GetOutcome(ctx context.Context, req *tesselv1.GetOutcomeRequest) (*tesselv1.Receipt, error) {
	site, refused := s.siteOf(req.Subject)
	if refused = cmp.Or(refused, checkName("request_id", req.RequestId)); refused != nil {
		return nil, refused
	}
	undated := lane.LossesIn(site.Backend.Routes()).LacksDate(&tesselv1.SendRequest{RequestId: req.RequestId}, s.clock.Now().UnixMilli())
	answer, err := site.shardOf(req.Subject).settledOutcome(ctx, req, undated)
	switch outcome := answer.GetOutcome(); {
	case err != nil:
		return nil, err
	case outcome.GetSuperseded():
		return nil, refusal.New(refusal.Superseded,
			"the site was restored from a backup or has abandoned servers, or the lane has gone on past the request, so the outcome of %q is forgotten", req.RequestId)
	case outcome.GetRefusable():
		return nil, refusal.New(refusal.Unavailable, "request %q is on its way to a tractor, whose answer is not known yet", req.RequestId)
	case outcome.GetContested():
		return nil, refusal.New(refusal.IDConflict, "two requests had the id %q: the one that was queued never runs, and the one sent on board the tractor was answered at position %d",
			req.RequestId, outcome.Receipt.GetPosition())
	case outcome.GetReceipt() == nil && undated && !answer.TakesUndated:
		return nil, refusal.New(refusal.Superseded, "the site has lost steps in a restore or an abandonment, so request %q may have run and been forgotten", req.RequestId)
	case outcome.GetReceipt() == nil:
		return nil, refusal.New(refusal.NotFound, "%s has no record of request %q", req.Subject, req.RequestId)
	default:
		return outcome.Receipt, nil
	}
}

// settledOutcome waits briefly for a request that is refusable to be decided or kept.
func (s shard) settledOutcome(ctx context.Context, req *tesselv1.GetOutcomeRequest, undated bool) (*pb.Answer, error) {
	for pause := 2 * time.Millisecond; ; pause *= 2 {
		answer, err := s.query(ctx, &pb.Query{Query: &pb.Query_Outcome{Outcome: req}, AsksHost: true, AsksAboutDates: undated})
		if !answer.GetOutcome().GetRefusable() || pause > time.Second || !syncx.Sleep(ctx, pause) {
			return answer, err
		}
	}
}

// Describe says who a subject is, what it did and what it owes.
func (s *service) Describe(ctx context.Context, req *tesselv1.DescribeRequest) (*tesselv1.Description, error) {
	at, err := s.shardOf(req.Subject)
	if err != nil {
		return nil, err
	}
	answer, err := at.query(ctx, &pb.Query{Query: &pb.Query_Describe{Describe: req}})
	return answer.GetDescription(), err
}

// GetState gives what a subject's events add up to.
func (s *service) GetState(ctx context.Context, req *tesselv1.GetStateRequest) (*tesselv1.SubjectState, error) {
	at, err := s.shardOf(req.Subject)
	if err != nil {
		return nil, err
	}
	answer, err := at.query(ctx, &pb.Query{Query: &pb.Query_State{State: req}})
	return answer.GetState(), err
}

// ListRejected lists the steps that a tractor recorded and the shard rejected.
func (s *service) ListRejected(ctx context.Context, req *tesselv1.ListRejectedRequest) (*tesselv1.RejectedPage, error) {
	at, err := s.shardOf(req.Subject)
	if err != nil {
		return nil, err
	}
	answer, err := at.query(ctx, &pb.Query{Query: &pb.Query_Rejected{Rejected: req}})
	return answer.GetRejected(), err
}

// ReadJournal reads one page.
func (s *service) ReadJournal(ctx context.Context, req *tesselv1.ReadJournalRequest) (*tesselv1.JournalPage, error) {
	at, err := s.shardOf(req.Subject, checkCursor(req))
	if err != nil {
		return nil, err
	}
	return at.journal(ctx, req, 0)
}

func (s shard) journal(ctx context.Context, req *tesselv1.ReadJournalRequest, wait time.Duration) (*tesselv1.JournalPage, error) {
	answer, err := s.query(ctx, &pb.Query{Query: &pb.Query_Journal{Journal: req}, WaitMs: uint32(wait.Milliseconds())})
	page := answer.GetJournal()
	if page != nil && page.RestoredAfter != nil && req.After > *page.RestoredAfter && len(req.AfterHash) == 0 && !req.FromHead && !req.AnyHistory {
		return nil, refusal.New(refusal.WrongCursor,
			"a restore has used the positions after %d again, so this cursor needs after_hash, or any_history if it only skips ahead", *page.RestoredAfter)
	}
	return page, err
}

// FollowJournal reads on for ever.
func (s *service) FollowJournal(req *tesselv1.ReadJournalRequest, stream tesselv1.Subjects_FollowJournalServer) error {
	return s.follow(stream.Context(), req, stream.Send)
}

// follow sends the first page at once. After that it rides out any outage, and
// sends nothing meanwhile, so that a client can tell and try another server.
func (s *service) follow(ctx context.Context, req *tesselv1.ReadJournalRequest, send func(*tesselv1.JournalPage) error) error {
	at, err := s.shardOf(req.Subject, checkCursor(req))
	if err != nil {
		return err
	}
	s.polls.await(ctx)
	page, err := at.journal(ctx, req, 0)
	for err == nil {
		if req, err = apiwire.Advance(req, page); err != nil {
			return err
		}
		// Nothing uses the page after send, so that only its encoding is kept for a slow reader.
		idle := len(page.GetEntries()) == 0
		if err = send(page); err != nil {
			return err
		}
		if idle {
			s.polls.await(ctx)
		}
		page, err = s.nextPage(ctx, req)
	}
	return err
}

// nextPage finds the shard each time, since the way into another site is replaced when that is restored.
func (s *service) nextPage(ctx context.Context, req *tesselv1.ReadJournalRequest) (page *tesselv1.JournalPage, _ error) {
	const pause = 50 * time.Millisecond
	for {
		at, err := s.shardOf(req.Subject)
		if err == nil {
			page, err = at.journal(ctx, req, apiwire.FollowHeartbeat)
		}
		if err == nil || !refusal.From(err).Retryable() || !syncx.Sleep(ctx, pause) {
			return page, err
		}
		s.polls.await(ctx)
	}
}
