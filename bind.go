package tessel

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
)

// Hostable is what servers and workers run: the result of [Kind.Bind], or a
// [Kind] that has no actions.
type Hostable interface {
	Hosted() Hosted
}

// Hosted is a kind as the runtime sees it. Applications only pass it on.
type Hosted = kind.Hosted

// Binding pairs an action of the kind with state S and its performer.
type Binding[S any] struct {
	action    actionHandlers[S]
	performer kind.Performer // nil if there is no Do
	limits    kind.Limits
	system    kind.System
}

// With pairs the action with a performer, for [Kind.Bind].
func (a *ActionType[S, A]) With(performer Performer[A]) Binding[S] {
	if performer.Do == nil && a.onBoard && (performer.Check != nil || performer.Stop != nil) {
		performer.Do = func(context.Context, Call[A]) ([]byte, error) {
			return nil, NotSent(errors.New("this host can only check or stop the action"))
		}
	}
	if performer.Do == nil {
		return Binding[S]{action: a}
	}
	return Binding[S]{a, boundPerformer[A]{performer, a.Decode}, kind.Limits{MinCalls: performer.MinCalls, MaxCalls: performer.MaxCalls, LongestCall: performer.LongestCall}, performer.system()}
}

// Bind gives each of the kind's actions a performer. It leaves the kind as it
// is, so one program may bind it in several ways.
func (k *Kind[S]) Bind(bindings ...Binding[S]) (Hostable, error) {
	hosted := k.Unbound()
	performers := map[string]Binding[S]{}
	hosted.Limits = map[string]kind.Limits{}
	for _, b := range bindings {
		switch {
		case b.action == nil || k.actions[b.action.Name()] != b.action:
			return nil, fmt.Errorf("tessel: kind %q is given a binding that is for none of its actions", k.name)
		case b.performer == nil:
			return nil, fmt.Errorf("tessel: kind %q: the performer of action %q has no Do, or is a lookup with no Check", k.name, b.action.Name())
		case !b.limits.Valid():
			return nil, fmt.Errorf("tessel: kind %q: the performer of action %q has a negative bound on its calls, or MinCalls above MaxCalls", k.name, b.action.Name())
		case kind.StopperOf(b.performer) != nil && b.action.reportWithin() == 0:
			return nil, fmt.Errorf("tessel: kind %q: the performer of action %q has a Stop, which is only for an action that is declared ReportsWithin", k.name, b.action.Name())
		case performers[b.action.Name()].performer != nil:
			return nil, fmt.Errorf("tessel: kind %q: action %q is bound twice", k.name, b.action.Name())
		}
		if err := b.system.CheckNames(); err != nil {
			return nil, fmt.Errorf("tessel: kind %q: the performer of action %q: %w", k.name, b.action.Name(), err)
		}
		b.system.Window = b.action.keyWindow()
		performers[b.action.Name()] = b
	}
	for _, stored := range slices.Sorted(maps.Keys(k.actions)) {
		name := k.actions[stored].Name()
		hosted.Performers[stored], hosted.Limits[stored] = performers[name].performer, performers[name].limits
		hosted.Systems[stored] = performers[name].system
		if performers[name].performer == nil {
			return nil, fmt.Errorf("tessel: kind %q: action %q has no performer; give it one with Bind", k.name, name)
		}
	}
	return boundKind(hosted), nil
}

type boundKind Hosted

func (b boundKind) Hosted() Hosted { return Hosted(b) }

// Hosted makes a kind without actions [Hostable]. It panics if the kind has any.
func (k *Kind[S]) Hosted() Hosted {
	bound, err := k.Bind()
	if err != nil {
		panic(err)
	}
	return bound.Hosted()
}

// Unbound returns the kind with a nil performer for each action, for a test
// rig such as package tesseltest to fill in.
func (k *Kind[S]) Unbound() Hosted {
	k.inUse.Store(true)
	performers, aliases := map[string]kind.Performer{}, map[string]string{}
	repeats, within := map[string]tesselv1.Repeat{}, map[string]time.Duration{}
	systems := map[string]kind.System{}
	for name, action := range k.actions {
		systems[name] = kind.System{Window: action.keyWindow()}
		performers[name], repeats[name], within[name] = nil, action.repeats(), action.reportWithin()
		if name != action.Name() {
			aliases[name] = action.Name()
		}
	}
	return Hosted{Kind: untypedKind[S]{k}, Code: k.code(), Performers: performers, Aliases: aliases, Repeats: repeats, ReportWithin: within, Systems: systems, Internal: k.internal, Show: k.show, Maker: kind.Executable(), SameState: k.sameState}
}
