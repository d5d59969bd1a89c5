package host

import (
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
func (t *table) enrol(run uint64) error {
	e, h := &t.enrolment, t.host
	for e.run.Load() != run && t.run.Load() == run {
		_, err, _ := e.asking.Do("", func() (any, error) {
			results := make(chan *pb.Result, 1)
			t.submit(&pb.Command{Command: &pb.Command_Confirm{Confirm: &pb.Confirm{Run: run, Enrols: h.self}}}, func(r *pb.Result) { results <- r })
			switch result := await(h.ctx, results); {
			case result == nil:
				return nil, h.ctx.Err()
			case result.Verdict == pb.Verdict_RUN_ENDED:
				t.endRun(run)
			case result.Verdict != pb.Verdict_ACCEPTED:
				return nil, result.Refusal
			case e.run.Load() != run:
				e.at.Store(int64(h.clock.Uptime()))
				e.run.Store(run)
			}
			return nil, nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// cameLongAfter reports whether a request was here for longer than a hop may take before the shard knew of this run.
// A lookup may have denied it meanwhile.
func (e *enrolment) cameLongAfter(r *request) bool {
	return time.Duration(e.at.Load())-r.since > limits.ShortestHop
}
