package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

func TestARejectedStepsCommitmentIsListedByThatStepsTime(t *testing.T) {
	for _, format := range []uint32{3, shard.BatchFormat} {
		r, at := newRig(t), time.Unix(1e9, 0)
		r.ok(r.begin(job, firstBoot))
		r.ok(st.Fence(firstBoot, true))
		batch := st.Batch(r.clock, r.wall, r.upload(&entry{Run: firstBoot, Epoch: 1, Time: timestamppb.New(at), Commitments: changes{plain("c")}}))
		batch.Format = format
		require.True(t, r.apply(batch)[0].Listed)
		before := func(at time.Time) []*tesselv1.Commitment {
			return r.Query(st.Commitments(&tesselv1.ListCommitmentsRequest{OpenedBefore: timestamppb.New(at)})).GetCommitments().Commitments
		}
		require.Empty(t, before(at), "format %d", format)
		require.Len(t, before(at.Add(time.Millisecond)), 1, "format %d", format)
	}
}
