package actor

import (
	"slices"
	"time"

	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/host/calls"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// A shard asks for each new try of a handler. A tractor with no link tries those that were put off itself, since one may owe a halt.

// catchUpBackoff is like the shard's.
var catchUpBackoff = syncx.Backoff{First: time.Second, Last: 10 * time.Minute}

// catchUp spaces a tractor's tries of one commitment's handler.
type catchUp struct {
	tries int
	at    time.Duration
}

// catchUpCause is the cause of the step that makes one.
type catchUpCause struct {
	commitment string
	failures   uint32
}

func (a *Subject) stepCatchUp() bool {
	p := &a.shard.Policy
	if !p.Provisional || a.shard.EndingActions.Load() {
		return false
	}
	ids := p.PutOffHandlers()
	a.trackCatchUps(ids)
	if len(ids) > 0 && p.Linked() {
		a.lookAgainIn(calls.Recheck)
		return false
	}
	return slices.ContainsFunc(ids, a.tryToCatchUp)
}

func (a *Subject) trackCatchUps(ids []string) {
	earlier := a.catchUps
	if a.catchUps = nil; len(ids) > 0 {
		a.catchUps = make(map[string]catchUp, len(ids))
	}
	for _, id := range ids {
		next, found := earlier[id]
		if !found {
			next.at = a.uptime() + catchUpBackoff.First
		}
		a.catchUps[id] = next
		delete(earlier, id)
	}
	for id := range earlier {
		delete(a.asked, id)
	}
}

// tryToCatchUp takes the step for one commitment, or arranges to look again.
func (a *Subject) tryToCatchUp(id string) bool {
	next := a.catchUps[id]
	if a.before(next.at) {
		a.lookAgainIn(next.at - a.uptime())
		return false
	}
	if next.tries > 0 && a.shard.Policy.SpoolFull() { // Tries have no bound, unlike outcomes.
		a.lookAgainIn(calls.Recheck)
		return false
	}
	c, known := a.commitment(id)
	if known {
		delete(a.asked, id)
	}
	if !commitment.HandlerIsPutOff(c) {
		a.lookAgainIn(calls.Recheck)
		return false
	}
	a.catchUps[id] = catchUp{next.tries + 1, a.uptime() + catchUpBackoff.After(next.tries+2)}
	f := a.draftTimely(catchUpCause{id, c.HandlerFailures})
	a.draft.CatchUp(c)
	a.propose(f)
	return true
}
