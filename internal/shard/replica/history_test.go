package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/knownbug"
)

func TestARepeatedStepWhoseEntryCannotBeReadGetsAResult(t *testing.T) {
	knownbug.Expect(t, "its sender's later commands wait")
	step := pb.Encode(&pb.Command{Command: &pb.Command_Step{Step: &pb.Step{Subject: "site/job/1", LeaseMs: 100}}})
	lacking := &pb.Result{Verdict: pb.Verdict_REFUSED, Lacks: []*pb.Excerpt{{Subject: "site/job/1", First: 1, Count: 1}}}
	require.NotNil(t, unsupplied(step, lacking), "its sender's later commands wait")
}
