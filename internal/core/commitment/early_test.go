package commitment_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
)

func TestARestoredEarlyReleaseThatIsDeniedNamesItsRival(t *testing.T) {
	c := &tesselv1.Commitment{
		Id: "c", State: tesselv1.CommitmentState_IN_DOUBT, Doubt: "its run ended", Promise: &tesselv1.Promise{Key: "k"},
		AwaitingKey: true, EchoMs: 1, Release: &tesselv1.Release{Run: 1, Epoch: 1, Position: 1},
	}
	denial := &tesselv1.KeyVerdict{Commitment: "c", HolderSubject: "s/k/rival", HolderCommitment: "d"}
	change := commitment.OnVerdict(c, denial, nil)
	require.Contains(t, change.GetDoubt(), "is held by commitment d of s/k/rival")
	step, record := commitment.Step{Entry: &tesselv1.Entry{Run: 2}, Format: commitment.ReleasesEarly}, &commitment.Record{Commitment: c}
	require.NotEmpty(t, step.Forbids(record, change))
	step.Taken = &tesselv1.InboxItem{Item: &tesselv1.InboxItem_Verdict{Verdict: denial}}
	require.Empty(t, step.Forbids(record, change))
}
