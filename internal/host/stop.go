package host

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host/base"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// This file ends a tractor's actions as it stops. A call that it waits for may need a halt, so those end last.

// endPoll is how often EndActions looks.
const endPoll = 10 * time.Millisecond

// lastOutcomesTime is enough to give a handler up, and record the outcomes that waited behind it.
const lastOutcomesTime = 5 * time.Second

// lastHaltsTime is how long after the last awaited call a halt may still have its first try. One may owe the next without end.
const lastHaltsTime = time.Second

// EndActions gives back a subject's releases that have not started, and returns once every other has its outcome
// on the disk, or ctx ends. MayRelease must say no by then.
func (h *Host) EndActions(ctx context.Context, subject string) {
	t, calls := h.table(subject), new(awaitedCalls)
	t.endingActions.Store(true)
	t.visitSoon(ctx, subject, calls.begin)
	t.awaitOutcomes(ctx, subject, func() bool { return calls.over.Load() || !t.visitIfAwake(subject, calls.review) })
	t.endingHalts.Store(true)
	t.visitSoon(ctx, subject, (*incarnation).withdrawAll)
	if !t.awaitOutcomes(ctx, subject, func() bool { return false }) {
		h.Log.Warn("stopping with actions under way, which will be in doubt")
	}
}

func (t *table) visitSoon(ctx context.Context, subject string, note func(*incarnation)) {
	done := make(chan struct{})
	if t.visit(subject, func(a *incarnation) { note(a); close(done) }) == nil {
		t.hurry(subject)
		base.Await(ctx, done)
	}
}

// awaitOutcomes returns true once no release is open, or enough says so, and false if ctx ends first.
func (t *table) awaitOutcomes(ctx context.Context, subject string, enough func() bool) bool {
	for (t.ending.attempts.Load() > 0 || t.ending.releases.Load() > 0) && !enough() {
		// Until then, a handler that is only slow holds nothing up.
		if end, ends := ctx.Deadline(); t.ending.actions.Load() == 0 || ends && time.Until(end) < lastOutcomesTime {
			t.hurry(subject)
		}
		if !syncx.Sleep(ctx, endPoll) {
			return false
		}
	}
	return true
}

// awaitedCalls follows those that were under way as the stop began. Its methods run in the subject's turn.
type awaitedCalls struct {
	// try says which of its attempt's tries each is.
	try    map[*attempt]int
	seenAt time.Duration
	over   atomic.Bool
}

func (w *awaitedCalls) begin(a *incarnation) {
	w.try, w.seenAt = map[*attempt]int{}, a.uptime()
	for at := range a.attempts.all() {
		if !at.commitment.Promise.StartsOffline {
			a.withdraw(at)
		}
		if at.claimed.Load() {
			w.try[at] = at.tries
		}
	}
}

func (w *awaitedCalls) has(at *attempt) bool {
	try, found := w.try[at]
	return found && try == at.tries
}

func (w *awaitedCalls) review(a *incarnation) {
	awaited, firstTry := a.ended.find(w.has) != nil, false
	for at := range a.attempts.all() {
		awaited, firstTry = awaited || w.has(at), firstTry || at.tries == 0
	}
	if awaited {
		w.seenAt = a.uptime()
	} else if !firstTry || a.uptime() >= w.seenAt+lastHaltsTime {
		w.over.Store(true)
	}
}

var errStoppedFirst = refusal.New(refusal.Unavailable, "its tractor was stopping, and had no time for the handler")

// spareHandler lets a tractor that is stopping record an outcome that has had to wait. The handler runs after the next start.
func (a *incarnation) spareHandler(at *attempt) {
	if a.table.endingActions.Load() && a.uptime()-at.endedAt > longestOutcomeWait {
		a.draft.Veto(errStoppedFirst)
	}
}

// onlyEnds reports whether a tractor's stop waits for nothing but this subject's turns.
func (a *incarnation) onlyEnds() bool {
	return a.table.endingActions.Load() && a.table.ending.actions.Load() == 0
}

// longestOutcomeWait is how long an outcome may have waited, and still have its handler run during a stop.
const longestOutcomeWait = time.Second
