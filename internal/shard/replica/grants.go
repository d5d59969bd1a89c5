package replica

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// confirmTime bounds a grant's wait, since its sender's later claims wait too.
const confirmTime = time.Second

var unconfirmedGrant = &pb.Result{Verdict: pb.Verdict_REFUSED, Refusal: refusal.New(refusal.Unavailable, "no second replica has confirmed that the key is free")}

// granting holds back the results of one call of Apply that grant keys.
type granting struct {
	needed      bool
	held        []heldResults
	batchedFrom uint64
	lone        []*pb.KeyHolder
}

type heldResults struct {
	results []*pb.Result
	done    func([]*pb.Result)
}

func grants(result *pb.Result) bool {
	return slices.Contains(result.Granted, true) || slices.ContainsFunc(result.Delivered.GetVerdicts(), (*tesselv1.KeyVerdict).GetGranted)
}

// holds reports whether it has taken over the answer to a submission, which was logged at an index.
func (g *granting) holds(index uint64, results []*pb.Result, done func([]*pb.Result)) bool {
	if !g.needed || !slices.ContainsFunc(results, grants) {
		return false
	}
	for _, result := range results {
		if result.Granted != nil {
			g.batchedFrom = cmp.Or(g.batchedFrom, index)
		}
		for _, verdict := range result.Delivered.GetVerdicts() {
			if verdict.Granted {
				g.lone = append(g.lone, &pb.KeyHolder{Key: result.Delivered.GetKey(), Subject: result.Delivered.From, Commitment: verdict.Commitment})
			}
		}
	}
	g.held = append(g.held, heldResults{results, done})
	return true
}

// confirmGrants follows that call of Apply, and does not wait. The keys stay taken whatever the others say, so a claim that comes again is asked about again.
func (r *Replica) confirmGrants(g granting) {
	if len(g.held) == 0 {
		return
	}
	r.hasGranted.Store(true)
	index, runningSum := r.state.RunningSum()
	q := &pb.Question{Index: index, About: &pb.Question_Grants{Grants: &pb.Grants{RunningSum: runningSum, BatchedFrom: g.batchedFrom, Lone: g.lone}}}
	(&confirmation{Replica: r, question: q, held: g.held}).begin()
}

func release(held []heldResults, confirmed bool) {
	for _, h := range held {
		if !confirmed {
			h.results = slices.Clone(h.results)
			for i, result := range h.results {
				if grants(result) {
					h.results[i] = unconfirmedGrant
				}
			}
		}
		h.done(h.results)
	}
}

func (r *Replica) confirmed(ctx context.Context, q *pb.Question) bool {
	ctx, cancel := context.WithTimeout(ctx, confirmTime)
	defer cancel()
	for o := range r.opinionsOn(ctx, q) {
		if r.weigh(o) {
			r.questions.settler.Store(uint64(o.of))
			return true
		}
	}
	return false
}

// weigh reports whether an opinion confirms some grants.
func (r *Replica) weigh(o opinion) bool {
	if o.Stance == pb.Opinion_DIFFERS {
		r.doubtRunningSum()
	}
	return o.Stance == pb.Opinion_AGREES
}

// doubtRunningSum has the running checksums compared, unless the last such comparison may still await its verdict.
func (r *Replica) doubtRunningSum() {
	c, now := &r.comparison, int64(r.Clock.Uptime())
	if at := c.runningSumDoubtedAt.Load(); (at == 0 || now-at >= int64(vouchPatience)) && c.runningSumDoubtedAt.CompareAndSwap(at, now) {
		c.due.CompareAndSwap(nil, new(pb.Slice))
		r.group.Notify()
	}
}

// stanceOnBatches takes equal running checksums as proof for the live keys. For the sealed ones this replica may have taken the leader's word.
func (r *Replica) stanceOnBatches(index uint64, g *pb.Grants) pb.Opinion_Stance {
	switch runningSum, kept := r.runningSums.at(index); {
	case !kept:
		return pb.Opinion_CANNOT_TELL
	case runningSum != g.RunningSum:
		return pb.Opinion_DIFFERS
	case g.BatchedFrom != 0 && g.BatchedFrom <= r.state.ChecksFindingsAfter():
		return pb.Opinion_CANNOT_TELL
	}
	return pb.Opinion_AGREES
}

// stanceOnGrants also reads the sealed keys for the lone ones.
func (r *Replica) stanceOnGrants(ctx context.Context, index uint64, g *pb.Grants) pb.Opinion_Stance {
	if stance := r.stanceOnBatches(index, g); stance != pb.Opinion_AGREES {
		return stance
	}
	for _, claimant := range g.Lone {
		switch may, err := r.state.MayHold(ctx, claimant); {
		case err != nil:
			return pb.Opinion_CANNOT_TELL
		case !may:
			r.Log.Error("the leader has granted a key that this replica's sealed keys show as used; the claim waits", "shard", r.shard, "key", claimant.Key)
			return pb.Opinion_DIFFERS
		}
	}
	return pb.Opinion_AGREES
}
