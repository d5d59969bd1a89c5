package node_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/platform/knownbug"
)

func TestAShardOutlivesARoomThatDiesDuringAMoveWithinIt(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the shard has stopped with one room")
	synctest.Test(t, func(t *testing.T) {
		s := newRoomedSite(t, "aabbzz")
		s.Found()
		replicas := shardOfPrecious(s.awaitSafety()).Replicas
		far := replicas[slices.IndexFunc(replicas, func(name string) bool { return s.rooms[name] == "z" })]
		c := clientOf(t, s.Site, "caller", shardOf(s.Site, precious).Leader)
		_, err := c.Admin().RemoveServer(t.Context(), &tesselv1.ServerRequest{Server: far})
		require.NoError(t, err)
		for moving := within(t, time.Minute); ; time.Sleep(5 * time.Millisecond) {
			status, err := c.Admin().GetSite(moving, new(tesselv1.GetSiteRequest))
			require.NoError(t, err)
			if len(shardOfPrecious(status).Voters) == 4 {
				break
			}
		}
		s.Kill(s.in("z")...)
		_, err = trySend(t, c, precious, "after", 30*time.Second)
		require.NoError(t, err, "the shard has stopped with one room")
	})
}
