// Package executor decides when a host may call the outside world, and makes the calls.
//
// Each destination of each action has a queue, a breaker and a limit on calls at once of its own, so one that is dead,
// slow or refusing holds up no other. A commitment takes its slot before it is released. Work therefore waits
// unreleased, where a crash puts nothing in doubt, and a destination that is down costs no entries.
//
//	Permits.Take ─▶ the release is saved ─▶ Start ─▶ Job.Perform ─▶ Call.Do ─▶ Permits.Free
//	     │ no slot
//	     ▼
//	the queue ─▶ Waiter.Offer ─▶ Permits.Accept ─▶ Permits.Take
//
// What waits in a queue is a subject, which cannot block. It joins when one of its commitments is due for a try,
// so the queue is in order of next try.
//
// One lock guards all of a pool's destinations. No offer is made and no job is performed under it.
package executor

import (
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const (
	// These bound what one destination has under way, and all of an action's.
	destinationCalls  = 1024
	destinationChecks = 64
	actionCalls       = 2048
	actionChecks      = 128
	// subjectCalls bounds one subject's releases for one destination.
	subjectCalls = 256
	// mostDestinations is how many of an action's can be in use at once. More share the one that has no name.
	mostDestinations = 4096
	// LongestWait bounds the wait that a target can ask for.
	LongestWait = 10 * time.Minute
)

// Backoff spaces a breaker's probes, and the tries or checks of one commitment.
var Backoff = syncx.Backoff{First: 250 * time.Millisecond, Last: 30 * time.Second}

// Config is what an executor is made of.
type Config struct {
	Clock env.Clock
	Log   *slog.Logger
	// Go starts a goroutine that the host waits for as it closes.
	Go func(func())
	// OnBoard is for a tractor, which could get no release offline. Its slots run ahead of its calls, and it keeps them from one try to the next.
	OnBoard bool
	// Unguarded turns off the breakers, the targets' waits and the care for their pace.
	Unguarded bool
}

// Executor is one host's. It is safe for concurrent use once its actions are added.
type Executor struct {
	Config
	began    time.Time
	pools    []*Pool
	failures failures
	workers  workers
	closed   atomic.Bool
}

// New returns an executor with no actions.
func New(config Config) *Executor {
	return &Executor{Config: config, began: time.Now(), workers: workers{start: config.Go}}
}

// Add returns the pools for an action's calls and its checks. Together they keep within atOnce, unless that is 0.
func (e *Executor) Add(kindName, action string, limits kind.Limits, atOnce int) (calls, checks *Pool) {
	forCalls, forChecks := actionCalls, actionChecks
	if atOnce > 0 && atOnce < actionCalls+actionChecks {
		forChecks = max(atOnce*actionChecks/(actionCalls+actionChecks), 1)
		forCalls = max(atOnce-forChecks, 1)
	}
	calls = &Pool{executor: e, kind: kindName, action: action, limits: limits, most: forCalls, each: min(forCalls, destinationCalls)}
	checks = &Pool{executor: e, kind: kindName, action: action, limits: limits, most: forChecks, each: min(forChecks, destinationChecks), checks: true}
	if total := totalCalls(limits); total > 0 && !e.OnBoard && !e.Unguarded { // A tractor's slots run ahead of its calls.
		calls.most = min(calls.most, total)
	}
	calls.unnamed, checks.unnamed = calls.newDestination(""), checks.newDestination("")
	e.pools = append(e.pools, calls, checks)
	return calls, checks
}

// Close stops the executor's timers, and ends its goroutines as their calls do.
func (e *Executor) Close() {
	e.closed.Store(true)
	e.workers.dismiss(true)
}

// now is never zero, which stands for no time.
func (e *Executor) now() time.Duration { return time.Since(e.began) + 1 }
