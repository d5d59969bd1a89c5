package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/placement"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

const halfTheReserve = 512 << 20

func TestAShardIsRepairedThoughItsFullFollowersBacklogExceedsHalfItsReserve(t *testing.T) {
	longtest.Only(t)
	inSickSite(t, 5, func(t *testing.T, s *sickSite) {
		shard := shardOfPrecious(s.AwaitHealth())
		s.setFree(halfTheReserve+100<<10, shard.Replicas[0])
		time.Sleep(3 * time.Second)
		saveBulk(s)
		leader := shardOfPrecious(awaitProblem(s.Site, "its disk is full")).Leader
		s.Kill(leader)
		_, err := trySend(t, s.Client(), precious, "after", placement.RepairAfter+30*time.Second)
		require.NoError(t, err, "the shard saves nothing, though three disks have room")

		s.setFree(fault.SmallDiskBytes, shard.Replicas[0])
		s.Start(leader)
		s.Await("the replica's return", func(status *tesselv1.SiteStatus) bool {
			return len(status.Problems) == 0 && slices.Contains(shardOfPrecious(status).Replicas, shard.Replicas[0])
		})
		require.Len(t, nodetest.Events(t, s.Client(), precious), 41)
	})
}

// No leader can be sure of its last entries until a second replica has them.
func TestASiteOfThreeRefusesReadsUntilItsFullFollowerHasRoomForItsBacklog(t *testing.T) {
	longtest.Only(t)
	inSickSite(t, 3, func(t *testing.T, s *sickSite) {
		s.setFree(halfTheReserve+100<<10, "s1")
		time.Sleep(3 * time.Second)
		saveBulk(s)
		saved := nodetest.Events(t, s.Client(), precious)
		s.Kill(shardOfPrecious(awaitProblem(s.Site, "its disk is full")).Leader)
		time.Sleep(5 * time.Second)
		_, err := s.Direct("s1").Describe(within(t, time.Minute), &tesselv1.DescribeRequest{Subject: precious})
		require.Equal(t, codes.Unavailable, grpcstatus.Code(err), err)

		s.setFree(fault.SmallDiskBytes, "s1")
		save(t, s.Client(), "after", precious)
		events := nodetest.Events(t, s.Client(), precious)
		require.Len(t, events, len(saved)+1)
		require.Subset(t, events, saved)
	})
}

func TestAFullDisksReplicasGoToNoDiskThatTheyMightFill(t *testing.T) {
	inSickSite(t, 4, func(t *testing.T, s *sickSite) {
		replicas := func(status *tesselv1.SiteStatus) (all [][]string) {
			for _, shard := range status.Shards {
				all = append(all, slices.Sorted(slices.Values(shard.Replicas)))
			}
			return all
		}
		s.AwaitHealth()
		time.Sleep(20 * time.Second)
		before := replicas(s.AwaitHealth())
		s.setFree(4*halfTheReserve, "s2", "s3", "s4")
		time.Sleep(2 * time.Second)
		s.setFree(halfTheReserve, "s1")
		time.Sleep(20 * time.Second)
		require.Equal(t, before, replicas(awaitProblem(s.Site, "its disk is full")))
	})
}
