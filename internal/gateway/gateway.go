// Package gateway serves the public API, as gRPC and as HTTP/JSON on one listener.
package gateway

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"

	"google.golang.org/grpc"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/env"
	"github.com/tessel-freight/tessel/internal/pb"
	"github.com/tessel-freight/tessel/internal/subject"
)

// Backend is one site's cluster.
type Backend interface {
	// Send takes a valid request of this site that has an id. It never blocks.
	// done is called once, perhaps before Send returns, and does not block.
	Send(req *tesselv1.SendRequest, done func(*tesselv1.Receipt))
	// Query keeps trying until ctx ends. A refusal in the answer comes back as the error.
	Query(ctx context.Context, shard uint32, q *pb.Query) (*pb.Answer, error)
	// Command returns an error if the outcome is unknown.
	Command(ctx context.Context, shard uint32, c *pb.Command) (*pb.Result, error)
	// Routes returns the same pointer until the routes change.
	Routes() *tesselv1.Routes
}

// Config describes a gateway.
type Config struct {
	Site    string
	Shards  int
	Backend Backend
	// Listener is closed by Close.
	Listener net.Listener
	Env      env.Env
	Log      *slog.Logger
}

// Gateway is a running API server.
type Gateway struct {
	stop     context.CancelFunc
	splitter *splitter
	grpc     *grpc.Server
	http     *http.Server
	calls    gate
	running  sync.WaitGroup
}

// Start serves until Close.
func Start(config Config) (*Gateway, error) {
	if err := subject.CheckLabel("site", config.Site); err != nil {
		return nil, err
	}
	if config.Shards < 1 || config.Backend == nil || config.Listener == nil {
		return nil, errors.New("a gateway needs shards, a backend and a listener")
	}
	log := cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	g := &Gateway{splitter: newSplitter(config.Listener, log)}
	subjects := &service{
		home:    &site{name: config.Site, shards: config.Shards, backend: config.Backend},
		running: &g.running,
	}
	routes, err := newRoutes(subjects)
	if err != nil {
		return nil, err
	}
	var ctx context.Context
	ctx, g.stop = context.WithCancel(context.Background())
	g.grpc = newGRPCServer(subjects, &g.calls)
	g.http = newHTTPServer(ctx, routes, &g.calls, log)
	g.running.Go(func() { g.splitter.run(ctx) })
	// Both serve until Close, since their listeners have no other way to fail.
	g.running.Go(func() { _ = g.grpc.Serve(g.splitter.grpc) })
	g.running.Go(func() { _ = g.http.Serve(g.splitter.http) })
	return g, nil
}

// Close ends every call and connection. Requests in flight may still run.
func (g *Gateway) Close() error {
	g.stop()
	err := g.splitter.close()
	_ = g.http.Close() // Its listener and connections are the splitter's, and closed already.
	g.grpc.Stop()
	g.calls.close()
	g.running.Wait()
	return err
}
