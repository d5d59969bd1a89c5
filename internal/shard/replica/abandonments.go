package replica

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/raft/multiraft"
)

func (r *Replica) forcings() uint64 { return multiraft.Forcings(r.state.Mark().Index) }

// inThisHistory has a tractor told of all the day's requests, if those that it remembers are from before a forced recovery.
func (r *Replica) inThisHistory(q *pb.Query) *pb.Query {
	if base := q.GetBase(); base != nil && base.Forcings != r.forcings() {
		q = q.CloneVT()
		q.GetBase().RequestsAfter = 0
	}
	return q
}

// withAbandonments says which history a tractor's base is from, and each commitment in doubt, for a ruling to name.
func (r *Replica) withAbandonments(answer *pb.Answer) *pb.Answer {
	count := r.forcings()
	if count == 0 {
		return answer
	}
	if base := answer.GetBase(); base != nil {
		base.Forcings = count
	}
	dated := func(c *tesselv1.Commitment) *tesselv1.Commitment {
		if c.GetState() == tesselv1.CommitmentState_IN_DOUBT {
			c = c.CloneVT()
			c.Abandonments = count
		}
		return c
	}
	if one, ok := answer.GetAnswer().(*pb.Answer_Commitment); ok {
		one.Commitment = dated(one.Commitment)
	}
	for _, list := range [][]*tesselv1.Commitment{answer.GetCommitments().GetCommitments(), answer.GetDescription().GetOwes()} {
		for i, c := range list {
			list[i] = dated(c)
		}
	}
	return answer
}
