package relay

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

func TestAnOlderTractorSeesOnlyAContradictionThatIsEvidence(t *testing.T) {
	older, newer := caller{version: commitment.ShowsCrossedRulings - 1}, caller{version: commitment.ShowsCrossedRulings}
	for shown, isEvidence := range map[*tesselv1.Settlement]bool{
		{State: tesselv1.CommitmentState_OPEN, Basis: tesselv1.Basis_OUTSIDE_REPORT}:      false,
		{State: tesselv1.CommitmentState_CANCELLED, Basis: tesselv1.Basis_RULING}:         false,
		{State: tesselv1.CommitmentState_FULFILLED, Basis: tesselv1.Basis_OUTSIDE_REPORT}: true,
	} {
		answer := &pb.Answer{Answer: &pb.Answer_Commitment{Commitment: &tesselv1.Commitment{Contradiction: shown}}}
		require.Equal(t, isEvidence, older.withoutCrossedRuling(answer).GetCommitment().Contradiction != nil, shown)
		require.NotNil(t, newer.withoutCrossedRuling(answer).GetCommitment().Contradiction)
	}
}
