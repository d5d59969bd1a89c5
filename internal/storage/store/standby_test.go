package store

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/pb"
)

func TestALoadFromAStandbyThatIsInDroppedHistoryGetsTheSnapshot(t *testing.T) {
	r, w := open(t, vfs.NewMem()), newWriter(job)
	standby := func() *pb.Query {
		return &pb.Query{Query: &pb.Query_Load{Load: &pb.Load{Subject: job, After: r.position(), AfterHash: slices.Clone(w.hash[:])}}}
	}
	r.record(w, 4, 20_000)
	before := standby()
	r.record(w, 4, 20_000)
	at := standby()
	r.snapshot(w)
	r.record(w, 1, 10)
	r.sealAll()
	require.NotZero(t, r.Query(before).GetImage().GetAfter())
	r.dropAll()
	for _, load := range []*pb.Query{before, at} {
		image := r.Query(load).GetImage()
		require.Equal(t, at.GetLoad().After, image.GetSnapshot().GetPosition())
		require.Len(t, image.Tail, 1)
	}
}
