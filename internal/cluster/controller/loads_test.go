package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/pb"
)

func TestLeadersAreBalancedByALoadOnlyOnceItIsSteady(t *testing.T) {
	var steady steadyLoads
	seenAt := func(second time.Duration, first, other uint32) []uint32 {
		sent := &pb.GroupReport{Load: first}
		reports := []*pb.GroupReport{sent, {Load: other}, nil}
		steady.apply(reports, second*time.Second)
		require.Equal(t, first, sent.Load, "a report belongs to the view")
		require.Nil(t, reports[2])
		return []uint32{reports[0].Load, reports[1].Load}
	}
	require.Equal(t, []uint32{0, 0}, seenAt(10, 2500, 0), "one server has counted the rise, and the other has not")
	require.Equal(t, []uint32{0, 0}, seenAt(12, 4400, 2500))
	require.Equal(t, []uint32{0, 0}, seenAt(14, 4400, 4400))
	require.Equal(t, []uint32{4500, 4400}, seenAt(17, 4500, 4400))
	require.Equal(t, []uint32{7000, 2000}, seenAt(19, 7000, 2000), "a shift between shards is no change of the site's load")
	require.Equal(t, []uint32{7000, 2000}, seenAt(21, 3000, 2000))
}
