package replica

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/shard"
)

// A key's shard is seldom its subject's, so one that is forced to go on may forget the claims and unclaims of commitments that survive.
// Its leader reads every commitment of the site, and repeats those. Until it has, no key is decided unvetted; see vetting.go.

// reclaimsAtOnce bounds the commands that a sweep has under way.
const reclaimsAtOnce = 64

func (r *Replica) reclaimKeys(ctx context.Context, t *tenure) {
	v, record := t.vetting.Load(), r.forcings()
	if v == nil {
		return
	}
	for id := range uint32(len(r.claims)) {
		if whole := t.outboxRelay.sweep(ctx, id); ctx.Err() != nil {
			return
		} else if !whole {
			record |= shard.ReclaimedInPart
		}
	}
	// A commitment whose entries are lost may still be found by its key.
	if v.swept.Store(true); record&shard.ReclaimedInPart == 0 {
		t.vetting.Store(nil)
	}
	r.Log.Info("the keys of the commitments that survived an abandonment are claimed again", "shard", r.shard)
	for {
		if shard.RecordsReclaiming(t.format.Load()) {
			if _, err := t.outboxRelay.applyOwn(ctx, &pb.Command{Command: &pb.Command_KeysReclaimed{KeysReclaimed: record}}); err == nil {
				return
			}
		}
		if !syncx.Sleep(ctx, gapRetry) {
			return
		}
	}
}

// sweep goes through one shard's commitments. It tries each page until the context ends, and reports whether it passed over none.
func (c *outboxRelay) sweep(ctx context.Context, id uint32) (whole bool) {
	whole = true
	anyExpired := false
	for token := ""; ; {
		next, expired, err := "", false, context.Canceled
		c.sweepTurns.take(ctx, c.Clock, func() {
			next, expired, err = c.sweepPage(ctx, id, &tesselv1.ListCommitmentsRequest{PageToken: token}, !whole)
		})
		if err != nil {
			err = fmt.Errorf("the claims of keys in shard %d: %w", id, err)
		}
		c.noteResend(resending{site: c.Site, search: true, keys: true}, err)
		switch anyExpired = anyExpired || expired; {
		case err == nil && next == "":
			return whole && !anyExpired
		case err == nil:
			token = next
		case whole && shard.MetLostHistory(err):
			whole = false
		case !syncx.Sleep(ctx, gapRetry):
			return false
		}
	}
}

func (c *outboxRelay) sweepPage(ctx context.Context, id uint32, page *tesselv1.ListCommitmentsRequest, lost bool) (next string, passedExpired bool, _ error) {
	answer, err := c.askShard(ctx, id, &pb.Query{Reader: true, PassesOverLost: lost, Query: &pb.Query_Commitments{Commitments: page}})
	if err != nil {
		return "", false, err
	}
	var work errgroup.Group
	work.SetLimit(reclaimsAtOnce)
	for _, listed := range answer.GetCommitments().GetCommitments() {
		if key := listed.Promise.GetKey(); key != "" && subject.Shard(key, len(c.claims)) == c.shard {
			work.Go(func() error {
				if commitment.ReleasedEarly(listed) {
					return c.reclaimKey(ctx, key, true)
				}
				contested, err := c.reclaim(ctx, listed)
				if contested { // The sweep may have yet to come to the unclaim of an earlier holder.
					return c.reclaimKey(ctx, key, true)
				}
				return err
			})
		}
	}
	return answer.GetCommitments().GetNextPageToken(), answer.GetCommitments().GetSomeExpired(), work.Wait()
}

// reclaimKey does for one key what the sweep does for all.
func (c *outboxRelay) reclaimKey(ctx context.Context, key string, passOverLost bool) error {
	users, err := c.usersOf(ctx, key, passOverLost)
	if err != nil {
		return err
	}
	// One that was released early may have had the key, unless another surely has.
	slices.SortStableFunc(users, func(a, b *tesselv1.Commitment) int { return reclaimRank(a) - reclaimRank(b) })
	for _, user := range users {
		if commitment.ReleasedEarly(user) && commitment.Released.Has(user) { // Its host knows, and records that within seconds.
			return refusal.New(refusal.Unavailable, "commitment %s of %s has yet to record whether it was granted the key", user.Id, user.Subject)
		}
		if _, err := c.reclaim(ctx, user); err != nil {
			return err
		}
	}
	return nil
}

func reclaimRank(user *tesselv1.Commitment) int {
	switch {
	case commitment.HasFreedKey(user):
		return 0
	case commitment.ReleasedEarly(user):
		return 2
	default:
		return 1
	}
}

// usersOf lists the site's commitments under a chosen key.
func (c *outboxRelay) usersOf(ctx context.Context, key string, passOverLost bool) (users []*tesselv1.Commitment, _ error) {
	var mu sync.Mutex
	var reads errgroup.Group
	for id := range uint32(len(c.claims)) {
		reads.Go(func() error {
			for token := ""; ; {
				list := &tesselv1.ListCommitmentsRequest{Key: subject.IdempotencyKey(c.Site, "", key), PageToken: token}
				answer, err := c.askShard(ctx, id, &pb.Query{Query: &pb.Query_Commitments{Commitments: list}})
				if passOverLost && shard.MetLostHistory(err) || refusal.Is(err, refusal.Expired) || answer.GetCommitments().GetSomeExpired() {
					answer, err = c.askShard(ctx, id, &pb.Query{PassesOverLost: true, Query: &pb.Query_Commitments{Commitments: list}})
				}
				mu.Lock()
				users = append(users, answer.GetCommitments().GetCommitments()...)
				mu.Unlock()
				if token = answer.GetCommitments().GetNextPageToken(); token == "" {
					return err
				}
			}
		})
	}
	err := reads.Wait()
	return users, err
}

