package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
)

func sendBacklog(cl *client.Client, count int) (saved *atomic.Int64) {
	saved = new(atomic.Int64)
	for range count {
		cl.SendAsync(request(), time.Time{}, func(receipt *tesselv1.Receipt) {
			if receipt.Status == tesselv1.Status_SAVED {
				saved.Add(1)
			}
		})
	}
	return saved
}

func TestCallsThatWaitForALinkCostNothingUntilThereIsOne(t *testing.T) {
	inCluster(t, func(c *cluster) {
		const backlog = 5000
		cl := c.dial([]string{"d:1"}, client.WithGivenAddressesOnly())
		saved := sendBacklog(cl, backlog)
		time.Sleep(5 * time.Second)
		require.Zero(c, cl.Reviews())

		deadline := time.Now().Add(120 * time.Millisecond)
		_, err := cl.Send(c.within(time.Until(deadline)), request())
		require.ErrorContains(c, err, "no server was reached")
		ended := make(chan time.Time, 1)
		cl.SendAsync(request(), deadline.Add(time.Second), func(*tesselv1.Receipt) { ended <- time.Now() })
		require.WithinRange(c, <-ended, deadline.Add(time.Second), deadline.Add(time.Second+50*time.Millisecond), "a short deadline behind long ones")

		c.serve("d:1", c.site, routes(0, 0))
		time.Sleep(3 * time.Second)
		require.EqualValues(c, backlog, saved.Load())
	})
}

func TestCallsThatWaitForAnAnswerCostNothingUntilItIsLate(t *testing.T) {
	inCluster(t, func(c *cluster) {
		const backlog = 5000
		cl := c.connect(addresses)
		c.onSend(func(req *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
			time.AfterFunc(500*time.Millisecond, func() { done(c.site.Run(req)) })
		})
		saved := sendBacklog(cl, backlog)
		time.Sleep(2900 * time.Millisecond)
		require.Zero(c, cl.Reviews())
		require.EqualValues(c, backlog, saved.Load())
	})
}

func TestABacklogWaitsInTheClientUntilItsShardHasALeader(t *testing.T) {
	inCluster(t, func(c *cluster) {
		const backlog, few = 5000, 1024
		for i, server := range c.servers {
			server.SetRoutes(routes(i, -1))
		}
		var came atomic.Int64
		c.onSend(func(*tesselv1.SendRequest, func(*tesselv1.Receipt)) { came.Add(1) })
		cl := c.connect(addresses)
		saved := sendBacklog(cl, backlog)
		time.Sleep(500 * time.Millisecond)
		require.LessOrEqual(c, came.Load(), int64(few))

		c.script("")
		c.servers[1].SetRoutes(routes(1, 1))
		time.Sleep(100 * time.Millisecond)
		require.GreaterOrEqual(c, saved.Load(), int64(backlog-few))
	})
}

func TestABacklogGoesToWhoeverCanServeIt(t *testing.T) {
	for name, serving := range map[string]*tesselv1.Routes{
		"a server that knows of a leader": routes(0, 1),
		"one that shares its address":     {Cluster: "test", Site: "north", Servers: []string{"a:1", "a:1"}, Leaders: routes(0, 1).Leaders},
		"a tractor":                       routes(-1, -1),
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, func(c *cluster) {
				const backlog = 2000
				c.servers[0].SetRoutes(routes(0, -1))
				cl := c.dial(addresses[:1], client.WithGivenAddressesOnly())
				saved := sendBacklog(cl, backlog)
				time.Sleep(time.Second)
				c.servers[0].SetRoutes(serving)
				time.Sleep(100 * time.Millisecond)
				require.EqualValues(c, backlog, saved.Load())
			})
		})
	}
}

func TestAWaitingCallFindsAServerSoonAfterItsStart(t *testing.T) {
	for range 10 {
		inCluster(t, func(c *cluster) {
			saved := sendBacklog(c.dial([]string{"d:1"}, client.WithGivenAddressesOnly()), 1)
			time.Sleep(5 * time.Second)
			c.serve("d:1", c.site, routes(0, 0))
			time.Sleep(250 * time.Millisecond)
			require.EqualValues(c, 1, saved.Load())
		})
	}
}

func TestEveryCallOfABacklogReachesAServerThoughNoLeaderComes(t *testing.T) {
	inCluster(t, func(c *cluster) {
		const backlog = 2000
		for i, server := range c.servers {
			server.SetRoutes(routes(i, -1))
		}
		cl := c.dial(addresses)
		saved := sendBacklog(cl, backlog)
		time.Sleep(time.Second)
		_, err := cl.Send(c.within(time.Second), request())
		require.NoError(c, err, "a call that is short of time does not wait")
		time.Sleep(2500 * time.Millisecond)
		require.EqualValues(c, backlog, saved.Load())
	})
}
