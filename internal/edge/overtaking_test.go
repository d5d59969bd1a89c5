package edge_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/kind"
)

func TestATractorThatClosedAKeyOfflineHeedsTheFailureThatItsSiteHeld(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		id, token := tr.drive("no reply", "")
		tr.awaitState(id, inDoubt)
		tr.goOffline()
		require.True(t, y.told(y.client.ReportFailed(y.ctx, token, "blocked")).Pending)
		y.vehicle.answerChecks(kind.Failed)
		time.Sleep(time.Minute)
		tr.heal()
		time.Sleep(time.Minute)
		c := tr.commitment(id)
		require.EqualValues(t, 1, c.FreshKeys)
		require.Equal(t, cancelled, c.State)
		require.Len(t, y.vehicle.calls(id), 1)
	})
}
