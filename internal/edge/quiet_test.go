package edge_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/edge"
)

func TestAWaitForAnEarlierRunIsShownWithItsCauseAndEnd(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.park("t1")
		tr.lease = 2 * time.Minute
		tr.start().awaitHolding().released("waits for the crane")
		tr.kill()
		cfg := tr.config()
		cfg.Env.Machine, cfg.Env.Hardware = "another boot", "another board"
		var err error
		tr.Tractor, err = edge.Start(cfg)
		require.NoError(t, err)
		tr.awaitHolding().promise(saved, "next")
		time.Sleep(30 * time.Second)

		wait := tr.describe().ActionWait
		require.Contains(t, wait.GetCause(), "t1 started on a new or copied disk")
		status, err := y.client.Admin().GetSite(y.ctx, new(tesselv1.GetSiteRequest))
		require.NoError(t, err)
		ends := []time.Time{wait.Until.AsTime(), status.Tractors[0].ActionsWaitUntil.AsTime(), time.Now().Add(tr.Status().ActionsWait)}
		require.Zero(t, y.crane.started("next"))
		for y.crane.started("next") == 0 {
			time.Sleep(time.Second)
		}
		for _, end := range ends {
			require.WithinDuration(t, time.Now(), end, 6*time.Second)
		}
		require.Nil(t, tr.describe().ActionWait)
	})
}
