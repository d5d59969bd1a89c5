package node

import (
	"context"
	"slices"
	"sync"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

// queryWithHost never says that a request is not known while a host has it, of which its shard knows nothing.
// A run whose host does not answer may have it until that run is fenced.
func (b backend) queryWithHost(ctx context.Context, shard uint32, q *pb.Query) (*pb.Answer, error) {
	answer, err := b.Router.Query(ctx, shard, q)
	ask, outcome := q.GetOutcome(), answer.GetOutcome()
	if !q.AsksHost || outcome == nil || outcome.Receipt != nil || outcome.Superseded {
		return answer, err
	}
	runs := slices.DeleteFunc(slices.Clone(outcome.Runs), func(run *pb.Run) bool { return outcome.Holder != 0 && run.Id != outcome.Holder })
	hosts := b.mayHave(ask.Subject, outcome, runs)
	has, answered := make([]bool, len(hosts)), make([]bool, len(hosts))
	before := b.node.roster.View()
	var asking sync.WaitGroup
	for i, host := range hosts {
		inquiry := &pb.Inquiry{Asked: host, Subject: ask.Subject, RequestId: ask.RequestId, Sequence: ask.Sequence}
		if outcome.TractorBoot != 0 {
			inquiry.Asked, inquiry.TractorBoot = outcome.LinkedTo, outcome.TractorBoot
		}
		asking.Go(func() { has[i], answered[i] = b.node.inquiries.put(ctx, inquiry) })
	}
	asking.Wait()
	// It may have been saved since the first answer.
	answer, err = b.Router.Query(ctx, shard, q)
	now := answer.GetOutcome()
	switch {
	case now.GetReceipt() != nil || now.GetSuperseded():
		return answer, err
	case slices.Contains(has, true):
		return nil, errUnderWay(ask.RequestId, hosts[slices.Index(has, true)])
	case now.GetTractorBoot() != 0 && now.TractorBoot != outcome.TractorBoot:
		return nil, errUnderWay(ask.RequestId, now.Host)
	}
	for _, run := range runs {
		// A host that has restarted cannot speak for a step that it had sent before.
		_, heard := before.Heard[run.Host.Name]
		denied := answered[slices.Index(hosts, run.Host.Name)] && (!heard || before.Hears(run.Host))
		if !denied && slices.ContainsFunc(now.GetRuns(), func(live *pb.Run) bool { return live.Id == run.Id }) {
			return nil, errUnderWay(ask.RequestId, run.Host.Name)
		}
	}
	return answer, err
}

func errUnderWay(id, host string) error {
	return refusal.New(refusal.Unavailable, "request %q may be under way on %s, whose answer is not known yet", id, host)
}

// mayHave lists the hosts that may have a subject's request. With no holder, any that runs the kind may be taking
// the subject up with it: it was routed by the hosts that were heard then, and not now.
func (b backend) mayHave(id string, outcome *pb.Outcome, runs []*pb.Run) (hosts []string) {
	for _, run := range runs {
		hosts = append(hosts, run.Host.Name)
	}
	if outcome.Host != "" {
		hosts = append(hosts, outcome.Host)
	} else {
		parsed, _ := subject.Parse(id)
		for name, member := range b.node.roster.View().Heard {
			if member.Runs(parsed.Kind) {
				hosts = append(hosts, name)
			}
		}
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}
