package tessel

import (
	"fmt"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/platform/prefetch"
)

// ActionType is the handle of an action of the kind with state S. Its payload is an A.
type ActionType[S, A any] struct {
	kind                   *Kind[S]
	schema                 *schema[A]
	settled                func(*Decision, S, Outcome[A])
	overdue                func(*Decision, S, Owed[A])
	onBoard, startsOffline bool
	repeat                 tesselv1.Repeat
	within, window         time.Duration
}

// actionHandlers is an ActionType without its payload's type.
type actionHandlers[S any] interface {
	Name() string
	handleSettled(*Decision, *S) error
	handleOverdue(*Decision, *S) error
	ignoresOutcome() bool
	repeats() tesselv1.Repeat
	reportWithin() time.Duration
	keyWindow() time.Duration
}

// Owed is a commitment to carry out an action.
type Owed[A any] struct {
	// ID is what [ActionType.Owe] returned.
	ID      string
	Payload A
	// Key, Destination and Deadline are zero unless the commitment was given them.
	Key, Destination string
	Deadline         time.Time
	// So are these terms of its start.
	After               string
	NotBefore, NotAfter time.Time
}

// Outcome is how a commitment ended.
type Outcome[A any] struct {
	Owed[A]
	// Fulfilled is false if the commitment was cancelled.
	Fulfilled bool
	// Expired says that it was cancelled because its [NotAfter] time came, and that its action never started.
	Expired bool
	// NotStarted says that an operator cancelled it on finding that its action never started. It has not failed, so the work can be owed again.
	NotStarted bool
	// Basis is how the end is known, and By is the host or operator that said so.
	Basis  Basis
	By     string
	Reason string
	// Answer is what the performer returned, or a long action's report gave.
	Answer []byte
}

// Action defines something that a subject does in the outside world. settled
// runs once for each commitment, in the step that fulfils or cancels it, and so
// not while it is in doubt. It may be nil.
func Action[S, A any](k *Kind[S], name string, settled func(d *Decision, state S, outcome Outcome[A]), options ...Option) *ActionType[S, A] {
	a := &ActionType[S, A]{kind: k, schema: defineSchema[A](k, actionRole, name, options), settled: settled}
	register(k, k.actions, a.schema, actionHandlers[S](a))
	return a
}

// OnOverdue adds to the action's definition a handler that runs once if a
// commitment is unsettled at its deadline. The commitment stays as it is.
func (a *ActionType[S, A]) OnOverdue(handle func(d *Decision, state S, owed Owed[A])) *ActionType[S, A] {
	if a.overdue != nil || a.kind.inUse.Load() {
		a.kind.must(fmt.Errorf("%s takes one overdue handler, before the kind is first used", a.schema))
	}
	a.overdue = handle
	return a
}

// Deduplicated declares that the outside system drops repeats of an idempotency key for at least window, of a second or more, from the
// first call. After an unknown outcome the action is sent again under the same key, until it succeeds or half of the window has passed.
func (a *ActionType[S, A]) Deduplicated(window time.Duration) *ActionType[S, A] {
	if err := kind.CheckWindow(window); err != nil {
		a.kind.must(fmt.Errorf("%s: Deduplicated: %w", a.schema, err))
	}
	a.window = window
	return a.declare(tesselv1.Repeat_DEDUPLICATED)
}

// Harmless declares that a repeat does no harm, as with reading a sensor. The action is
// sent again after an unknown outcome, and also after a restore from a backup.
func (a *ActionType[S, A]) Harmless() *ActionType[S, A] { return a.declare(tesselv1.Repeat_HARMLESS) }

func (a *ActionType[S, A]) declare(repeat tesselv1.Repeat) *ActionType[S, A] {
	if implied := a.startsOffline && repeat == a.repeat; a.repeat != tesselv1.Repeat_NEVER && !implied || a.kind.inUse.Load() {
		a.kind.must(fmt.Errorf("%s is declared Deduplicated or Harmless once, before the kind is first used", a.schema))
	}
	a.repeat = repeat
	return a
}

func (a *ActionType[S, A]) keyWindow() time.Duration { return a.window }

func (a *ActionType[S, A]) repeats() tesselv1.Repeat { return a.repeat }

