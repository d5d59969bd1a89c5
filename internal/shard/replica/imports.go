package replica

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/shard"
)

// importTime bounds the wait for one key's sealed rows.
const importTime = 10 * time.Second

// importKeys makes some of the shard's keys used for good.
func (c *outboxRelay) importKeys(ctx context.Context, imported *pb.ImportedKeys) error {
	keys := imported.Keys
	claims := &pb.Claims{Keys: keys}
	for range keys {
		claims.Subjects, claims.Commitments = append(claims.Subjects, shard.ImporterSubject), append(claims.Commitments, shard.ImporterCommitment)
	}
	free, _ := c.applyOwn(ctx, &pb.Command{Command: &pb.Command_Claims{Claims: claims}}) // Whatever that leaves is tried by itself.
	work, ctx := errgroup.WithContext(ctx)
	work.SetLimit(reclaimsAtOnce)
	for i, key := range keys {
		if granted := free.GetGranted(); i >= len(granted) || !granted[i] {
			work.Go(func() error { return c.importHeldKey(ctx, key, imported.UsedElsewhere) })
		}
	}
	return work.Wait()
}

// importHeldKey takes a key from a holder that might give it up, or be granted it late. Lost steps may have let another use it.
func (c *outboxRelay) importHeldKey(ctx context.Context, key string, usedElsewhere bool) error {
	front := &pb.OutboxItems{From: shard.ImporterSubject, Destination: &pb.OutboxItems_Key{Key: key}, OutboxItems: []*pb.OutboxItem{
		{Position: 1, Content: &pb.OutboxItem_Claim{Claim: shard.ImporterCommitment}},
	}}
	for try, began := 1, c.Clock.Uptime(); ; try++ {
		result, err := c.applyOwn(ctx, &pb.Command{Command: &pb.Command_Deliver{Deliver: front}})
		holder := result.GetContested()
		if holder != nil && usedElsewhere { // First, since a repeat of the import would not meet this holder again.
			if err := c.cancelUnreleased(ctx, holder); err != nil {
				return refusal.New(refusal.Unavailable, "the key %q cannot be imported yet: %s", key, refusal.From(err).Reason)
			}
		}
		switch {
		case holder != nil && c.keepsForGood(ctx, holder), holder == nil && err == nil && isGranted(result.Delivered):
			return nil
		case holder != nil:
			front.Holder = &pb.HolderWord{Of: holder, GaveUp: true}
		case err == nil:
			return refusal.New(refusal.Internal, "the import of the key %q was denied", key)
		case c.Clock.Uptime()-began > importTime || !syncx.Sleep(ctx, recheckRetry.After(try)):
			return refusal.New(refusal.Unavailable, "the key %q cannot be imported yet: %s", key, refusal.From(err).Reason)
		}
	}
}

func isGranted(d *pb.Delivered) bool { return len(d.GetVerdicts()) == 1 && d.Verdicts[0].Granted }

// keepsForGood lets later denials go on naming the commitment that used a key. One that cannot be read may not keep it.
func (c *outboxRelay) keepsForGood(ctx context.Context, holder *pb.KeyHolder) bool {
	user, _ := c.commitmentOf(ctx, holder)
	return user.GetState().Settled() && !commitment.HasFreedKey(user)
}

// cancelUnreleased stops a holder that was granted its key while this site did not know that another had used it.
func (c *outboxRelay) cancelUnreleased(ctx context.Context, holder *pb.KeyHolder) error {
	user, err := c.commitmentOf(ctx, holder)
	switch {
	case refusal.Is(err, refusal.NotFound), refusal.Is(err, refusal.Expired):
		return nil
	case err != nil, user.GetState().Settled(), user.GetRelease() != nil:
		return err
	}
	wish := &tesselv1.CancelWish{Commitment: holder.Commitment, By: "tessel keys import", Reason: "another site has used its key"}
	post := &pb.Post{Subject: holder.Subject, Item: &tesselv1.InboxItem{Item: &tesselv1.InboxItem_Cancel{Cancel: wish}}}
	_, err = await(ctx, func(done func(*pb.Result)) {
		c.Submit(subject.Shard(holder.Subject, len(c.claims)), &pb.Command{Command: &pb.Command_Post{Post: post}}, done)
	})
	return err
}

func (c *outboxRelay) commitmentOf(ctx context.Context, holder *pb.KeyHolder) (*tesselv1.Commitment, error) {
	ctx, cancel := context.WithTimeout(ctx, holderTime)
	defer cancel()
	which := &tesselv1.GetCommitmentRequest{Subject: holder.Subject, Id: holder.Commitment}
	answer, err := c.askAbout(ctx, &pb.Query{WithoutData: true, Query: &pb.Query_Commitment{Commitment: which}})
	return answer.GetCommitment(), err
}
