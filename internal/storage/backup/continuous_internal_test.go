package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/raft/multiraft"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

type stoppedClock struct {
	env.Clock
	now time.Time
}

func (c stoppedClock) Now() time.Time { return c.now }

func TestACutThatWaitedForItsSegmentsIsNoPointOnceTheyAreAbandoned(t *testing.T) {
	forced := uint64(1)
	for multiraft.Forcings(forced) == 0 {
		forced *= 2
	}
	for name, c := range map[string]struct {
		index  uint64
		points int
	}{"the history goes on": {20, 1}, "it was abandoned": {forced + 20, 0}} {
		t.Run(name, func(t *testing.T) {
			now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
			s := New(Config{
				Cluster: "test", Site: "s", Shards: 1, Archive: fault.NewArchive(1), Clock: stoppedClock{now: now},
				Map: func() *pb.SiteMap { return &pb.SiteMap{SiteId: 7} },
			})
			defer s.Close()
			s.standing.Store(new(Standing))
			st, err := s.newStream(nil, 0)
			require.NoError(t, err)
			series := &continuous{stream: st, firstPoint: func() {}}
			for _, shard := range []*pb.ShardReport{{Index: 10, Segments: 2, Archived: 1}, {Index: c.index, Segments: 3, Archived: 2}} {
				st.progress.Cut = &pb.Cut{Taken: timestamppb.New(now), Shards: []*pb.ShardReport{shard}}
				require.NoError(t, series.publish(t.Context()))
			}
			points, err := s.catalog().points(t.Context())
			require.NoError(t, err)
			require.Len(t, points, c.points)
		})
	}
}