// ReportsWithin declares a long action. Its performer may return [Accepted], and the outside system then reports with the
// call's Token. If that says nothing for a whole span, of 100 ms to 30 days, the commitment is in doubt.
func (a *ActionType[S, A]) ReportsWithin(span time.Duration) *ActionType[S, A] {
	if err := kind.CheckReportWithin(span); err != nil {
		a.kind.must(fmt.Errorf("%s: ReportsWithin: %w", a.schema, err))
	}
	if a.within != 0 || a.kind.inUse.Load() {
		a.kind.must(fmt.Errorf("%s is declared ReportsWithin once, before the kind is first used", a.schema))
	}
	a.within = span
	return a
}

func (a *ActionType[S, A]) reportWithin() time.Duration { return a.within }

// Name is the name under which the action is stored.
func (a *ActionType[S, A]) Name() string { return a.schema.name() }

// OweOption adds a term to a commitment.
type OweOption func(*tesselv1.Promise) error

// Deadline marks the commitment overdue if it is still unsettled then. The zero time means none.
func Deadline(by time.Time) OweOption {
	return func(p *tesselv1.Promise) error { return setTime(&p.Deadline, by) }
}

// Key claims an idempotency key for the whole site, across all kinds. Of the
// commitments with one key, only one ever takes effect. The others are cancelled.
// On a cluster of several sites, the action's [Performer] needs a KeyHome.
func Key(key string) OweOption {
	return func(p *tesselv1.Promise) error {
		p.Key = key
		return subject.CheckName("a key", key)
	}
}

// Destination names whom the action calls, such as one crane. Each of an action's destinations has its own queue,
// breaker and limit on calls at once, so one that is dead or slow holds up no other.
func Destination(name string) OweOption {
	return func(p *tesselv1.Promise) error {
		p.Destination = name
		return subject.CheckName("a destination", name)
	}
}

// Owe adds a commitment to a decision, and returns its id. The action starts
// only after the decision is saved. Unless it is declared otherwise, it takes effect at most once.
func (a *ActionType[S, A]) Owe(d *Decision, payload A, options ...OweOption) string {
	data, _ := encodeOwn(d, a.schema, payload)
	open := kind.Open{ID: d.in.NewID(), Promise: &tesselv1.Promise{Action: a.Name(), Version: a.schema.version, Data: data, OnBoard: a.onBoard, Repeat: a.repeat, StartsOffline: a.startsOffline}}
	prefetch.Beyond(open.Promise)
	open.Promise.ReportWithinMs = uint32(a.within.Milliseconds())
	for _, option := range options {
		d.check(option(open.Promise))
	}
	d.out.AddOpen(open)
	return open.ID
}

// Matches reports whether a commitment is for this action.
func (a *ActionType[S, A]) Matches(c *Commitment) bool {
	return a.schema.named(c.GetPromise().GetAction()) && checkSubject(c.Subject, a.kind.name) == nil
}

// Decode returns what a commitment to this action is for, upgraded to the current version.
func (a *ActionType[S, A]) Decode(c *Commitment) (Owed[A], error) {
	promise := c.GetPromise()
	if !a.schema.named(promise.GetAction()) {
		return Owed[A]{}, fmt.Errorf("commitment %q is for action %q, not %q", c.GetId(), promise.GetAction(), a.Name())
	}
	payload, err := a.schema.read(promise.Version, promise.Data)
	return Owed[A]{
		ID: c.Id, Payload: payload, Key: promise.Key, Destination: promise.Destination, Deadline: timeOf(promise.Deadline),
		After: promise.After, NotBefore: timeOf(promise.EarliestStart), NotAfter: timeOf(promise.LatestStart),
	}, err
}

func (a *ActionType[S, A]) ignoresOutcome() bool { return a.settled == nil }

func (a *ActionType[S, A]) handleSettled(d *Decision, state *S) error {
	if a.settled == nil {
		return nil
	}
	owed, err := a.Decode(d.in.Settled)
	if err != nil {
		return err
	}
	end := d.in.Settled.Settlement
	a.settled(d, *state, Outcome[A]{
		Owed: owed, Fulfilled: end.GetState() == Fulfilled, Expired: kind.Expired(d.in.Settled), NotStarted: end.GetNotStarted(),
		Basis: end.GetBasis(), By: end.GetBy(), Reason: end.GetReason(), Answer: end.GetData(),
	})
	return nil
}

func (a *ActionType[S, A]) handleOverdue(d *Decision, state *S) error {
	if a.overdue == nil {
		return nil
	}
	owed, err := a.Decode(d.in.Overdue)
	if err == nil {
		a.overdue(d, *state, owed)
	}
	return err
}
