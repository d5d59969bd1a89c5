package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/gateway/gatewaytest"
)

func routesOf(siteID uint64, self, leader int) *tesselv1.Routes {
	r := routes(self, leader)
	r.SiteId = siteID
	return r
}

func TestAnAdvertisedAddressThatLeadsToAnotherSiteIsNotUsed(t *testing.T) {
	inCluster(t, func(c *cluster) {
		const here, there = 1, 2
		for i, server := range c.servers {
			server.SetRoutes(routesOf(here, i, 1))
		}
		tunnel := c.serve("t:1", gatewaytest.NewSite(), routesOf(there, 0, 1))
		caller := c.connect([]string{"t:1"})
		localSends := func(tunnelLeadsTo uint64) int64 {
			tunnel.SetRoutes(routesOf(tunnelLeadsTo, 0, 1))
			time.Sleep(10 * time.Second)
			before := c.servers[1].Sends.Load()
			for i := range 10 {
				_, err := caller.Send(c.Context(), &tesselv1.SendRequest{Subject: fmt.Sprint(tractor, i), Command: "append"})
				require.NoError(c, err)
			}
			return c.servers[1].Sends.Load() - before
		}
		require.Zero(c, localSends(there))
		require.EqualValues(c, 10, localSends(here), "the leader of the named site is used")
		require.Zero(c, localSends(there), "its link outlasts the tunnel's change")
		require.EqualValues(c, 10, localSends(0), "a server of the last release gives no id")
	})
}
