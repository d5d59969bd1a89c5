// Package base has what all parts of a host share: its surroundings, its policy, and its way to each shard.
package base

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/host/kinds"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

// Cluster is a host's way to the shards.
type Cluster interface {
	// Propose takes a batch of encoded commands. It keeps trying until the shard answers, and keeps the order of one
	// shard's commands. done is called once, with a result for each. It does not block, and is not called after shutdown.
	Propose(shard uint32, commands [][]byte, done func([]*pb.Result))
	// Query keeps trying until ctx ends. A refusal in the answer comes back as the error.
	Query(ctx context.Context, shard uint32, q *pb.Query) (*pb.Answer, error)
}

// Memory says when idle subjects leave memory. A zero field takes its default.
type Memory struct {
	// Bytes is an estimate that includes the collector's room, and defaults to 512 MiB.
	Bytes int64
	// Idle defaults to 10 minutes.
	Idle time.Duration
}

// Env is one host's surroundings, and the few figures that all its parts read.
type Env struct {
	Self    *tesselv1.Host
	Cluster Cluster
	Clock   env.Clock
	Log     *slog.Logger
	Policy  Policy
	Kinds   map[string]*kinds.Kind
	Memory  Memory
	Cores   Cores
	// Build names the program.
	Build string
	// Format returns the newest that the host may write. It can rise at any moment.
	Format func() uint32

	// Ctx ends as the host closes, which then waits a while for Goroutines.
	Ctx        context.Context
	Goroutines sync.WaitGroup

	// SweptAt is the uptime at the last sweep. It dates things without a system call.
	SweptAt atomic.Int64
	// AwakeBytes estimates the size of the subjects in memory.
	AwakeBytes atomic.Int64

	// Unreadables has the subjects whose events this code does not know, and Stopped those that it fails on.
	Unreadables, Stopped refusal.Recent
	// LacksEvent says that a subject was unreadable for no action's sake.
	LacksEvent atomic.Bool
	// Unperformed has those that owe an action which this host has no performer for, and Ashore one which only a tractor may start.
	Unperformed, Ashore refusal.Recent
}

// KindOf returns nil unless this host runs the subject's kind.
func (e *Env) KindOf(id string) *kinds.Kind {
	parsed, _ := subject.Parse(id)
	return e.Kinds[parsed.Kind]
}

// Lease is how long an accepted step lets this host start actions, unless it asks for longer.
func (e *Env) Lease() time.Duration { return time.Duration(e.Self.LeaseMs) * time.Millisecond }

// OverBudget reports whether the subjects in memory take more than they may.
func (e *Env) OverBudget() bool { return e.AwakeBytes.Load() > e.Memory.Bytes }

// NearBudget reports whether they take over three quarters of that.
func (e *Env) NearBudget() bool { return e.AwakeBytes.Load() > e.Memory.Bytes/4*3 }

// PassesOver reports whether this host must not go on from a state. A tractor with no link has no other.
func (e *Env) PassesOver(k *kinds.Kind, state *tesselv1.Provenance) bool {
	return k.Lineage.Outdated(state) && e.Policy.Linked()
}

// Await returns the zero value if ctx ends first.
func Await[T any](ctx context.Context, c <-chan T) (value T) {
	select {
	case value = <-c:
	case <-ctx.Done():
	}
	return value
}
