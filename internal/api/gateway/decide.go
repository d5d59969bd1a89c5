package gateway

import (
	"cmp"
	"context"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/schema"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// GetCommitment reads one commitment.
func (s *service) GetCommitment(ctx context.Context, req *tesselv1.GetCommitmentRequest) (*tesselv1.Commitment, error) {
	seen, err := s.lookAt(ctx, req, false)
	return seen.GetCommitment(), err
}

// lookAt also returns the validity for a decision about the commitment as it is now.
func (s *service) lookAt(ctx context.Context, req *tesselv1.GetCommitmentRequest, withoutData bool) (*pb.Answer, error) {
	at, err := s.shardOf(req.Subject, checkName("id", req.Id))
	if err != nil {
		return nil, err
	}
	return at.query(ctx, &pb.Query{Query: &pb.Query_Commitment{Commitment: req}, WantsValidity: true, WithoutData: withoutData})
}

// CancelCommitment cancels a commitment unless its action has started. Work that was accepted is told to stop.
func (s *service) CancelCommitment(ctx context.Context, req *tesselv1.CancelCommitmentRequest) (*tesselv1.Decided, error) {
	if refused := checkWish(req); refused != nil {
		return nil, refused
	}
	wish := &tesselv1.CancelWish{Commitment: req.Id, By: req.By, Reason: req.Reason}
	return s.decide(ctx, decision{
		about: &tesselv1.GetCommitmentRequest{Subject: req.Subject, Id: req.Id},
		check: func(seen *pb.Answer) error {
			if seen.GetCommitment().CancelRequested && seen.JudgedBy < commitment.RecordsStops {
				return refusal.AwaitsFinish("a cancel of work that has missed a term", commitment.RecordsStops)
			}
			return nil
		},
		item: func(*tesselv1.Commitment) *tesselv1.InboxItem {
			return &tesselv1.InboxItem{Item: &tesselv1.InboxItem_Cancel{Cancel: wish}}
		},
		applied: func(c *tesselv1.Commitment) (bool, error) {
			if c.State == tesselv1.CommitmentState_FULFILLED {
				return false, wrongState(c, "it is too late to cancel it")
			}
			return c.State == tesselv1.CommitmentState_CANCELLED || !commitment.AwaitsCancel(c), nil
		},
	})
}

// ResolveCommitment settles a commitment in doubt by an operator's ruling.
func (s *service) ResolveCommitment(ctx context.Context, req *tesselv1.ResolveCommitmentRequest) (*tesselv1.Decided, error) {
	if refused := checkRuling(req); refused != nil {
		return nil, refused
	}
	settlement := &tesselv1.Settlement{State: req.State, Basis: tesselv1.Basis_RULING, By: req.By, Reason: req.Reason, KeepsEcho: req.KeepsEcho, NotStarted: req.NotStarted}
	if req.DismissContradiction {
		return s.dismiss(ctx, req, settlement)
	}
	return s.decide(ctx, decision{
		about: &tesselv1.GetCommitmentRequest{Subject: req.Subject, Id: req.Id}, dryRun: req.DryRun,
		check: func(seen *pb.Answer) error {
			if err := checkKnown(seen, &tesselv1.Ruling{Settlement: settlement}); err != nil {
				return err
			}
			if err := s.checkUnnamedHistory(seen, req); err != nil {
				return err
			}
			if err := s.checkUnnamedReport(ctx, seen, req); err != nil {
				return err
			}
			if err := checkWaitingReport(seen.GetCommitment()); err != nil {
				return err
			}
			if refused := commitment.CheckNotStarted(seen.GetCommitment()); req.NotStarted && refused != nil {
				return refused
			}
			if req.ReleasedAt != 0 || !seen.HandBacksUnnoted {
				return nil
			}
			return s.checkFirstDoubt(ctx, seen.GetCommitment(), req.State)
		},
		item: func(seen *tesselv1.Commitment) *tesselv1.InboxItem {
			// The shard checks the key and the release again, since they may change while the ruling is on its way.
			ruling := &tesselv1.Ruling{Commitment: req.Id, IdempotencyKey: seen.IdempotencyKey, ReleasedAt: commitment.RuledRelease(seen), Settlement: settlement}
			return &tesselv1.InboxItem{Item: &tesselv1.InboxItem_Ruling{Ruling: ruling}}
		},
		applied: func(c *tesselv1.Commitment) (bool, error) {
			if refused := cmp.Or(commitment.CheckFirstRuling(c, settlement), commitment.CheckFinding(c, req)); refused != nil {
				return false, refused
			}
			if c.PendingRuling == nil && c.State != req.State && c.State != tesselv1.CommitmentState_IN_DOUBT {
				return false, wrongState(c, "only a commitment in doubt takes a ruling")
			}
			return c.State == req.State, nil
		},
	})
}

var newerRuling = schema.Each(schema.ForLog, new(tesselv1.Ruling))

// checkKnown refuses what the shard's format lacks. An older leader would log it unread, and later replicas would then differ.
func checkKnown(seen *pb.Answer, ruling *tesselv1.Ruling) error {
	if newer := newerRuling.Of(seen.JudgedBy).Newer(pb.Encode(ruling)); newer != "" {
		return refusal.AwaitsFinish(string(newer.Name()), schema.Since(newer))
	}
	return nil
}

func wrongState(c *tesselv1.Commitment, why string) error {
	return refusal.New(refusal.WrongState, "commitment %s is %v: %s", c.Id, c.State, why)
}

// decision is something about a commitment that only its subject's holder can apply.
type decision struct {
	about *tesselv1.GetCommitmentRequest
	// withoutData is as in pb.Query.
	withoutData bool
	dryRun      bool
	// check may be nil. It has the last word before the item is posted.
	check func(seen *pb.Answer) error
	item  func(seen *tesselv1.Commitment) *tesselv1.InboxItem
	// applied reports whether the commitment is as decided, or fails if it cannot become so.
	applied func(*tesselv1.Commitment) (bool, error)
}

// decide posts a decision unless it is applied already, which makes a retry safe.
func (s *service) decide(ctx context.Context, d decision) (*tesselv1.Decided, error) {
	seen, err := s.lookAt(ctx, d.about, d.withoutData)
	if err != nil {
		return nil, err
	}
	c := seen.GetCommitment()
	if decided, err := d.judge(c); err != nil || !decided.Pending {
		return decided, err
	}
	if d.check != nil {
		if err := d.check(seen); err != nil {
			return nil, err
		}
	}
	if d.dryRun {
		return &tesselv1.Decided{Commitment: c, Pending: true, FollowsLoss: c.EchoMs > 0 || c.Reopened || c.Abandonments > seen.ForcingsBeforeOpening}, nil
	}
	// If the commitment changed since the first look, perhaps by an earlier attempt, its new state gives the answer.
	post := &pb.Post{Subject: d.about.Subject, Item: d.item(c), Validity: seen.GetValidity()}
	posted := s.command(ctx, post.Subject, &pb.Command{Command: &pb.Command_Post{Post: post}})
	if posted != nil && !refusal.Is(posted, refusal.WrongState) {
		return nil, posted
	}
	decided, err := s.await(ctx, d, c)
	if posted != nil && decided.GetPending() {
		return nil, posted
	}
	return decided, err
}

func (d decision) judge(c *tesselv1.Commitment) (*tesselv1.Decided, error) {
	applied, err := d.applied(c)
	if err != nil {
		return nil, err
	}
	return &tesselv1.Decided{Commitment: c, Pending: !applied}, nil
}

// command sends a decision to a subject's shard.
func (s *service) command(ctx context.Context, subject string, c *pb.Command) error {
	at, err := s.shardOf(subject)
	if err != nil {
		return err
	}
	_, err = at.command(ctx, c)
	return err
}

// await watches the commitment for a short while. c is how it was last seen.
func (s *service) await(ctx context.Context, d decision, c *tesselv1.Commitment) (*tesselv1.Decided, error) {
	ctx, cancel := context.WithTimeout(ctx, apiwire.PendingAfter)
	defer cancel()
	for pause := 2 * time.Millisecond; ; pause = min(2*pause, 100*time.Millisecond) {
		if decided, err := d.judge(c); err != nil || !decided.Pending || !syncx.Sleep(ctx, pause) {
			return decided, err
		}
		if latest, err := s.lookAt(ctx, d.about, d.withoutData); err == nil {
			c = latest.GetCommitment()
		}
	}
}
