package actor

import (
	"time"

	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// This file ends a tractor's actions as it stops. A call that it waits for may need a halt, so those end last.

// lastHaltsTime is how long after the last awaited call a halt may still have its first try. One may owe the next without end.
const lastHaltsTime = time.Second

// StopStage says how far a tractor's stop has got.
type StopStage uint8

const (
	// StopBegins gives back the releases that have not started, but for halts.
	StopBegins StopStage = iota
	// StopWaits only asks.
	StopWaits
	// StopEnds gives back the rest.
	StopEnds
)

func (a *Subject) stopping(stage StopStage, awaited *AwaitedCalls) (over bool) {
	switch stage {
	case StopBegins:
		awaited.begin(a)
	case StopWaits:
		return awaited.review(a)
	case StopEnds:
		a.withdrawAll()
	}
	return false
}

// AwaitedCalls follows those that were under way as the stop began. Its methods run in the subject's turn.
type AwaitedCalls struct {
	// try says which of its attempt's tries each is.
	try    map[*attempt]int
	seenAt time.Duration
}

func (w *AwaitedCalls) begin(a *Subject) {
	w.try, w.seenAt = map[*attempt]int{}, a.uptime()
	for at := range a.attempts.all() {
		if !at.Commitment.Promise.StartsOffline {
			a.withdraw(at)
		}
		if at.Claimed() {
			w.try[at] = at.Tries
		}
	}
}

func (w *AwaitedCalls) has(at *attempt) bool {
	try, found := w.try[at]
	return found && try == at.Tries
}

func (w *AwaitedCalls) review(a *Subject) (over bool) {
	awaited, firstTry := a.ended.find(w.has) != nil, false
	for at := range a.attempts.all() {
		awaited, firstTry = awaited || w.has(at), firstTry || at.Tries == 0
	}
	if awaited {
		w.seenAt = a.uptime()
	}
	return !awaited && (!firstTry || a.uptime() >= w.seenAt+lastHaltsTime)
}

var errStoppedFirst = refusal.New(refusal.Unavailable, "its tractor was stopping, and had no time for the handler")

// spareHandler lets a tractor that is stopping record an outcome that has had to wait. The handler runs after the next start.
func (a *Subject) spareHandler(at *attempt) {
	if a.shard.EndingActions.Load() && a.uptime()-at.EndedAt > longestOutcomeWait {
		a.draft.Veto(errStoppedFirst)
	}
}

// onlyEnds reports whether a tractor's stop waits for nothing but this subject's turns.
func (a *Subject) onlyEnds() bool {
	return a.shard.EndingActions.Load() && a.shard.Calls.Actions.Load() == 0
}

// longestOutcomeWait is how long an outcome may have waited, and still have its handler run during a stop.
const longestOutcomeWait = time.Second
