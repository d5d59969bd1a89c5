package tessel

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/platform/exactjson"
)

// untypedKind is a Kind as hosts see it.
type untypedKind[S any] struct{ *Kind[S] }

func (k untypedKind[S]) New() kind.State { return &state[S]{kind: k.Kind} }

// IgnoresOutcome implements kind.IgnoresOutcomes.
func (k untypedKind[S]) IgnoresOutcome(action string) bool {
	return k.actions[action] != nil && k.actions[action].ignoresOutcome()
}

// ExactSince leaves out versions that could lose part of a state, or build it in the host's time zone.
func (untypedKind[S]) ExactSince() uint32 { return version.ExactSnapshots }

func (k untypedKind[S]) Restore(version uint32, data []byte) (kind.State, error) {
	restored, err := k.restore(version, data)
	if err != nil {
		return nil, err
	}
	return restored, nil
}

func (k *Kind[S]) restore(version uint32, data []byte) (*state[S], error) {
	value, err := k.snapshots.read(version, data)
	if err != nil {
		return nil, err
	}
	restored := &state[S]{kind: k, value: value}
	if version == k.snapshots.version && !k.snapshots.binary {
		// A field added without a new version would come back as zero, where
		// the journal may say otherwise.
		if again, err := json.Marshal(&restored.value); err != nil || !bytes.Equal(again, exactjson.JSON(data)) {
			return nil, fmt.Errorf("%s: the snapshot does not fit the type; raise the kind's Version when its state changes", k.snapshots)
		}
	}
	return restored, nil
}

// state is one subject's typed state.
type state[S any] struct {
	kind  *Kind[S]
	value S
	guard tamperGuard[S]
}

// Value returns the S, for package tesseltest to compare.
func (s *state[S]) Value() any { return s.value }

func (s *state[S]) Decide(in *kind.Input, out *kind.Output) *tesselv1.Refusal {
	d := &Decision{kind: s.kind.name, in: in, out: out}
	if err := s.watch(d); err != nil {
		return finalRefusal(err)
	}
	if out.Messages != nil {
		d.check(out.CheckAsked(s.kind.hasHandler))
	}
	if d.mistake != nil {
		return refusal.New(refusal.HandlerFailed, "%v", d.mistake)
	}
	return nil
}

func (s *state[S]) handle(d *Decision) error {
	switch {
	case d.in.Settled != nil:
		return s.handleAction(d, d.in.Settled, actionHandlers[S].handleSettled)
	case d.in.Overdue != nil:
		return s.handleAction(d, d.in.Overdue, actionHandlers[S].handleOverdue)
	case d.in.Question.Answers():
		return s.handleAnswer(d)
	}
	handle := s.kind.commands[d.in.Command]
	if handle == nil {
		d.out.Unreadable = true
		return refusal.New(refusal.UnknownCommand, "kind %q has no command %q; it has %q",
			s.kind.name, d.in.Command, slices.Sorted(maps.Keys(s.kind.commands)))
	}
	return handle(d, &s.value)
}

func (s *state[S]) handleAction(d *Decision, c *Commitment, handle func(actionHandlers[S], *Decision, *S) error) error {
	action := s.kind.actions[c.Promise.GetAction()]
	if action == nil {
		return fmt.Errorf("kind %q has no action %q", s.kind.name, c.Promise.GetAction())
	}
	return handle(action, d, &s.value)
}

func (s *state[S]) Apply(_ uint64, event *tesselv1.Event) error {
	apply := s.kind.events[event.Type]
	if apply == nil {
		return fmt.Errorf("kind %q has no event %q", s.kind.name, event.Type)
	}
	return apply(&s.value, s.guard.twin, event)
}

func (s *state[S]) Snapshot() (uint32, []byte, error) {
	data, err := s.encode()
	if inexact, is := errors.AsType[*exactjson.InexactError](err); is {
		err = &kind.InexactError{Version: s.kind.snapshots.version, Shown: inexact.JSON, Why: err}
	}
	return s.kind.snapshots.version, data, err
}

// show leaves out what a snapshot adds to the JSON to make it exact.
func (k *Kind[S]) show(snapshot []byte) []byte {
	if k.snapshots.binary {
		return snapshot
	}
	return exactjson.JSON(snapshot)
}

// sameState looks past an encoding that varies, as one that ranges over a map does.
func (k *Kind[S]) sameState(a, b []byte) bool {
	first, errFirst := k.snapshots.decode(a)
	second, errSecond := k.snapshots.decode(b)
	return errFirst == nil && errSecond == nil && reflect.DeepEqual(first, second)
}
