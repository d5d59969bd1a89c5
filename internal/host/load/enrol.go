package load

import (
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// enrolment makes a run known to its shard before any handler runs under it.
// A lookup relies on that: a host that has a request either answers for it, or is fenced.
type enrolment struct {
	asking singleflight.Group
	// run is the latest that the shard has accepted, and at is the uptime when it did.
	run atomic.Uint64
	at  atomic.Int64
}

// enrol waits for the shard. If the run has ended it is replaced, which its loads notice.
func (t *Shard) enrol(run uint64) error {
	e := &t.enrolment
	for e.run.Load() != run && t.Run.Load() == run {
		_, err, _ := e.asking.Do("", func() (any, error) {
			if result := t.Command(t.Ctx, t.enrolCommand(run)); result != nil {
				return nil, t.enrolled(run, result)
			}
			return nil, t.Ctx.Err()
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Enrolment is for a new leader to log with its fences. It returns nil if the host's run is among the live ones.
// done takes the command's result, or nil if that is unknown.
func (t *Shard) Enrolment(live []*pb.Run) (_ *pb.Command, done func(*pb.Result)) {
	run := t.Run.Load()
	if t.Left.Load() || slices.ContainsFunc(live, func(r *pb.Run) bool { return r.Id == run }) {
		return nil, nil
	}
	t.enrolment.at.Store(int64(t.Clock.Uptime())) // A load may find the run live before the result has come.
	return t.enrolCommand(run), func(result *pb.Result) {
		if result != nil {
			_ = t.enrolled(run, result) // After a refusal the first load asks again.
		}
	}
}

func (t *Shard) enrolCommand(run uint64) *pb.Command {
	return &pb.Command{Command: &pb.Command_Confirm{Confirm: &pb.Confirm{Run: run, Enrols: t.Self}}}
}

func (t *Shard) enrolled(run uint64, result *pb.Result) error {
	switch e := &t.enrolment; {
	case result.Verdict == pb.Verdict_RUN_ENDED:
		t.EndRun(run)
	case result.Verdict != pb.Verdict_ACCEPTED:
		return result.Refusal
	case e.run.Load() != run:
		e.at.Store(int64(t.Clock.Uptime()))
		e.run.Store(run)
	}
	return nil
}

// EnrolledLongAfter reports whether a request that came at an uptime was here for longer than a hop may take before the shard knew of this run.
// A lookup may have denied it meanwhile.
func (t *Shard) EnrolledLongAfter(came time.Duration) bool {
	return time.Duration(t.enrolment.at.Load())-came > limits.ShortestHop
}
