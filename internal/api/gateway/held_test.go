package gateway_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

func TestAStalledFollowersPagesCountUntilItGoes(t *testing.T) {
	inRig(t, func(r *rig) {
		r.backend.OnQuery(func(_ context.Context, _ uint32, q *pb.Query) (*pb.Answer, error) {
			at, size := q.GetJournal().After+1, mib
			if q.GetJournal().Limit == 1 {
				size = 4000
			}
			page := &tesselv1.JournalPage{Head: at, Entries: []*tesselv1.JournalEntry{{Entry: &tesselv1.Entry{Position: at}, Raw: make([]byte, size)}}}
			return &pb.Answer{Answer: &pb.Answer_Journal{Journal: page}}, nil
		})
		stall := func() context.CancelFunc {
			ctx, leave := context.WithCancel(r.Context())
			_, err := r.api.FollowJournal(ctx, &tesselv1.ReadJournalRequest{Subject: tractor})
			require.NoError(r, err)
			settle()
			require.Greater(r, r.gateway.Held(), mib)
			return leave
		}
		stall()()
		settle()
		require.Zero(r, r.gateway.Held(), "pages that will never be written")

		defer stall()()
		held := r.gateway.Held()
		for range 100 {
			_, err := r.api.ReadJournal(r.Context(), &tesselv1.ReadJournalRequest{Subject: tractor, Limit: 1})
			require.NoError(r, err)
		}
		require.Equal(r, held, r.gateway.Held(), "other answers on its connection pay for nothing")
	})
}
