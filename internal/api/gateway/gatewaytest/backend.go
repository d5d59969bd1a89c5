package gatewaytest

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/gateway"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/reply"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// Backend is one server's view of a Site. A test can replace any of its answers at any time.
type Backend struct {
	// Sends counts the requests that reached it.
	Sends atomic.Int64

	send    atomic.Pointer[func(*tesselv1.SendRequest, func(*tesselv1.Receipt))]
	query   atomic.Pointer[func(context.Context, uint32, *pb.Query) (*pb.Answer, error)]
	command atomic.Pointer[func(*pb.Command) (*pb.Result, error)]
	routes  atomic.Pointer[tesselv1.Routes]
}

// Serve starts a gateway to site that lasts until the test ends.
func Serve(t testing.TB, site *Site, routes *tesselv1.Routes, listener net.Listener, adjust ...func(*gateway.Config)) (*Backend, *gateway.Gateway) {
	b := new(Backend)
	b.OnSend(func(req *tesselv1.SendRequest, done func(*tesselv1.Receipt)) { done(site.Run(req)) })
	b.OnQuery(site.Query)
	b.OnCommand(func(*pb.Command) (*pb.Result, error) { return &pb.Result{}, nil })
	b.SetRoutes(routes)
	config := gateway.Config{Site: routes.Site, Shards: Shards, Backend: b, Listener: listener, Env: env.Env{Clock: fault.NewFakeClock()}}
	for _, change := range adjust {
		change(&config)
	}
	g, err := gateway.Start(config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = g.Close() })
	return b, g
}

// OnSend replaces Send.
func (b *Backend) OnSend(f func(*tesselv1.SendRequest, func(*tesselv1.Receipt))) { b.send.Store(&f) }

// OnQuery replaces Query.
func (b *Backend) OnQuery(f func(context.Context, uint32, *pb.Query) (*pb.Answer, error)) {
	b.query.Store(&f)
}

// OnCommand replaces Command.
func (b *Backend) OnCommand(f func(*pb.Command) (*pb.Result, error)) { b.command.Store(&f) }

// SetRoutes replaces Routes.
func (b *Backend) SetRoutes(routes *tesselv1.Routes) { b.routes.Store(routes) }

// Send implements gateway.Backend.
func (b *Backend) Send(requests []*tesselv1.SendRequest, replyTo reply.Receiver) {
	for i, req := range requests {
		b.Sends.Add(1)
		(*b.send.Load())(req, reply.To(replyTo, i))
	}
}

// Query implements gateway.Backend.
func (b *Backend) Query(ctx context.Context, shard uint32, q *pb.Query) (*pb.Answer, error) {
	return (*b.query.Load())(ctx, shard, q)
}

// Command implements gateway.Backend.
func (b *Backend) Command(_ context.Context, _ uint32, c *pb.Command) (*pb.Result, error) {
	return (*b.command.Load())(c)
}

// Routes implements gateway.Backend.
func (b *Backend) Routes() *tesselv1.Routes { return b.routes.Load() }

// NoQuorum answers queries as a server that is cut off from its peers does.
func NoQuorum(ctx context.Context, _ uint32, _ *pb.Query) (*pb.Answer, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}
