package gateway

import (
	"cmp"
	"context"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// GetExpiry says how much of a site's history has expired, and how much is due.
func (a admin) GetExpiry(ctx context.Context, req *tesselv1.GetExpiryRequest) (*tesselv1.Expiry, error) {
	at, refused := a.site(cmp.Or(req.Site, a.home.Name))
	if refused != nil {
		return nil, refused
	}
	expiry, _, err := askExpiry(ctx, at)
	return expiry, err
}

// ConfirmExpiry lets a site's history expire after the period that all its servers have.
func (a admin) ConfirmExpiry(ctx context.Context, req *tesselv1.ConfirmExpiryRequest) (*tesselv1.Expiry, error) {
	at, refused := a.site(cmp.Or(req.Site, a.home.Name))
	if refused != nil {
		return nil, refused
	}
	expiry, offers, err := askExpiry(ctx, at)
	switch {
	case err != nil:
		return nil, err
	case req.PeriodMs == 0:
	case req.PeriodMs != expiry.PeriodMs:
		return nil, refusal.New(refusal.WrongState, "the servers' keep_history is %v, and not %v", time.Duration(expiry.PeriodMs)*time.Millisecond, time.Duration(req.PeriodMs)*time.Millisecond)
	case len(expiry.OtherServers) > 0:
		return nil, refusal.New(refusal.WrongState, "every server needs the same keep_history, and these have another or none: %s", strings.Join(expiry.OtherServers, ", "))
	}
	for id, offer := range offers {
		offer.PeriodMs = req.PeriodMs
		if _, err := (shard{at.Backend, uint32(id)}).command(ctx, &pb.Command{Command: &pb.Command_KeepHistory{KeepHistory: offer}}); err != nil {
			return nil, err
		}
	}
	expiry, _, err = askExpiry(ctx, at)
	for _, part := range expiry.GetShards() {
		part.Hold, part.ArchiveHold = "", "" // They are from before this word.
	}
	return expiry, err
}

// askExpiry also gives the word that each shard would take, but for its period.
func askExpiry(ctx context.Context, at *Site) (*tesselv1.Expiry, []*pb.KeepHistory, error) {
	parts := make([]*pb.ExpiryStanding, at.Shards)
	asking, ctx := errgroup.WithContext(ctx)
	for id := range uint32(at.Shards) {
		asking.Go(func() error {
			answer, err := shard{at.Backend, id}.query(ctx, &pb.Query{Query: &pb.Query_ExpiryStanding{ExpiryStanding: true}})
			if parts[id] = answer.GetExpiryStanding(); err == nil && parts[id] == nil || refusal.Is(err, refusal.Invalid) {
				return refusal.New(refusal.WrongState, "the leader of shard %d runs an earlier version, which knows of no expiry", id)
			}
			return err
		})
	}
	if err := asking.Wait(); err != nil {
		return nil, nil, err
	}
	all, offers := parts[0].Expiry, []*pb.KeepHistory{parts[0].Offer}
	for _, part := range parts[1:] {
		all.Shards, offers = append(all.Shards, part.Expiry.GetShards()...), append(offers, part.Offer)
	}
	all.Site = at.Name
	return all, offers, nil
}
