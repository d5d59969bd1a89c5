package gateway_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

func TestIdleFollowersThatBeginTogetherDoNotPollTogether(t *testing.T) {
	inRig(t, func(r *rig) {
		const followers = 2000
		var mu sync.Mutex
		polls, most, atOnce := 0, 0, map[int64]int{}
		r.backend.OnQuery(func(ctx context.Context, _ uint32, q *pb.Query) (*pb.Answer, error) {
			mu.Lock()
			now := time.Now().UnixNano()
			atOnce[now]++
			polls, most = polls+1, max(most, atOnce[now])
			mu.Unlock()
			syncx.Sleep(ctx, time.Duration(q.WaitMs)*time.Millisecond)
			return &pb.Answer{Answer: &pb.Answer_Journal{Journal: new(tesselv1.JournalPage)}}, nil
		})
		for range followers {
			_, err := r.api.FollowJournal(r.Context(), &tesselv1.ReadJournalRequest{Subject: tractor})
			require.NoError(r, err)
		}
		time.Sleep(2900 * time.Millisecond)
		mu.Lock()
		defer mu.Unlock()
		require.GreaterOrEqual(r, polls, 4*followers)
		require.Less(r, most, followers/10)
	})
}
