package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/cluster/placement"
	"github.com/tessel-freight/tessel/internal/platform/knownbug"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

func TestAShardIsRepairedThoughItsFullFollowersBacklogExceedsHalfItsReserve(t *testing.T) {
	longtest.Only(t)
	knownbug.Expect(t, "the shard saves nothing, though three disks have room")
	inSickSite(t, 5, func(t *testing.T, s *sickSite) {
		const halfTheReserve = 512 << 20
		shard := shardOfPrecious(s.AwaitHealth())
		s.setFree(halfTheReserve+100<<10, shard.Replicas[0])
		time.Sleep(3 * time.Second)
		saveBulk(s)
		s.Kill(shardOfPrecious(awaitProblem(s.Site, "its disk is full")).Leader)
		_, err := trySend(t, s.Client(), precious, "after", placement.RepairAfter+30*time.Second)
		require.NoError(t, err, "the shard saves nothing, though three disks have room")
	})
}
