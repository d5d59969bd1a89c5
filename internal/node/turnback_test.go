package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/platform/knownbug"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

// The plain message shows what an abandonment of its receiver's servers does not lose.
func TestAReplyThatARetiredAskerTurnedBackOutlastsAnAbandonment(t *testing.T) {
	longtest.Only(t)
	knownbug.Expect(t, "the returned reply is lost")
	withClerks(t, nil, func(t *testing.T, east, west *clerksSite) {
		east.write(memo{westClerk, "later", time.Second})
		require.Equal(t, []string{"later: timeout"}, east.notes())
		westward := west.Servers()
		east.write(memo{eastClerk, "last", 0})
		time.Sleep(time.Second)

		// The reply is on all three disks, and its return on two.
		eastward := east.Servers()
		east.Kill(eastward...)
		west.write(memo{Text: "T-17"})
		time.Sleep(time.Second)
		west.Kill(westward[0])
		east.Start(eastward...)
		time.Sleep(10 * time.Second)
		const other = "east/clerk/c"
		(&clerksSite{Site: east.Site, clerk: other, client: east.client}).write(memo{westClerk, "plain", 0})
		want := []string{"later", "T-17 returned as retired", "plain"}
		require.Equal(t, want, west.notes())

		west.Kill(westward[1:]...)
		west.Start(westward[0])
		awaitProblem(west.Site, "no leader")
		_, err := abandon(t, west.Site, true, westward[1:]...)
		require.NoError(t, err)
		time.Sleep(20 * time.Second)
		notes := west.notes()
		require.Contains(t, notes, "plain")
		require.ElementsMatch(t, want, notes, "the returned reply is lost")
	})
}
