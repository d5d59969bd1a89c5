// Package gateway serves the public API, as gRPC and as HTTP/JSON on one listener.
package gateway

import (
	"context"
	"errors"
	"log/slog"
	"net"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/env"
	"github.com/tessel-freight/tessel/internal/pb"
)

// Backend is one site's cluster.
type Backend interface {
	Send(req *tesselv1.SendRequest, done func(*tesselv1.Receipt))
	Query(ctx context.Context, shard uint32, q *pb.Query) (*pb.Answer, error)
	Command(ctx context.Context, shard uint32, c *pb.Command) (*pb.Result, error)
	Routes() *tesselv1.Routes
}

// Config describes a gateway.
type Config struct {
	Site     string
	Shards   int
	Backend  Backend
	Listener net.Listener
	Env      env.Env
	Log      *slog.Logger
}

// Gateway is a running API server.
type Gateway struct{}

// Start serves until Close.
func Start(Config) (*Gateway, error) { return nil, errors.ErrUnsupported }

// Close ends every call and connection.
func (*Gateway) Close() error { return nil }
