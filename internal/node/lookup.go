package node

import (
	"context"

	"golang.org/x/sync/errgroup"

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
	var asking errgroup.Group
	for _, host := range b.mayHave(ask.Subject, outcome.Host) {
		asking.Go(func() error {
			inquiry := &pb.Inquiry{Asked: host, Subject: ask.Subject, RequestId: ask.RequestId, Sequence: ask.Sequence}
			if outcome.TractorBoot != 0 {
				inquiry.Asked, inquiry.TractorBoot = outcome.LinkedTo, outcome.TractorBoot
			}
			if b.node.inquiries.put(ctx, inquiry) {
				return errUnderWay(ask.RequestId, host)
			}
			return nil
		})
	}
	err = asking.Wait()
	// It may have been saved since the first answer.
	answer, failed := b.Router.Query(ctx, shard, q)
	switch now := answer.GetOutcome(); {
	case now.GetReceipt() != nil || now.GetSuperseded():
	case err != nil:
		return nil, err
	case now.GetTractorBoot() != 0 && now.TractorBoot != outcome.TractorBoot:
		return nil, errUnderWay(ask.RequestId, now.Host)
	}
	return answer, failed
}

func errUnderWay(id, host string) error {
	return refusal.New(refusal.Unavailable, "request %q may be under way on %s, whose answer is not known yet", id, host)
}

// mayHave lists the hosts that may have a subject's request. With no holder, any that runs the kind may be taking
// the subject up with it: it was routed by the hosts that were heard then, and not now.
func (b backend) mayHave(id, holder string) (hosts []string) {
	if holder != "" {
		return []string{holder}
	}
	parsed, _ := subject.Parse(id)
	for name, member := range b.node.roster.View().Heard {
		if member.Runs(parsed.Kind) {
			hosts = append(hosts, name)
		}
	}
	return hosts
}
