package gateway

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

// lossTime is how long a shard may take over its part, for which it may have to ask other servers and the archive.
const lossTime = 20 * time.Second

// shardLosses has each shard's part of a site's record.
type shardLosses []*tesselv1.Loss

// GetLoss says what a loss has left for an operator to decide.
func (a admin) GetLoss(ctx context.Context, req *tesselv1.GetLossRequest) (*tesselv1.Loss, error) {
	at, refused := a.site(cmp.Or(req.Site, a.home.Name))
	if refused != nil {
		return nil, refused
	}
	parts, err := askLoss(ctx, at, func(uint32) *pb.AskLoss { return &pb.AskLoss{ListsWaiting: true} })
	return parts.joined(at), err
}

// CloseLoss changes nothing while a tractor is awaited, and closes no shard's part until every shard has its keys.
func (a admin) CloseLoss(ctx context.Context, req *tesselv1.CloseLossRequest) (*tesselv1.Loss, error) {
	if req.NoKeysMissing == (len(req.Keys) > 0) && !req.StaysOpen {
		return nil, refusal.New(refusal.Invalid, "give either the keys that outside systems have seen, or no_keys_missing")
	}
	at, parts, err := a.lossToRuleOn(ctx, req)
	if err != nil {
		return nil, err
	}
	keys, _, refused := keysByShard(at, at.Name, req.Keys)
	if refused = cmp.Or(refused, parts.joined(at).CheckClosable()); refused != nil {
		return nil, refused
	}
	if req.WriteOff { // First, since an import reads the sealed keys.
		written, err := parts.rule(ctx, at, req, &pb.LossRuling{Ruling: &pb.LossRuling_WriteOff{WriteOff: new(pb.WriteOff)}})
		if err != nil {
			return nil, err
		}
		parts = written
	}
	if err := importKeys(ctx, at, keys, false); err != nil {
		return nil, err
	}
	if req.StaysOpen {
		return parts.joined(at), nil
	}
	closed, err := parts.rule(ctx, at, req, &pb.LossRuling{Ruling: &pb.LossRuling_Close{Close: true}})
	for id, part := range closed {
		part.WrittenOff = parts[id].WrittenOff // An unfinished site tells of those only once.
	}
	return closed.joined(at), err
}

// AllowUndated ends the refusals as needs_date.
func (a admin) AllowUndated(ctx context.Context, req *tesselv1.AllowUndatedRequest) (*tesselv1.Loss, error) {
	at, parts, err := a.lossToRuleOn(ctx, req)
	if err != nil {
		return nil, err
	}
	parts, err = parts.rule(ctx, at, req, &pb.LossRuling{Ruling: &pb.LossRuling_AllowUndated{AllowUndated: true}})
	return parts.joined(at), err
}

// ImportKeys makes chosen keys used for good.
func (a admin) ImportKeys(ctx context.Context, req *tesselv1.ImportKeysRequest) (*tesselv1.ImportKeysResponse, error) {
	at, refused := a.site(cmp.Or(req.Site, a.home.Name))
	if refused != nil {
		return nil, refused
	}
	from := cmp.Or(req.FromSite, at.Name)
	keys, skipped, refused := keysByShard(at, from, req.Keys)
	switch {
	case refused != nil:
		return nil, refused
	case req.Complete && from == at.Name:
		return nil, refusal.New(refusal.Invalid, "complete needs from_site, which is the site that had the keys")
	case req.Complete && (at.Name != a.home.Name || a.completeImport == nil):
		return nil, refusal.New(refusal.Invalid, "only a server of %s itself can complete an import", at.Name)
	}
	if err := importKeys(ctx, at, keys, from != at.Name); err != nil {
		return nil, err
	}
	if req.Complete {
		if err := a.completeImport(from); err != nil {
			return nil, err
		}
	}
	return &tesselv1.ImportKeysResponse{Used: uint32(len(req.Keys) - skipped), Skipped: uint32(skipped)}, nil
}

// lossDecision is an operator's word on a loss.
type lossDecision interface {
	GetSite() string
	GetLossUnixMs() int64
	GetBy() string
	GetReason() string
}

func (a admin) lossToRuleOn(ctx context.Context, req lossDecision) (*Site, shardLosses, error) {
	if strings.TrimSpace(req.GetBy()) == "" || strings.TrimSpace(req.GetReason()) == "" {
		return nil, nil, refusal.New(refusal.Invalid, "a decision on a loss needs by and reason")
	}
	at, refused := a.site(cmp.Or(req.GetSite(), a.home.Name))
	if refused = cmp.Or(refused, checkName("by", req.GetBy()), checkReason(req.GetReason())); refused != nil {
		return nil, nil, refused
	}
	parts, err := askLoss(ctx, at, func(uint32) *pb.AskLoss { return new(pb.AskLoss) })
	if err != nil {
		return nil, nil, err
	}
	if last := parts.joined(at).UnixMs; last != req.GetLossUnixMs() {
		return nil, nil, refusal.New(refusal.WrongState, "the site's last loss is %d, and not %d; look at it again", last, req.GetLossUnixMs())
	}
	return at, parts, nil
}

