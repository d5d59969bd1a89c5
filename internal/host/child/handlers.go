package child

import (
	"errors"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

const (
	// handlerPatience is short, since all of a host's subjects wait behind a handler.
	handlerPatience = 2 * time.Second
	// longPatience is for a child that holds up nothing else, or whose death would put actions in doubt.
	longPatience = 10 * time.Second
	// childWait bounds a call's wait for a child that lives. With its tries alone, it ends before the host gives a handler up.
	childWait = 10 * time.Second
	// A suspected call has aloneTries, and mostAlone run at once.
	aloneTries, mostAlone = 2, 2
)

var errNoChild = refusal.New(refusal.Unavailable, "the process of the kind's handlers is being started again")

// ask runs a pure call. A child answers in order, so at its death only the oldest call can be at fault. That one
// goes to a child of its own, and the others to the next. The refusal is retryable unless the call itself is deadly.
func (a *App) ask(r *request) (*answer, *tesselv1.Refusal) {
	for until := time.Now().Add(childWait); time.Now().Before(until); {
		p := a.handlers.await(a.tasks.Context(), until)
		if p == nil {
			break
		}
		if got := p.call(r); got != nil {
			return got, nil
		} else if p.suspect == r.ID {
			return a.askAlone(r, until)
		}
	}
	return nil, errNoChild
}

func (a *App) askAlone(r *request, until time.Time) (*answer, *tesselv1.Refusal) {
	select {
	case a.alone <- struct{}{}:
		defer func() { <-a.alone }()
	case <-time.After(time.Until(until)):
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
		case a.tasks.Context().Err() != nil:
			return nil, errNoChild
		case errors.Is(p.cause, errHung):
			return nil, refusal.New(refusal.HandlerHung, "a process that ran nothing else %v", p.cause)
		case tries == aloneTries:
			return nil, refusal.New(refusal.HandlerFailed, "a process that ran nothing else %v", p.cause)
		}
	}
}
