package child

import (
	"errors"
	"fmt"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

const (
	// handlerPatience is short, since all of a host's subjects wait behind a handler.
	handlerPatience = 2 * time.Second
	// longPatience is for a child that holds up nothing else, or whose death would put actions in doubt.
	longPatience = 10 * time.Second
	// childWait bounds a call's wait for a child that lives, and has room for it.
	childWait = 10 * time.Second
	// A suspected call has aloneTries, and mostAlone run at once.
	aloneTries, mostAlone = 2, 2
)

var errNoChild = refusal.New(refusal.Unavailable, "the process of the kind's handlers is being started again")

// ask runs a pure call. The refusal is retryable unless the call itself is deadly.
// A rebuild that was deadly stays out of the shared child until it has succeeded alone.
func (a *App) ask(r *request) (*answer, *tesselv1.Refusal) {
	if r.Op == opDecide && len(r.Events) == 0 {
		return a.askOnce(r, noRebuild)
	}
	key := keyOf(r)
	last, _ := a.deadly.get(key)
	if time.Now().Before(last.until) {
		return &answer{Stopped: last.why}, nil
	}
	got, refused := a.askInTurns(r, key)
	if refused == nil {
		a.deadly.forget(key)
	} else if !refused.Retryable() && r.Op != opDecide { // A decision's death may be its handler's doing.
		rest := min(max(last.rest*restGrowth, firstRest), longestRest)
		if refusal.Is(refused, refusal.HandlerHung) {
			rest = longestRest // Each try keeps others from running alone.
		}
		a.deadly.put(key, verdict{refused.Error(), time.Now().Add(rest), rest})
	}
	return got, refused
}

// askInTurns asks until the child leaves no event, and moves the request on as it goes.
func (a *App) askInTurns(r *request, key rebuildKey) (*answer, *tesselv1.Refusal) {
	for {
		got, refused := a.askOnce(r, key)
		if refused != nil || got.Left == 0 {
			return got, refused
		}
		if got.Left < 0 || got.Left >= len(r.Events) || got.State == "" {
			return &answer{Stopped: fmt.Sprintf("the app left %d of %d events, and must apply one and give the state", got.Left, len(r.Events))}, nil
		}
		r.State, r.Events = got.State, r.Events[len(r.Events)-got.Left:]
	}
}

// askOnce relies on a child's answering in order: at its death only the oldest call can be at fault.
// That one goes to a child of its own, and the others to the next.
func (a *App) askOnce(r *request, key rebuildKey) (*answer, *tesselv1.Refusal) {
	for until := time.Now().Add(childWait); time.Now().Before(until) || a.waitsOn(r); {
		got, atFault, refused := a.askShared(r, key)
		if got != nil || refused != nil {
			return got, refused
		} else if atFault {
			if r.Op == opDecide {
				key = inputKeyOf(r)
			}
			if _, known := a.deadly.get(key); !known {
				a.deadly.put(key, verdict{})
			}
			if got, refused = a.askAlone(r); refused == nil && r.Op == opDecide {
				a.deadly.forget(key)
			}
			return got, refused
		}
	}
	return nil, errNoChild
}

// waitsOn is for a decision that nobody will ask for again. A tractor with no link would not try it a second time.
func (a *App) waitsOn(r *request) bool {
	return r.Op == opDecide && !r.callerWaits && !a.handlers.ended.Load()
}

func (a *App) awaitsChild() bool {
	p := a.handlers.current.Load()
	return p == nil || p.isDead()
}

func (a *App) askAlone(r *request) (*answer, *tesselv1.Refusal) {
	select {
	case a.alone <- struct{}{}:
		defer func() { <-a.alone }()
	case <-time.After(childWait):
		return nil, errNoChild
	}
	for tries := 1; ; tries++ {
		p, err := a.spawn(a.handlers.role, longPatience)
		if err != nil {
			return nil, errNoChild
		}
		got := p.call(r)
		switch p.close(); {
		case got != nil:
			return got, nil
		case a.tasks.Context().Err() != nil, errors.Is(p.cause, errChanged):
			return nil, errNoChild
		case errors.Is(p.cause, errHung):
			return nil, refusal.New(refusal.HandlerHung, "a process that ran nothing else %v", p.cause)
		case tries == aloneTries:
			return nil, refusal.New(refusal.HandlerFailed, "a process that ran nothing else %v", p.cause)
		}
	}
}
