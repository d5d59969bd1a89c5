package edge_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

func TestAnotherSiteGivesTheSameStatusOfASilentFleet(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		other := nodetest.NewSite(t, y.Net, "other", 3)
		other.Adjust = func(cfg *node.Config) {
			cfg.Others = map[string]node.OtherSite{y.Name: {Servers: y.Founders, Shards: len(y.AwaitHealth().Shards)}}
		}
		elsewhere := other.Found().Client()
		var fleet []*tractor
		for i := range 4 {
			fleet = append(fleet, y.tractor(fmt.Sprint("t", i)))
		}
		time.Sleep(3 * time.Second)
		for _, tr := range fleet {
			tr.cut()
		}
		time.Sleep(6 * time.Second)

		own, err := y.client.Admin().GetSite(y.ctx, new(tesselv1.GetSiteRequest))
		require.NoError(t, err)
		relayed, err := elsewhere.Admin().GetSite(y.ctx, &tesselv1.GetSiteRequest{Site: y.Name})
		require.NoError(t, err)
		require.Contains(t, fmt.Sprint(own.Problems), "4 of 4 tractors")
		require.Equal(t, own.Problems, relayed.Problems)
		require.Len(t, relayed.Tractors, 4)
	})
}
