package client_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/api/gateway/gatewaytest"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

const tractor = "north/tractor/T-17"

var addresses = []string{"a:1", "b:1", "c:1"}

// cluster is three servers on fake time. At first, server a leads every shard.
type cluster struct {
	*testing.T
	net     *fault.MemNetwork
	site    *gatewaytest.Site
	servers [3]*gatewaytest.Backend

	mu       sync.Mutex
	attempts []client.Attempt
}

func inCluster(t *testing.T, test func(*cluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{T: t, net: fault.NewMemNetwork(1, 100*time.Microsecond, 500*time.Microsecond), site: gatewaytest.NewSite()}
		for i, address := range addresses {
			c.servers[i] = c.serve(address, c.site, routes(i, 0))
		}
		test(c)
	})
}

func routes(self, leader int) *tesselv1.Routes {
	return &tesselv1.Routes{
		Cluster: "test", Site: "north", Servers: addresses, Self: int32(self), Era: 1,
		Leaders: slices.Repeat([]int32{int32(leader)}, gatewaytest.Shards),
	}
}

func (c *cluster) serve(address string, site *gatewaytest.Site, routes *tesselv1.Routes) *gatewaytest.Backend {
	listener, err := c.net.Boot(address[:1]).Listen(address)
	require.NoError(c, err)
	backend, _ := gatewaytest.Serve(c.T, site, routes, listener)
	return backend
}

// dial returns a client that may still be connecting.
func (c *cluster) dial(addresses []string, options ...client.Option) *client.Client {
	options = append(options, client.WithDialer(c.net.Boot("client").Dial), client.WithObserver(func(a client.Attempt) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.attempts = append(c.attempts, a)
	}))
	made, err := client.New(addresses, options...)
	require.NoError(c, err)
	c.Cleanup(func() { require.NoError(c, made.Close()) })
	return made
}

func (c *cluster) connect(addresses []string, options ...client.Option) *client.Client {
	defer time.Sleep(time.Second)
	return c.dial(addresses, options...)
}

// tried returns the attempts since it was last called, as "number server outcome".
func (c *cluster) tried() (lines []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, a := range c.attempts {
		outcome := a.Receipt.Refusal.GetCode()
		if !a.Answered {
			outcome = "unanswered"
		} else if outcome == "" {
			outcome = a.Receipt.Status.String()
		}
		lines = append(lines, fmt.Sprint(a.Number, " ", a.Server[:1], " ", outcome))
	}
	c.attempts = nil
	return lines
}

func (c *cluster) onSend(f func(*tesselv1.SendRequest, func(*tesselv1.Receipt))) {
	for _, server := range c.servers {
		server.OnSend(f)
	}
}

// script has the servers refuse with each code in turn, and then with the last for ever. The empty code saves.
func (c *cluster) script(codes ...refusal.Code) {
	var mu sync.Mutex
	c.onSend(func(req *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
		mu.Lock()
		defer mu.Unlock()
		if codes[0] == "" {
			done(c.site.Run(req))
		} else {
			done(refusal.Receipt(refusal.New(codes[0], "as scripted")))
		}
		codes = codes[min(1, len(codes)-1):]
	})
}

// runUnanswered saves a request and loses the receipt.
func (c *cluster) runUnanswered(req *tesselv1.SendRequest, _ func(*tesselv1.Receipt)) {
	c.site.Run(req)
}

func (c *cluster) within(limit time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(c.Context(), limit)
	c.Cleanup(cancel)
	return ctx
}

func request() *tesselv1.SendRequest {
	return &tesselv1.SendRequest{Subject: tractor, Command: "move", Data: []byte("K-4471")}
}

func requireCode(t require.TestingT, want refusal.Code, err error) {
	require.IsType(t, &tesselv1.Refusal{}, err)
	require.True(t, refusal.Is(err, want), "got %v, want %s", err, want)
}
