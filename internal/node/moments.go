package node

import (
	"context"
	"sync"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/core/version"
)

// Each delivery between sites tells either shard how far the other has come. A shard does not know its own number or its site's id.

// keepsMoments is asked of a guest, about the site that it visits.
func (n *lifetime) keepsMoments() bool { return n.maps.Map().Active() >= version.NotesOrigins }

// labelMoments completes the moments of a delivery and of its receipt, or leaves them out for a site that would not know them.
func (n *lifetime) labelMoments(outboxItems *pb.OutboxItems, guest *lifetime, shard uint32, done func(*pb.Result)) func(*pb.Result) {
	if outboxItems.FromMoment == nil || !guest.keepsMoments() {
		outboxItems.FromMoment = nil
		return done
	}
	outboxItems.FromMoment.SiteId, outboxItems.FromMoment.Shard = n.maps.Map().GetSiteId(), subject.Shard(outboxItems.From, n.cfg.Shards)
	siteID := guest.maps.Map().GetSiteId()
	return func(result *pb.Result) {
		if theirs := result.GetDelivered().GetToMoment(); theirs != nil {
			theirs.SiteId, theirs.Shard = siteID, shard
		}
		done(result)
	}
}

// askSite is as in replica.Outside.
func (n *lifetime) askSite(ctx context.Context, site string, q *pb.Query) (answers []*pb.Answer, all bool) {
	guest := n.visits.to(site)
	if guest == nil || !guest.keepsMoments() {
		return nil, false
	}
	var mu sync.Mutex
	var asking sync.WaitGroup
	leaders := guest.roster.View().Leaders
	for shard := range uint32(guest.cfg.Shards) {
		if leaders[shard].Term == 0 {
			continue
		}
		asking.Go(func() {
			if answer, err := guest.router.Query(ctx, shard, q.CloneVT()); err == nil && answer.GetRefusal() == nil {
				mu.Lock()
				defer mu.Unlock()
				answers = append(answers, answer)
			}
		})
	}
	asking.Wait()
	return answers, len(answers) == guest.cfg.Shards
}
