package edge_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

func TestBusyTractorsFollowTheirLeaderAndStayHeard(t *testing.T) {
	inYard(t, 21, func(t *testing.T, y *yard) {
		var fleet []*tractor
		for i := range 4 {
			fleet = append(fleet, y.tractor(fmt.Sprint("t", i)))
		}
		for step := range 100 {
			for _, tr := range fleet {
				tr.record(tesselv1.Status_SAVED, fmt.Sprint("e", step))
			}
			time.Sleep(100 * time.Millisecond)
		}
		site, err := y.client.Admin().GetSite(y.ctx, new(tesselv1.GetSiteRequest))
		require.NoError(t, err)
		require.Len(t, site.Tractors, len(fleet))
		require.NotEmpty(t, site.Shards[0].Leader)
		require.False(t, slices.ContainsFunc(site.Tractors, func(s *tesselv1.TractorStatus) bool { return s.Server != site.Shards[0].Leader }), "%v", site)
	})
}
