package loadgen

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

func TestAServerToHitIsFoundThoughItsSubjectHasLostItsHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		site.Adjust = func(cfg *node.Config) { cfg.Shards = 1 }
		s := &tesselStore{client: site.Found().Client(), prefix: "s/log/"}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		_, err := s.client.Send(ctx, nodetest.Append(s.name(0), "created"))
		require.NoError(t, err)
		first, err := s.holder(ctx, 0)
		require.NoError(t, err)
		site.Kill(first)
		time.Sleep(3 * time.Second)
		next, err := s.holder(ctx, 0)
		require.NoError(t, err)
		require.Contains(t, site.Servers(), next)
		require.NotEqual(t, first, next)
	})
}
