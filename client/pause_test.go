package client_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/api/gateway/gatewaytest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// An observer that blocks stops the whole client, as a freeze does. Fake time would stand still meanwhile.
func TestAClientThatWasPausedSendsNothingDownALinkThatDiedMeanwhile(t *testing.T) {
	t.Parallel()
	c := &cluster{T: t, net: fault.NewMemNetwork(1, 100*time.Microsecond, 500*time.Microsecond), site: gatewaytest.NewSite()}
	for i, address := range addresses {
		c.serve(address, c.site, routes(i, 0))
	}
	var pause sync.Once
	paused, resume := make(chan struct{}), make(chan struct{})
	shared, err := client.New(addresses, client.WithDialer(c.net.Boot("client").Dial), client.WithObserver(func(a client.Attempt) {
		if a.Request.Command == "second" {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.attempts = append(c.attempts, a)
		} else if a.Server == addresses[0] && a.Answered {
			pause.Do(func() { close(paused); <-resume })
		}
	}))
	require.NoError(t, err)
	defer shared.Close()
	answers := make(chan *tesselv1.Receipt, 1)
	for running := true; running; {
		shared.SendAsync(&tesselv1.SendRequest{Subject: tractor, Command: "first"}, time.Time{}, func(*tesselv1.Receipt) {})
		select {
		case <-paused:
			running = false
		case <-time.After(50 * time.Millisecond):
		}
	}
	time.Sleep(300 * time.Millisecond) // Heartbeats gather, which say nothing of how the server is now.
	c.net.CutBoth("client", "a")
	time.Sleep(3 * time.Second)
	shared.SendAsync(&tesselv1.SendRequest{Subject: tractor, Command: "second"}, time.Time{}, func(r *tesselv1.Receipt) { answers <- r })
	close(resume)
	require.Equal(t, tesselv1.Status_SAVED, (<-answers).Status)
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, attempt := range c.attempts {
		require.NotEqual(t, addresses[0], attempt.Server, "a restored site would have to call it unknown")
	}
}
