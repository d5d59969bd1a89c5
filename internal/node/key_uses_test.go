package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

func TestAServerTakesAnImportOnlyOnceItHasStoredTheAbandonmentsBeforeIt(t *testing.T) {
	t.Parallel()
	const begun = 1000
	earlier := &pb.Abandonments{UnixMs: []int64{7}}
	rules := &pb.KeyRules{Uses: []*pb.KeyUse{{Site: "north", Begun: begun, Imported: earlier.ImportMark(begun)}}}
	other := membership.Member{Presence: &pb.Presence{Abandonments: earlier, KeyRules: rules}}
	importedAfter := func(views ...map[string]membership.Member) bool {
		uses := keyUses{known: map[keyUser]keyUse{}}
		for _, heard := range views {
			uses.hear(&membership.View{Heard: heard}, "self", nil)
		}
		require.Len(t, uses.known, 1)
		return uses.isImported(uses.known[keyUser{name: "north"}])
	}
	unstored := map[string]membership.Member{"self": {Presence: &pb.Presence{}}, "other": other}
	require.True(t, importedAfter(unstored, map[string]membership.Member{"self": {Presence: &pb.Presence{Abandonments: earlier}}, "other": other}))

	// It crashes first, and its own abandonment of the other is then the only one in its list.
	require.False(t, importedAfter(unstored, map[string]membership.Member{"self": {Presence: &pb.Presence{Abandonments: &pb.Abandonments{UnixMs: []int64{9}}}}}))
}
