package replica

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/shard"
)

// After the finish, a leader repeats each claim that its own shard's commitments were granted, in case version 5 sealed the key without its row.
// A repeat changes nothing where the row is, and no key is ever freed here.
const (
	// recheckRate is the claims a second of all the shards that a server leads. Listing listedPerClaim commitments counts as one.
	recheckRate    = 200
	listedPerClaim = 32
	recheckPage    = 256
	// recheckSavedEvery bounds the work that a new leader repeats.
	recheckSavedEvery = 30 * time.Second
)

var recheckRetry = syncx.Backoff{First: 50 * time.Millisecond, Last: gapRetry}

func (r *Replica) recheckKeys(ctx context.Context, t *tenure) {
	for !shard.RechecksKeys(r.state.Rules()) {
		if !syncx.Sleep(ctx, upgradeRecheck) {
			return
		}
	}
	progress, err := r.state.KeyRecheck()
	if err != nil || progress.Done {
		return
	}
	c, wentAhead := t.outboxRelay, false
	for savedAt := r.Clock.Uptime(); !progress.Done && ctx.Err() == nil; {
		next, err := c.recheckPage(ctx, progress, false)
		if writtenOff := c.lost.noteRecheck(shard.MetLostHistory(err)); writtenOff { // It has been past the loss by now.
			next, err = &pb.KeyRecheck{Done: true}, nil
		}
		if now := r.Clock.Uptime(); err == nil && (next.Done || now-savedAt >= recheckSavedEvery) {
			savedAt = now
			_, err = c.applyOwn(ctx, &pb.Command{Command: &pb.Command_KeyStep{KeyStep: &pb.KeyStep{Step: &pb.KeyStep_Recheck{Recheck: next}}}})
		}
		switch c.noteResend(resending{site: c.Site, recheck: true}, err); {
		case err == nil:
			progress = next
		case shard.MetLostHistory(err) && !wentAhead:
			c.recheckPastLosses(ctx, progress)
			wentAhead = true
		default:
			syncx.Sleep(ctx, gapRetry)
		}
	}
	if progress.Done {
		r.Log.Info("the keys that were used before the upgrade are checked", "shard", r.shard)
	}
}

// recheckPastLosses records no progress, since a lost segment may be put back.
func (c *outboxRelay) recheckPastLosses(ctx context.Context, at *pb.KeyRecheck) {
	for !at.Done {
		if next, err := c.recheckPage(ctx, at, true); err == nil {
			at = next
		} else if !syncx.Sleep(ctx, gapRetry) {
			return
		}
	}
}

func (c *outboxRelay) recheckPage(ctx context.Context, from *pb.KeyRecheck, passOverLost bool) (*pb.KeyRecheck, error) {
	list := &tesselv1.ListCommitmentsRequest{PageToken: from.PageToken, Limit: recheckPage}
	answer, err := c.askShard(ctx, c.shard, &pb.Query{Reader: true, PassesOverLost: passOverLost, Query: &pb.Query_Commitments{Commitments: list}})
	if err != nil {
		return nil, err
	}
	page := answer.GetCommitments()
	work, ctx := errgroup.WithContext(ctx)
	work.Go(func() error { return c.rechecks.WaitN(ctx, 1+len(page.GetCommitments())/listedPerClaim) })
	for _, user := range page.GetCommitments() {
		if user.Promise.GetKey() != "" && !commitment.ReleasedEarly(user) { // No version before this one granted that its key.
			work.Go(func() error { return c.claimAgain(ctx, user) })
		}
	}
	return &pb.KeyRecheck{PageToken: page.GetNextPageToken(), Done: page.GetNextPageToken() == ""}, work.Wait()
}

// claimAgain tries for a while, since a claim is put off while its row comes from the archive.
func (c *outboxRelay) claimAgain(ctx context.Context, user *tesselv1.Commitment) error {
	if err := c.rechecks.Wait(ctx); err != nil {
		return err
	}
	outboxItem, err := c.lastWordOf(ctx, user)
	if outboxItem.GetClaim() == "" {
		return err
	}
	front := &pb.OutboxItems{From: user.Subject, Destination: &pb.OutboxItems_Key{Key: user.Promise.Key}, OutboxItems: []*pb.OutboxItem{outboxItem}}
	for try, began := 1, c.Clock.Uptime(); ; try++ {
		for c.held() && ctx.Err() == nil {
			syncx.Sleep(ctx, holdPoll)
		}
		_, err = await(ctx, func(done func(*pb.Result)) {
			c.Deliver(front.CloneVT(), func(result *pb.Result) {
				if result.GetContested() != nil { // The key is held, which is all that matters now.
					result = pb.Accepted
				}
				done(result)
			})
		})
		if err == nil || c.Clock.Uptime()-began > gapTime || !syncx.Sleep(ctx, recheckRetry.After(try)) {
			return err
		}
	}
}
