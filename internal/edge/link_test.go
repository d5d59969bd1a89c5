package edge_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/sim/fault"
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

// The leader grants credit for a wish that a cut held up, and the tractor, on its other link by then, drops it.
func TestABacklogIsUploadedAfterAReturnToTheLeadersLink(t *testing.T) {
	inYard(t, 41, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		var want []string
		for round := range 6 {
			time.Sleep(6 * time.Second)
			leader := y.AwaitHealth().Shards[0].Leader
			tr.cut()
			for i := range 60 {
				request := tr.request(fmt.Sprint(round, "-", i))
				request.Data, want = largeAppend(16<<10), append(want, "large")
				tr.Track(request, func(*tesselv1.Receipt) {})
			}
			y.await("the tractor is offline", func() bool { return !tr.Status().Online })
			tr.heal()
			y.Net.CutBoth(tr.machine, leader)
			y.await("the tractor is online", func() bool { return tr.Status().Online })
			tr.heal()
			tr.awaitHolding()
		}
		require.Equal(t, want, tr.events())
	})
}

func TestATractorLeavesAServerThatTheSiteSuspects(t *testing.T) {
	inYard(t, 22, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		load := y.StartLoad(24, 40*time.Millisecond)
		for step := range 120 {
			tr.record(tesselv1.Status_SAVED, fmt.Sprint("e", step))
			time.Sleep(100 * time.Millisecond)
		}
		site := y.AwaitHealth()
		require.Equal(t, site.Shards[0].Leader, site.Tractors[0].Server)
		y.Net.CutBoth(site.Shards[0].Leader, fault.Anyone)
		cut := time.Now()
		tr.record(tesselv1.Status_SAVED, "after")
		require.Less(t, time.Since(cut), 80*time.Millisecond) // The time is fake, so it counts waits and rounds.
		load.Verify()
	})
}
