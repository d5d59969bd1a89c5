package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAReplicaThatIsElectedBeforeItHasItsGroupProposesNothing(t *testing.T) {
	f := newFollower(t)
	f.Outvoted = func(uint32) bool { return false }
	f.take(1, 1, 1)
	f.comparison.unvouched.Store(true)
	data, _ := f.NextProposal(2, nil)
	require.Nil(t, data)
}
