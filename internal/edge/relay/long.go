package relay

import (
	"context"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// A tractor of version 4 would take a long target's acceptance for success. It calls only once the release is saved,
// and asks once more unless the same step opened the commitment. So it is kept waiting at those two points.

func (l *link) misreadsLongTargets(tractor caller) bool {
	return len(l.LongTargets) > 0 && tractor.version < commitment.KnowsLongActions
}

func (c caller) lacksLongActions() *tesselv1.Refusal {
	return refusal.AwaitsTractor("a long action", commitment.KnowsLongActions, c.name, c.version)
}

// startsLongTarget reports whether one step of an upload both opens and releases a call to one.
func (l *link) startsLongTarget(upload *pb.Upload) bool {
	for _, raw := range upload.Entries {
		var entry tesselv1.Entry
		if entry.UnmarshalVTUnsafe(raw) != nil {
			return false // The shard saves nothing from here on.
		}
		long := map[string]bool{}
		for _, change := range entry.Commitments {
			if promise := change.GetOpen(); promise != nil {
				long[change.Id] = l.LongTargets.Has(upload.Subject, promise.Action)
			} else if change.GetRelease() && long[change.Id] {
				return true
			}
		}
	}
	return false
}

// confirmUnlessLong refuses as unavailable, since the tractor then asks again without writing a step.
func (l *link) confirmUnlessLong(c *pb.Command, from caller, answer func(*pb.Down)) {
	ctx, cancel := context.WithTimeout(l.ctx, queryTime)
	defer cancel()
	ask := &tesselv1.GetCommitmentRequest{Subject: from.subject, Id: c.GetConfirm().Commitment}
	found, err := l.Site.Query(ctx, from.shard, &pb.Query{Query: &pb.Query_Commitment{Commitment: ask}})
	if err == nil && l.LongTargets.Has(from.subject, found.GetCommitment().GetPromise().GetAction()) {
		why := from.lacksLongActions().Reason
		l.mu.Lock()
		l.refusedStarts.add(why, l.Clock.Uptime())
		l.mu.Unlock()
		err = refusal.New(refusal.Unavailable, "%s", why)
	}
	if err != nil {
		answer(&pb.Down{Result: &pb.Result{Verdict: pb.Verdict_REFUSED, Refusal: refusal.From(err)}})
		return
	}
	l.submit(from.shard, c, from.onCredit, answer)
}

// withoutCrossedRuling keeps that from a tractor that takes any contradiction for evidence, and would pass on no report that is.
func (c caller) withoutCrossedRuling(answer *pb.Answer) *pb.Answer {
	if shown := answer.GetCommitment().GetContradiction(); shown != nil && !commitment.Disproves(shown) && c.version < commitment.ShowsCrossedRulings {
		answer = answer.CloneVT()
		answer.GetCommitment().Contradiction = nil
	}
	return answer
}
