package replica

import (
	"context"
	"slices"

	"github.com/tessel-freight/tessel/internal/core/pb"
)

// After a failover a shard's callers all ask again at once. These answer from memory for a whole batch of their subjects.

// AnswersAtHand is Query for a host's relaxed loads and lookups. It leaves nil for each that would have to wait,
// as for the disk, and returns nil if this server does not lead the shard.
func (s *Set) AnswersAtHand(ctx context.Context, shard uint32, queries []*pb.Query) []*pb.Answer {
	r, t := s.led(shard)
	if t == nil {
		return nil
	}
	validity, runs := pb.ValidFrom(t.term, t.clock(r.Clock.Uptime())), r.state.Runs()
	answers := r.state.AnswersAtHand(queries)
	for i, q := range queries {
		// The leader may wait to hear what became of the hosts of a trial.
		if answers[i] == nil || !q.Relaxed || q.Reader || q.AsksHost || len(answers[i].GetImage().GetTrials()) > 0 {
			answers[i] = nil
		} else if answers[i] = r.asLeader(ctx, t, q, t.withRuns(q, answers[i], runs)); q.WantsValidity {
			answers[i].Validity = validity
		}
	}
	return answers
}

// AuthoritiesAtHand is Authority for many subjects, in the same way. It too waits for a fence that is on its way.
func (s *Set) AuthoritiesAtHand(shard uint32, subjects []string) []*pb.Authority {
	r, t := s.led(shard)
	if t == nil {
		return nil
	}
	fences := t.fences.Load()
	authorities := r.state.AuthoritiesAtHand(subjects)
	if fences != nil && slices.ContainsFunc(authorities, func(a *pb.Authority) bool { return fences.await(a.GetHolder().GetId()) }) {
		return r.state.AuthoritiesAtHand(subjects)
	}
	return authorities
}
