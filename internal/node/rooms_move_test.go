package node_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

func TestAShardOutlivesARoomThatDiesDuringAMoveWithinIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newRoomedSite(t, "aabbzz")
		s.Found()
		shard := shardOfPrecious(s.awaitSafety())
		replicas := shard.Replicas
		far := replicas[slices.IndexFunc(replicas, func(name string) bool { return s.rooms[name] == "z" })]
		c := clientOf(t, s.Site, "caller", shardOf(s.Site, precious).Leader)
		_, err := c.Admin().RemoveServer(t.Context(), &tesselv1.ServerRequest{Server: far})
		require.NoError(t, err)
		for moving := within(t, time.Minute); s.Running[shard.Leader].Voters(shard.Shard) < 4; time.Sleep(100 * time.Microsecond) {
			require.NoError(t, moving.Err())
		}
		s.Kill(s.in("z")...)
		_, err = trySend(t, c, precious, "after", 30*time.Second)
		require.NoError(t, err, "the shard has stopped with one room")
	})
}
