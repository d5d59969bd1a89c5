package calls

import (
	"context"
	"fmt"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/host/crashguard"
	"github.com/tessel-freight/tessel/internal/host/executor"
	"github.com/tessel-freight/tessel/internal/host/kinds"
)

// stopTimeout is short, since a lost request must not keep a vehicle driving. A stop's answer need not wait for the work to end.
const stopTimeout = 10 * time.Second

// Stop is one try at telling the outside system to give up cancelled work. It needs no lease, since a repeat or a late copy does no harm.
// Nor does it pass through the executor, whose queue, limit or breaker may be held up by that very work.
type Stop struct {
	// Commitment is under the release that is named.
	Commitment *tesselv1.Commitment
	// Record and RetryAfter are whole once it has ended.
	Record     *tesselv1.Stop
	RetryAfter time.Duration

	action *kinds.Action
	probe  *crashguard.CallProbe
	// saved is a position through which the journal has the cancel.
	saved    uint64
	wanted   context.Context
	withdraw context.CancelFunc
}

// NewStop starts nothing. probe may be nil.
func (s *Shard) NewStop(c *tesselv1.Commitment, action *kinds.Action, saved uint64, probe *crashguard.CallProbe) *Stop {
	stop := &Stop{action: action, probe: probe, saved: saved}
	stop.Record, stop.Commitment = commitment.NewStop(c, s.Self.Name)
	stop.wanted, stop.withdraw = context.WithCancel(s.Ctx)
	return stop
}

// Withdraw ends its waits. One that is being sent goes on.
func (stop *Stop) Withdraw() { stop.withdraw() }

// Stop starts one, and does not wait.
func (s *Shard) Stop(stop *Stop, ended func()) {
	s.Goroutines.Go(func() {
		defer ended()
		defer stop.withdraw()
		if starter := s.Policy.Starter; starter == nil || starter.AwaitFlush(stop.wanted, stop.saved) {
			stop.action.StopSlots.With(stop.wanted, stop.Commitment.Promise.Destination, func() { s.sendStop(stop) })
		}
	})
}

func (s *Shard) sendStop(stop *Stop) {
	stop.probe.Begin(s.Ctx)
	ctx, cancel := context.WithTimeout(s.Ctx, stopTimeout)
	defer cancel()
	result := kind.Result{Reason: "the performer ended its goroutine"}
	defer func() {
		if cause := recover(); cause != nil {
			result = kind.Result{Reason: fmt.Sprintf("panic: %v", cause)}
		}
		stop.probe.End(true)
		s.weighStop(stop, result)
	}()
	result = stop.action.Stop(ctx, stop.Commitment)
}

var stopAnswers = map[kind.Ending]tesselv1.Stop_Answer{kind.Done: tesselv1.Stop_HEARD, kind.Accepted: tesselv1.Stop_HEARD, kind.Failed: tesselv1.Stop_REFUSED}

// weighStop takes no other system's answer, since one that never had the work may well say that it has stopped.
func (s *Shard) weighStop(stop *Stop, result kind.Result) {
	stop.Record.Answer, stop.RetryAfter = stopAnswers[result.Ending], result.RetryAfter
	if why := s.Elsewhere(stop.Commitment, &stop.action.System); commitment.Answered(stop.Record) && why != "" && why != UnknownSystem {
		stop.Record.Answer, result.Reason = tesselv1.Stop_UNANSWERED, "its answer proves nothing: "+why
	}
	if result.Reason != "" || !commitment.Answered(stop.Record) {
		stop.Record.Reason = executor.Reason(result)
	}
}