// rule names to each shard the loss that it had when it was asked.
func (parts shardLosses) rule(ctx context.Context, at *Site, req lossDecision, ruling *pb.LossRuling) (shardLosses, error) {
	return askLoss(ctx, at, func(id uint32) *pb.AskLoss {
		ask := &pb.AskLoss{ListsWaiting: ruling.GetWriteOff() == nil}
		if parts[id].UnixMs != 0 || len(parts[id].OpenShards) > 0 || ruling.GetWriteOff() != nil {
			ask.Ruling = &pb.LossRuling{UnixMs: parts[id].UnixMs, By: req.GetBy(), Reason: req.GetReason(), Ruling: ruling.Ruling}
		}
		return ask
	})
}

// askLoss asks every shard for which it is given a question. After an error it returns nil.
func askLoss(ctx context.Context, at *Site, question func(id uint32) *pb.AskLoss) (shardLosses, error) {
	parts := make(shardLosses, at.Shards)
	asking, ctx := errgroup.WithContext(ctx)
	for id := range uint32(at.Shards) {
		if ask := question(id); ask != nil {
			asking.Go(func() error {
				answer, err := shard{at.Backend, id}.query(ctx, &pb.Query{Query: &pb.Query_Loss{Loss: ask}, WaitMs: uint32(lossTime.Milliseconds())})
				if parts[id] = answer.GetLoss(); err == nil && parts[id] == nil || refusal.Is(err, refusal.Invalid) && ask.Ruling == nil {
					return refusal.New(refusal.WrongState, "shard %d gives no record of a loss; ask a server, and upgrade any that runs an earlier version: %v", id, err)
				}
				return err
			})
		}
	}
	if err := asking.Wait(); err != nil {
		return nil, err
	}
	return parts, nil
}

// joined is nil if there are no parts.
func (parts shardLosses) joined(at *Site) *tesselv1.Loss {
	if parts == nil {
		return nil
	}
	last := slices.MaxFunc(parts, func(a, b *tesselv1.Loss) int { return cmp.Compare(a.UnixMs, b.UnixMs) })
	loss := &tesselv1.Loss{Site: at.Name, UnixMs: last.UnixMs, SinceUnixMs: last.SinceUnixMs, ClosedBy: last.ClosedBy, ClosedReason: last.ClosedReason}
	for _, part := range parts {
		if part.UnixMs == last.UnixMs || len(part.OpenShards) > 0 {
			loss.SinceUnixMs = min(loss.SinceUnixMs, part.SinceUnixMs)
		}
		loss.NeedsDatesUntilUnixMs = max(loss.NeedsDatesUntilUnixMs, part.NeedsDatesUntilUnixMs)
		loss.OpenShards, loss.AwaitedTractors = append(loss.OpenShards, part.OpenShards...), append(loss.AwaitedTractors, part.AwaitedTractors...)
		loss.Waiting, loss.WrittenOff = append(loss.Waiting, part.Waiting...), append(loss.WrittenOff, part.WrittenOff...)
	}
	return loss
}

// keysByShard takes keys as they were chosen, or as an outside system has them from some site.
func keysByShard(at *Site, from string, given []string) (keys [][]string, skipped int, _ *tesselv1.Refusal) {
	if len(given) > limits.ImportedKeys {
		return nil, 0, refusal.New(refusal.TooLarge, "there are %d keys; the limit is %d a call, so give the others to ImportKeys first", len(given), limits.ImportedKeys)
	}
	keys = make([][]string, at.Shards)
	for _, text := range given {
		meant, err := subject.KeysMeant(from, text)
		if err != nil {
			return nil, 0, refusal.New(refusal.Invalid, "%v", err)
		}
		if len(meant) == 0 {
			skipped++
		}
		for _, key := range meant {
			id := subject.Shard(key, at.Shards)
			keys[id] = append(keys[id], key)
		}
	}
	return keys, skipped, nil
}

func importKeys(ctx context.Context, at *Site, keys [][]string, usedElsewhere bool) error {
	_, err := askLoss(ctx, at, func(id uint32) *pb.AskLoss {
		if len(keys[id]) == 0 {
			return nil
		}
		return &pb.AskLoss{Ruling: &pb.LossRuling{Ruling: &pb.LossRuling_Keys{Keys: &pb.ImportedKeys{Keys: keys[id], UsedElsewhere: usedElsewhere}}}}
	})
	return err
}
