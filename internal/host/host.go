// Package host runs incarnations of subjects.
package host

import (
	"context"
	"errors"
	"log/slog"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/env"
	"github.com/tessel-freight/tessel/internal/kind"
	"github.com/tessel-freight/tessel/internal/pb"
	"github.com/tessel-freight/tessel/internal/refusal"
)

// Cluster is a host's way to the shards.
type Cluster interface {
	// Submit keeps trying until the shard answers, and keeps the order of one shard's commands.
	Submit(shard uint32, c *pb.Command, done func(*pb.Result))
	// Query keeps trying until ctx ends.
	Query(ctx context.Context, shard uint32, q *pb.Query) (*pb.Answer, error)
}

// Config is what a host is made of.
type Config struct {
	Self    *tesselv1.Host
	Shards  int
	Kinds   []kind.Hosted
	Cluster Cluster
	Clock   env.Clock
	Log     *slog.Logger
}

// Stats counts a host's work.
type Stats struct {
	StepsSaved, FencedWrites, Loads, Snapshots uint64
	Awake, Actions, Releases                   int64
}

// Host runs subjects.
type Host struct{ config Config }

// New starts a host.
func New(config Config) *Host { return &Host{config} }

// Handle runs a request.
func (h *Host) Handle(_ *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
	done(refusal.Receipt(refusal.New(refusal.NoHost, "this host cannot run subjects yet")))
}

// Offer is Handle, if the subject is in memory.
func (h *Host) Offer(*tesselv1.SendRequest, func(*tesselv1.Receipt)) bool { return false }

// Wake makes a subject see to its pending work.
func (h *Host) Wake(string) {}

// HandOver gives a subject up.
func (h *Host) HandOver(_ context.Context, _, _, _ string) error { return errors.ErrUnsupported }

// Runs returns the current run, by shard.
func (h *Host) Runs() []uint64 { return make([]uint64, h.config.Shards) }

// Stats returns the counters.
func (h *Host) Stats() Stats { return Stats{} }

// Close stops the host.
func (h *Host) Close() {}
