package child

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

const (
	// mostAsked calls may be with the handlers' child at once. That keeps it busy, and the rest wait where they can still be refused.
	// While its answers take over slowAnswer, it is mostAskedIfSlow.
	mostAsked, mostAskedIfSlow, slowAnswer = 256, 16, 500 * time.Millisecond
	// Readers have one of those between them, and their replays give way after readerTurn.
	readerTurn = 20 * time.Millisecond
)

var errBusy = refusal.New(refusal.Unavailable, "the process of the kind's handlers is busy with other calls")

// awaitPlace refuses only a request whose caller waits. A rebuild would lose its progress, and any other input would count as having failed.
func (a *App) awaitPlace(places *semaphore.Weighted, weight int64, r *request) *tesselv1.Refusal {
	if places.TryAcquire(weight) {
		return nil
	}
	ctx := a.tasks.Context()
	if r.callerWaits {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, childWait)
		defer cancel()
	}
	if places.Acquire(ctx, weight) != nil {
		return errBusy
	}
	return nil
}

// askShared gives a call to the child of the moment, once it has a place. With neither an answer nor a refusal, that child has died, or none came.
func (a *App) askShared(r *request, key rebuildKey) (_ *answer, atFault bool, _ *tesselv1.Refusal) {
	if r.TurnMS != 0 {
		if refused := a.awaitPlace(a.reading, 1, r); refused != nil {
			return nil, false, refused
		}
		defer a.reading.Release(1)
	}
	weight := int64(1)
	if a.slow.Load() {
		weight = mostAsked / mostAskedIfSlow
	}
	if refused := a.awaitPlace(a.asked, weight, r); refused != nil {
		return nil, false, refused
	}
	defer a.asked.Release(weight)
	p := a.handlers.await(a.tasks.Context(), time.Now().Add(childWait))
	if p == nil {
		return nil, false, nil
	} else if a.deadly.suspects(r, key) {
		return nil, true, nil
	}
	began := time.Now()
	got := p.call(r)
	a.slow.Store(time.Since(began) > slowAnswer)
	return got, got == nil && p.suspect == r.ID, nil
}
