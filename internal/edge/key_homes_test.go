package edge_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/node"
)

func (y *yard) withKeyHome(home string) kind.Hosted {
	hosted := y.kinds()[0]
	system := hosted.Systems["crane"]
	system.KeyHome = home
	hosted.Systems["crane"] = system
	return hosted
}

func TestATractorHeedsItsSitesKeyHome(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.park("t1").startWith(y.withKeyHome(kind.EachSite)).awaitHolding()
		tr.record(saved, "keyed", &tesselv1.Call{Target: "crane", Key: "invoice-1", Data: []byte("keyed")})
		tr.awaitState(tr.promise(saved, "plain"), fulfilled)
		time.Sleep(10 * time.Second)
		require.Zero(t, y.crane.started("keyed"))
	}, func(y *yard) {
		y.Adjust = func(cfg *node.Config) { cfg.Kinds, cfg.Shards = []kind.Hosted{y.withKeyHome("north")}, 1 }
	})
}
