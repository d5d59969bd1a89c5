package node

import (
	"context"
	"slices"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

// queryWithHost never says that a request is not known while a host has it, of which its shard knows nothing.
func (b backend) queryWithHost(ctx context.Context, shard uint32, q *pb.Query) (*pb.Answer, error) {
	answer, err := b.Router.Query(ctx, shard, q)
	ask, outcome := q.GetOutcome(), answer.GetOutcome()
	if !q.AsksHost || outcome == nil || outcome.Receipt != nil || outcome.Superseded {
		return answer, err
	}
	hosts := []string{outcome.Host}
	if outcome.Host == "" { // It may be taking the subject up with this very request.
		view := b.node.roster.View()
		id, _ := subject.Parse(ask.Subject)
		hosts = slices.Compact([]string{view.Leaders[shard].Link.Name, view.Choose(ask.Subject, id.Kind, "")})
	}
	for _, host := range hosts {
		if b.node.inquiries.put(ctx, &pb.Inquiry{Asked: host, Subject: ask.Subject, RequestId: ask.RequestId, Sequence: ask.Sequence}) {
			err = refusal.New(refusal.Unavailable, "request %q may be under way on %s, whose answer is not known yet", ask.RequestId, host)
		}
	}
	// It may have been saved since the first answer.
	answer, failed := b.Router.Query(ctx, shard, q)
	if outcome = answer.GetOutcome(); err != nil && outcome.GetReceipt() == nil && !outcome.GetSuperseded() {
		return nil, err
	}
	return answer, failed
}
