package replica

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/raft/multiraft"
)

// withAbandonments says of each commitment in doubt which history it is from, for a ruling to name.
func (r *Replica) withAbandonments(answer *pb.Answer) *pb.Answer {
	count := multiraft.Forcings(r.state.Mark().Index)
	if count == 0 {
		return answer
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
