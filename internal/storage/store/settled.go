package store

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
)

// CommitmentsAtHand is shard.Machine.CommitmentAtHand for each of a few. No step is applied meanwhile.
func (s *Shard) CommitmentsAtHand(wanted []*tesselv1.GetCommitmentRequest) []*pb.Answer {
	answers := make([]*pb.Answer, len(wanted))
	recall(s, func(m *shard.Machine) *pb.Answer {
		for i, one := range wanted {
			answers[i] = m.CommitmentAtHand(one)
		}
		return nil
	})
	return answers
}
