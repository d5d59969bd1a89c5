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
