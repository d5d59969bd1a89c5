package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

func TestARepeatedStepWhoseEntryCannotBeReadGetsAResult(t *testing.T) {
	step := pb.Encode(&pb.Command{Command: &pb.Command_Step{Step: &pb.Step{Subject: "site/job/1", LeaseMs: 100}}})
	lacking := &pb.Result{Verdict: pb.Verdict_REFUSED, Lacks: []*pb.Excerpt{{Subject: "site/job/1", First: 1, Count: 1}}}
	result := unsupplied(step, lacking)
	require.NotNil(t, result, "its sender's later commands wait")
	require.True(t, refusal.Is(result.Refusal, refusal.Unknown), result)
}
