package host

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// turnsWait is how long a yield waits for handlers that are running. A later step is rejected, and its request tried elsewhere.
const turnsWait = 100 * time.Millisecond

// Pinned lists a shard's subjects that are pinned to this host, and some that no longer are.
func (h *Host) Pinned(shard uint32) (ids []string) {
	for id := range h.runners[shard].pinned.Range {
		ids = append(ids, id.(string))
	}
	return ids
}

// Acting reports whether one of a shard's actions is under way, or about to be.
func (h *Host) Acting(shard uint32) bool { return h.runners[shard].calls.Attempts.Load() > 0 }

// Unreported reports whether a shard lacks the outcome of one of this host's releases, of any run.
func (h *Host) Unreported(shard uint32) bool { return h.runners[shard].calls.Releases.Load() > 0 }

// OwesOutcomes is Acting, and also true while any action has ended whose outcome only this host knows.
func (h *Host) OwesOutcomes(shard uint32) bool {
	return h.Acting(shard) || slices.ContainsFunc(h.runners, func(t *runner) bool { return t.calls.Releases.Load() > 0 })
}

// Leave makes the host take no more of a shard's subjects, for good.
func (h *Host) Leave(shard uint32) {
	t := h.runners[shard]
	t.mu.Lock()
	defer t.mu.Unlock()
	t.Left.Store(true)
}

// Yield hands all of a shard's subjects over with one command, and returns the run that held them. Actions under
// way finish and report, after which the caller must fence that run. If ctx ends first, the yield still goes on.
func (h *Host) Yield(ctx context.Context, shard uint32) (run uint64, err error) {
	t := h.runners[shard]
	t.yielding.Add(1)
	defer t.yielding.Add(-1)
	// Each subject sees in its next turn that its run is over, and sends its callers on.
	run = t.Run.Swap(rand.Uint64() | 1)
	// That turn also reports the outcomes that wait for their steps, so no handler may put it off for long.
	t.hurryAll()
	for until := h.Clock.Uptime() + turnsWait; t.takingTurns() && h.Clock.Uptime() < until && ctx.Err() == nil; {
		syncx.Sleep(ctx, time.Millisecond)
	}
	t.guard.WithdrawAll()
	defer t.forgetFailures()
	// Commands keep their order, so the steps in flight are saved first.
	return run, h.Fence(ctx, shard, &pb.Fence{Run: run, Yield: true})
}

// Fence submits a fence behind the reports that the host has sent, and waits for the shard's answer.
func (h *Host) Fence(ctx context.Context, shard uint32, fence *pb.Fence) error {
	switch result := h.runners[shard].Command(ctx, &pb.Command{Command: &pb.Command_Fence{Fence: fence}}); {
	case result == nil:
		return ctx.Err()
	case result.Refusal != nil:
		return result.Refusal
	}
	return nil
}

func (t *runner) takingTurns() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	// The workers may also be at work on arrivals, which they now only turn away.
	return t.workers.due.Len() > 0 || slices.ContainsFunc(t.workers.all, func(m *worker) bool { return m.serving != nil })
}

// HasSubjects reports whether the host has ever saved a step in a shard.
func (h *Host) HasSubjects(shard uint32) bool { return h.runners[shard].StepsSaved.Load() > 0 }

// Enrolment is for a new leader to log with its fences. It returns nil if the host's run is among the live ones.
// done takes the command's result, or nil if that is unknown.
func (h *Host) Enrolment(shard uint32, live []*pb.Run) (_ *pb.Command, done func(*pb.Result)) {
	return h.runners[shard].loads.Enrolment(live)
}

// RunEnded says that a shard has ended a run, which may be this host's.
func (h *Host) RunEnded(shard uint32, run uint64) { h.runners[shard].EndRun(run) }
