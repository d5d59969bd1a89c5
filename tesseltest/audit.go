package tesseltest

import (
	"bytes"
	"errors"
	"fmt"
	"sync"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// auditor checks that kinds are pure functions of their journals.
type auditor struct {
	fleet *fleet
	// mu guards the rest, and is held while a kind decides or applies.
	mu      sync.Mutex
	changed []*auditedState
	// unheard holds the failures of handlers that have no caller to tell.
	unheard error
}

// auditedKind makes states that remember what they were asked.
type auditedKind struct {
	kind.Kind
	auditor *auditor
}

func (k auditedKind) New() kind.State {
	return &auditedState{kind: k, live: k.Kind.New(), origin: func() (kind.State, error) { return k.Kind.New(), nil }}
}

func (k auditedKind) Restore(version uint32, data []byte) (kind.State, error) {
	data = bytes.Clone(data)
	origin := func() (kind.State, error) { return k.Kind.Restore(version, data) }
	live, err := origin()
	if err != nil {
		return nil, err
	}
	return &auditedState{kind: k, live: live, origin: origin}, nil
}

type auditedState struct {
	kind    auditedKind
	live    kind.State
	origin  func() (kind.State, error)
	events  []*tesselv1.Event
	subject string
	// unchecked holds the decisions since the last audit.
	unchecked []decision
	// broken says that an event failed half-way, so the host has dropped this state.
	broken bool
}

// decision is one call of Decide, made after some number of events.
type decision struct {
	after  int
	in     kind.Input
	ids    []string
	result result
}

type result struct {
	Output  kind.Output
	Refusal *tesselv1.Refusal
}

func (s *auditedState) Decide(in *kind.Input, out *kind.Output) *tesselv1.Refusal {
	a := s.kind.auditor
	a.mu.Lock()
	defer a.mu.Unlock()
	a.changed, s.subject = append(a.changed, s), in.Subject
	d := decision{after: len(s.events), in: *in}
	d.in.OnBoard = !a.fleet.of(in.Subject).ashore()
	d.in.NewID = func() string {
		d.ids = append(d.ids, in.NewID())
		return d.ids[len(d.ids)-1]
	}
	d.result.Refusal = decide(s.live, &d.in, &d.result.Output)
	if refused := d.result.Refusal; refused != nil && (in.Settled != nil || in.Overdue != nil) {
		a.unheard = errors.Join(a.unheard, fmt.Errorf("%s: an action's handler failed: %w", in.Subject, refused))
	}
	s.unchecked = append(s.unchecked, d)
	*out = d.result.Output
	return d.result.Refusal
}

func (s *auditedState) Apply(position uint64, event *tesselv1.Event) error {
	s.kind.auditor.mu.Lock()
	defer s.kind.auditor.mu.Unlock()
	s.broken = true
	err := s.live.Apply(position, event)
	s.broken, s.events = err != nil, append(s.events, event.CloneVT())
	return err
}

func (s *auditedState) Snapshot() (uint32, []byte, error) { return s.live.Snapshot() }

// audit checks each state that has decided since the last audit.
func (a *auditor) audit() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	changed, seen := a.changed, map[*auditedState]bool{}
	a.changed = nil
	for _, s := range changed {
		if seen[s] || s.broken {
			continue
		}
		seen[s] = true
		for _, check := range []func() error{s.checkReplay, s.checkSnapshot, s.checkDecisions} {
			if err := check(); err != nil {
				return fmt.Errorf("%s: %w", s.subject, err)
			}
		}
	}
	return a.unheard
}

func (s *auditedState) checkReplay() error {
	replayed, err := s.origin()
	if err == nil {
		err = apply(replayed, s.events)
	}
	if err != nil {
		return err
	}
	return sameState("its events give another state, so a handler changed the state or an apply function is impure", value(s.live), value(replayed))
}

func (s *auditedState) checkSnapshot() error {
	version, data, err := s.live.Snapshot()
	if err != nil {
		return fmt.Errorf("its snapshot cannot be taken: %w", err)
	}
	restored, err := s.kind.Kind.Restore(version, data)
	if err != nil {
		return fmt.Errorf("its snapshot cannot be restored: %w", err)
	}
	return sameState("its snapshot gives another state", value(s.live), value(restored))
}

func (s *auditedState) checkDecisions() error {
	decisions, applied := s.unchecked, 0
	s.unchecked = nil
	replayed, err := s.origin()
	for _, d := range decisions {
		if err == nil {
			err = apply(replayed, s.events[applied:d.after])
		}
		if err == nil {
			applied, err = d.after, same("a handler decides otherwise when run again", d.result, d.repeat(replayed))
		}
	}
	return err
}

func (d decision) repeat(state kind.State) (again result) {
	d.in.NewID = func() (id string) {
		if len(d.ids) > 0 {
			id, d.ids = d.ids[0], d.ids[1:]
		}
		return id
	}
	again.Refusal = decide(state, &d.in, &again.Output)
	return again
}

// decide refuses on a panic, as a host does.
func decide(state kind.State, in *kind.Input, out *kind.Output) (refused *tesselv1.Refusal) {
	defer func() {
		if cause := recover(); cause != nil {
			refused = refusal.New(refusal.HandlerFailed, "panic: %v", cause)
		}
	}()
	return state.Decide(in, out)
}

// apply passes no positions, which typed kinds never see.
func apply(state kind.State, events []*tesselv1.Event) error {
	for _, event := range events {
		if err := state.Apply(0, event); err != nil {
			return err
		}
	}
	return nil
}

func value(s kind.State) any { return s.(interface{ Value() any }).Value() }
