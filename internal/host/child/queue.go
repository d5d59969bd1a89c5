package child

import (
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

const (
	// mostAsked calls may be with the handlers' child at once. That keeps it busy, and the rest wait where they can still be refused.
	mostAsked = 16
	// Readers have one of those between them, and their replays give way after readerTurn.
	readerTurn = 20 * time.Millisecond
)

var errBusy = refusal.New(refusal.Unavailable, "the process of the kind's handlers has been busy with other calls for %v", childWait)

// awaitPlace refuses only a decision. A rebuild would lose its progress, and the host bounds those.
func (a *App) awaitPlace(places chan struct{}, r *request) *tesselv1.Refusal {
	select {
	case places <- struct{}{}:
		return nil
	default:
	}
	var late <-chan time.Time
	if r.Op == opDecide {
		late = time.After(childWait)
	}
	select {
	case places <- struct{}{}:
		return nil
	case <-late:
		return errBusy
	case <-a.tasks.Context().Done():
		return errNoChild
	}
}

// askShared gives a call to the child of the moment, once it has a place. With neither an answer nor a refusal, that child has died.
func (a *App) askShared(r *request, key rebuildKey) (_ *answer, atFault bool, _ *tesselv1.Refusal) {
	if r.TurnMS != 0 {
		if refused := a.awaitPlace(a.reading, r); refused != nil {
			return nil, false, refused
		}
		defer func() { <-a.reading }()
	}
	if refused := a.awaitPlace(a.asked, r); refused != nil {
		return nil, false, refused
	}
	defer func() { <-a.asked }()
	p := a.handlers.await(a.tasks.Context(), time.Now().Add(childWait))
	if p == nil {
		return nil, false, errNoChild
	} else if a.deadly.suspects(r, key) {
		return nil, true, nil
	}
	got := p.call(r)
	return got, got == nil && p.suspect == r.ID, nil
}
