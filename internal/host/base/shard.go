package base

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// Shard is a host's way to one shard.
type Shard struct {
	*Env
	Number uint32
	// Run is the host's present run there.
	Run        atomic.Uint64
	StepsSaved atomic.Uint64
	// Left means that the last run has ended, and no other may begin.
	Left atomic.Bool
	Runner
}

// Runner is the loop that owns a shard's subjects. Its methods are safe for concurrent use, and do not wait.
type Runner interface {
	// Submit sends a command that is not a step, behind the steps that were decided before it. done must not block.
	Submit(c *pb.Command, done func(*pb.Result))
	// EndRun replaces a run that the shard has ended, unless that is already done.
	EndRun(run uint64)
	// Hurried reports whether a hand-over waits for a subject's turn.
	Hurried(subject string) bool
}

// Query keeps trying until the host closes.
func (s *Shard) Query(q *pb.Query) (*pb.Answer, error) { return s.Cluster.Query(s.Ctx, s.Number, q) }

// Command submits one and waits for its result. It returns nil if ctx ends first.
func (s *Shard) Command(ctx context.Context, c *pb.Command) *pb.Result {
	results := make(chan *pb.Result, 1)
	s.Submit(c, func(r *pb.Result) { results <- r })
	return Await(ctx, results)
}

// Confirm is Command for a question about a run or a lease.
func (s *Shard) Confirm(ctx context.Context, confirm *pb.Confirm) *pb.Result {
	return s.Command(ctx, &pb.Command{Command: &pb.Command_Confirm{Confirm: confirm}})
}

// Backoff spaces the tries of a load or a lease that a shard has refused.
var Backoff = syncx.Backoff{First: 2 * time.Millisecond, Last: time.Second}
