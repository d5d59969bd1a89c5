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
	"time"

	"google.golang.org/grpc"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/settle"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/reply"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/edge/uplink"
	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// Backend is one site's cluster.
type Backend interface {
	// Send takes a batch of valid requests of this site that have ids. It never blocks, and may reply before it returns.
	Send(requests []*tesselv1.SendRequest, replyTo reply.Receiver)
	// Query keeps trying until ctx ends. A refusal in the answer comes back as the error.
	Query(ctx context.Context, shard uint32, q *pb.Query) (*pb.Answer, error)
	// Command returns an error if the outcome is unknown.
	Command(ctx context.Context, shard uint32, c *pb.Command) (*pb.Result, error)
	// Routes returns the same pointer until the routes change.
	Routes() *tesselv1.Routes
}

// Distant is a Backend whose answers cross a link that may be slow.
type Distant interface {
	// AnswerTime is how much longer a query may take for that.
	AnswerTime() time.Duration
}

// Linked is a Backend that can tell when an answer may be on its way.
type Linked interface {
	// Arriving reports whether something has partly come from a shard.
	Arriving(shard uint32) bool
	// BeginRead may wait, for as long as that lasts.
	BeginRead(ctx context.Context, shard uint32, subject string) (end func())
}

// Rerouter is a Backend whose routes change.
type Rerouter interface {
	// Rerouted returns a channel that closes when Routes may have changed.
	Rerouted() <-chan struct{}
}

// Settler is a Backend that carries commitments out.
type Settler interface {
	// Settling is how many it has just opened, and has yet to settle.
	Settling() int64
}

// Seeker is a Backend that begins without its site's map. Until it has that, the number of shards and the era are guesses.
type Seeker interface {
	// Mapped reports whether it has the map, and has not been closed.
	Mapped() bool
}

// Operator is what only the operator's calls need of a site.
type Operator interface {
	// Status waits for a version of the site map, for as long as ctx allows.
	Status(ctx context.Context, mapVersion uint64) *tesselv1.SiteStatus
	// Abandon forces the shards that wait for lost servers, or without yes only says what that would cost.
	Abandon(ctx context.Context, req *tesselv1.AbandonRequest) (*tesselv1.Abandonment, error)
	// Choose picks a host for a subject other than except, or returns "".
	Choose(subject, except string) string
	// CanHost reports whether a host could take a subject now.
	CanHost(host, subject string) bool
}

// Site is where the calls for one site go.
type Site struct {
	Name     string
	Shards   int
	Backend  Backend
	Operator Operator
}

// Config describes a gateway.
type Config struct {
	Site     string
	Shards   int
	Backend  Backend
	Operator Operator
	// Visit finds another site, or returns nil for one that is not known. It may be nil.
	Visit func(site string) *Site
	// Others names the sites that Visit finds.
	Others []string
	// CompleteImport takes an operator's word that this site has all the keys that another has used. It is nil on a tractor.
	CompleteImport func(from string) error
	// Uplink serves a tractor's link, and returns why it ended. It may be nil.
	Uplink func(context.Context, *uplink.Wire) error
	// Backup writes a backup of the site. It is nil on a tractor.
	Backup TakeBackup
	// OnBoard is the subject of the tractor that this gateway is on, if it is on one.
	OnBoard string
	// Access guards a tractor's API, in place of Keys.
	Access *pki.OnBoard
	// Monitor may be nil.
	Monitor *Monitor
	// Listener is closed by Close.
	Listener net.Listener
	// Connections lowers the limit of callers' connections, unless it is zero.
	Connections int
	// Addresses are the process's own, and Hosts those that a proxy or an alias gives it.
	// Over HTTP it answers to their names, its credential's, localhost and IP addresses.
	Addresses, Hosts []string
	// With Keys, callers must use TLS and have the role for each call.
	Keys *pki.Keys
	Env  env.Env
	Log  *slog.Logger
}

// Gateway is a running API server.
type Gateway struct {
	stop, finish context.CancelFunc
	splitter     *splitter
	grpc         *grpc.Server
	http         *http.Server
	calls        gate
	running      sync.WaitGroup
	// awaiting reads the settlements that callers wait for.
	awaiting *syncx.Group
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
	g := &Gateway{splitter: newSplitter(config.Listener, cmp.Or(config.Connections, maxConnections), config.Keys.NewDoor(), config.Uplink, log)}
	g.awaiting, g.splitter.onBoard = syncx.NewGroup(), config.Access
	subjects := &service{
		polls:       newPolls(),
		freezes:     newFreezes(config.Env.Clock),
		settlements: settle.NewWaits(g.awaiting),
		home:        &Site{config.Site, config.Shards, config.Backend, config.Operator}, visit: config.Visit, others: config.Others, completeImport: config.CompleteImport,
		running: &g.running, clock: config.Env.Clock, monitor: config.Monitor, backup: config.Backup, crowd: newCrowd(config.Env.Cores), keys: config.Keys, onBoard: config.OnBoard, log: log,
	}
	subjects.crowd.settler, _ = config.Backend.(Settler)
	routes, err := newRoutes(subjects)
	if err != nil {
		return nil, err
	}
	var ctx context.Context
	ctx, g.stop = context.WithCancel(context.Background())
	subjects.closing = ctx
	subjects.finishing, g.finish = context.WithCancel(ctx)
	g.grpc = newGRPCServer(subjects, &g.calls)
	g.http = newHTTPServer(ctx, routes, origins{config.Addresses, config.Hosts, config.Keys}, &g.calls, subjects.freezes, log)
	g.running.Go(func() { subjects.freezes.watch(ctx) })
	g.running.Go(func() { g.splitter.run(ctx) })
	// Both serve until Close, since their listeners have no other way to fail.
	g.running.Go(func() { _ = g.grpc.Serve(g.splitter.grpc) })
	g.running.Go(func() { _ = g.http.Serve(g.splitter.http) })
	return g, nil
}

// lastCalls is how long a gateway that finishes waits for the calls that it has taken.
const lastCalls = 300 * time.Millisecond

// Finish takes no more calls, and gives those under way a moment. One that waits for settlements gets
// its receipt now. Streams end only with Close, after which their clients go on at another server.
func (g *Gateway) Finish(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, lastCalls)
	defer cancel()
	g.finish()
	_ = g.splitter.listener.Close()
	g.running.Go(g.grpc.GracefulStop)
	_ = g.http.Shutdown(ctx)
	<-ctx.Done()
}

// Close ends every call and connection. Requests in flight may still run.
func (g *Gateway) Close() error {
	g.stop()
	err := g.splitter.close()
	_ = g.http.Close() // Its listener and connections are the splitter's, and closed already.
	g.grpc.Stop()
	g.calls.close()
	g.awaiting.Stop()
	g.running.Wait()
	return err
}