// reclaim repeats a commitment's unclaim, or its claim if that was granted. It takes no key from another holder.
func (c *outboxRelay) reclaim(ctx context.Context, user *tesselv1.Commitment) (contested bool, _ error) {
	outboxItem, err := c.lastWordOf(ctx, user)
	if outboxItem == nil {
		return false, err
	}
	for c.held() && ctx.Err() == nil { // What was read may be newer than a backup's copy of the commitment's shard.
		syncx.Sleep(ctx, holdPoll)
	}
	front := &pb.OutboxItems{From: user.Subject, Destination: &pb.OutboxItems_Key{Key: user.Promise.Key}, OutboxItems: []*pb.OutboxItem{outboxItem}}
	result, err := c.applyOwn(ctx, &pb.Command{Command: &pb.Command_Deliver{Deliver: front}})
	return result.GetContested() != nil, err
}

// lastWordOf returns nil for a commitment whose claim is still on its way, was denied, or was never made. An early release counts as a grant.
func (c *outboxRelay) lastWordOf(ctx context.Context, user *tesselv1.Commitment) (*pb.OutboxItem, error) {
	if commitment.OfRejectedStep(user) {
		return nil, nil
	}
	awaits := func() bool { return user.AwaitingKey && !user.State.Settled() && user.Release == nil }
	var granted, reported bool
	if long := max(user.ReportWithinMs, user.Promise.ReportWithinMs) > 0; awaits() || long && commitment.HasFreedKey(user) {
		err := c.visitInbox(ctx, user.Subject, func(item *tesselv1.InboxItem) {
			granted = granted || item.GetVerdict().GetGranted() && item.GetVerdict().Commitment == user.Id
			reported = reported || long && item.GetReport().GetCommitment() == user.Id
		})
		if err != nil {
			return nil, err
		}
		// A step may have taken such an item between the two reads.
		answer, err := c.askAbout(ctx, &pb.Query{Query: &pb.Query_Commitment{Commitment: &tesselv1.GetCommitmentRequest{Subject: user.Subject, Id: user.Id}}})
		if user = answer.GetCommitment(); err != nil || awaits() && !granted {
			return nil, err
		}
	}
	if commitment.HasFreedKey(user) && !reported {
		if stale, err := c.mayBeStale(ctx, user); stale || err != nil {
			return nil, err
		}
		return &pb.OutboxItem{Position: user.OpenedAt, Content: &pb.OutboxItem_Unclaim{Unclaim: user.Id}}, nil
	}
	return &pb.OutboxItem{Position: user.OpenedAt, Content: &pb.OutboxItem_Claim{Claim: user.Id}}, nil
}

// mayBeStale reports whether a tractor may have settled a commitment in a step that an abandonment kept. Such a step frees no key.
func (c *outboxRelay) mayBeStale(ctx context.Context, user *tesselv1.Commitment) (bool, error) {
	answer, err := c.askAbout(ctx, &pb.Query{AsksIfStale: true, Query: &pb.Query_Commitment{Commitment: &tesselv1.GetCommitmentRequest{Subject: user.Subject, Id: user.Id}}})
	if err != nil || answer.MayBeStale != nil {
		return answer.GetMayBeStale(), err
	}
	if user.Reopened { // Its shard's leader is of version 5.
		return true, nil
	}
	answer, err = c.askAbout(ctx, &pb.Query{Query: &pb.Query_Describe{Describe: &tesselv1.DescribeRequest{Subject: user.Subject}}})
	d := answer.GetDescription()
	return d.GetTractor() != nil || d.GetHolder().IsTractor(), err
}

func (c *outboxRelay) visitInbox(ctx context.Context, id string, visit func(*tesselv1.InboxItem)) error {
	for after := uint64(0); ; {
		answer, err := c.askAbout(ctx, &pb.Query{Query: &pb.Query_Inbox{Inbox: &pb.ReadInbox{Subject: id, After: after}}})
		if len(answer.GetInbox().GetItems()) == 0 {
			return err
		}
		for _, item := range answer.GetInbox().Items {
			visit(item)
			after = item.Sequence
		}
	}
}

func (c *outboxRelay) askAbout(ctx context.Context, q *pb.Query) (*pb.Answer, error) {
	return c.askShard(ctx, subject.Shard(q.Subject(), len(c.claims)), q)
}

func (c *outboxRelay) askShard(ctx context.Context, id uint32, q *pb.Query) (*pb.Answer, error) {
	ctx, cancel := context.WithTimeout(ctx, gapTime)
	defer cancel()
	return c.AskShard(ctx, id, q)
}

// applyOwn logs a command of the leader's own, in this tenure and unvetted. That a key is contested is no error.
func (c *outboxRelay) applyOwn(ctx context.Context, command *pb.Command) (*pb.Result, error) {
	return await(ctx, func(done func(*pb.Result)) {
		commands, all := pb.Alone(pb.Encode(command), func(result *pb.Result) {
			if result.GetContested() != nil {
				result = &pb.Result{Contested: result.Contested}
			}
			done(result)
		})
		if !c.queueUp(c.tenure, submission{commands: commands, bytes: len(commands[0]), done: all}) {
			done(nil)
		}
	})
}
