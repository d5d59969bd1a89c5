package replica

import (
	"context"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/shard"
)

// confirmAbsence lets an answer that misses something stand only if another replica misses as much.
// A host's relaxed queries are exempt: it tells nobody, and the shard checks what it writes.
func (r *Replica) confirmAbsence(ctx context.Context, t *tenure, q *pb.Query, answer *pb.Answer) *pb.Answer {
	if q.Relaxed && !q.Reader || shard.Misses(q, answer) == 0 || !r.needsSecondOpinions() {
		return answer
	}
	ctx, cancel := context.WithTimeout(ctx, opinionTime)
	defer cancel()
	atOnce := q.CloneVT()
	atOnce.WaitMs = 0
	for o := range r.opinionsOn(ctx, &pb.Question{Index: r.state.Mark().Index, About: &pb.Question_Absence{Absence: atOnce}}) {
		if o.Misses == nil {
			continue
		}
		if int(*o.Misses) >= shard.Misses(q, answer) {
			return answer
		}
		// It may only have come since.
		if !r.awaitApplied(ctx, o.Index) {
			break
		}
		if answer = r.ownAnswer(ctx, t, atOnce); shard.Misses(q, answer) <= int(*o.Misses) {
			return answer
		}
		select {
		case r.comparison.rowsDoubted <- o.Rows:
		default: // The next such query will tell of them again.
		}
	}
	if r.tenure.Load() != t {
		return nil
	}
	return shard.Refused(refusal.New(refusal.Unavailable, "the shard's leader finds nothing, and no second replica has confirmed that"))
}

func (r *Replica) opineOnAbsence(ctx context.Context, q *pb.Query) *pb.Opinion {
	answer := r.ask(ctx, q)
	misses := shard.Misses(q, answer)
	if misses == 0 && answer.GetRefusal() != nil {
		return new(pb.Opinion)
	}
	o := &pb.Opinion{Misses: new(uint32(misses)), Index: r.state.Mark().Index}
	if misses == 0 {
		o.Rows = r.state.RowsFound(q)
	}
	return o
}
