package host

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/host/executor"
)

// This file is a subject's side of the executor, which says when its commitments may be released or checked.

type hostedKind struct {
	kind.Kind
	// apart means that its code runs in another process, which is watched for deaths and hangs.
	apart bool
	// forReaders, copiesState, show, trouble and away are as in kind.Hosted.
	forReaders     kind.Kind
	copiesState    bool
	show           func([]byte) []byte
	trouble        func() string
	away           func() bool
	code           *tesselv1.KindCode
	actions        map[string]*action
	internal       []string
	hasLongActions bool
	slowness       slowness
	size           usualSize
	standing       standing
	allowance      allowance
	lineage        *lineage
}

type action struct {
	kind.Performer
	// names has its present one first, and then its aliases.
	names         []string
	repeat        tesselv1.Repeat
	canCheck      bool
	reportWithin  time.Duration
	calls, checks *executor.Pool
	mayCall       func() error
	system        kind.System
}

func (action *action) Do(ctx context.Context, c *tesselv1.Commitment) kind.Result {
	if why := action.barred(); why != nil {
		return kind.Result{Ending: kind.NotSent, Reason: why.Error()}
	}
	return action.Performer.Do(ctx, c)
}

func (action *action) Check(ctx context.Context, c *tesselv1.Commitment) kind.Result {
	if why := action.barred(); why != nil {
		return kind.Result{Reason: why.Error()}
	}
	if why := rivalOf(c, &action.system); why != "" {
		return kind.Result{Reason: "it is not asked: " + why}
	}
	return action.Performer.Check(ctx, c)
}

func (action *action) barred() error {
	if action.mayCall == nil {
		return nil
	}
	return action.mayCall()
}

func newHostedKind(hosted kind.Hosted, e *executor.Executor, mayCall func() error) *hostedKind {
	k := &hostedKind{Kind: hosted.Kind, code: hosted.Code, copiesState: hosted.CopiesState, show: hosted.Show, trouble: hosted.Trouble, away: hosted.Away, actions: map[string]*action{}}
	k.internal = hosted.Internal
	k.apart, k.forReaders = hosted.Trouble != nil, hosted.ForReaders
	if k.forReaders == nil {
		k.forReaders = hosted.Kind
	}
	for name, performer := range hosted.Performers {
		if hosted.Aliases[name] != "" {
			continue
		}
		calls, checks := e.Add(k.Name(), name, hosted.Limits[name], hosted.CallsAtOnce)
		within := hosted.ReportWithin[name]
		k.actions[name] = &action{Performer: performer, names: []string{name}, repeat: hosted.Repeats[name], canCheck: kind.CanCheck(performer), reportWithin: within, calls: calls, checks: checks, mayCall: mayCall}
		k.actions[name].system = hosted.Systems[name]
		k.hasLongActions = k.hasLongActions || within > 0
	}
	for alias, name := range hosted.Aliases {
		action := k.actions[name]
		k.actions[alias], action.names = action, append(action.names, alias)
		action.calls.Alias(alias)
	}
	return k
}

// Breakers lists the destinations whose calls or checks keep failing or waiting.
func (h *Host) Breakers() []*tesselv1.Breaker { return h.executor.Troubles() }

// HeldBack reports whether a subject that was woken for a destination would only wait for it.
func (h *Host) HeldBack(kind, action, destination string) bool {
	hosted := h.kinds[kind]
	return hosted != nil && hosted.actions[action] != nil && hosted.actions[action].calls.HeldBack(destination)
}

// KeySpelling implements decide.Host.
func (a *incarnation) KeySpelling(c *tesselv1.Commitment) uint32 {
	return kind.KeySpelling(a.kind.actions[c.Promise.Action].Performer)
}

// Internal implements decide.Host.
func (a *incarnation) Internal(command string) bool { return slices.Contains(a.kind.internal, command) }

// Offer implements executor.Waiter.
func (a *incarnation) Offer(offer executor.Offer) {
	a.tell(func() {
		a.seats.Accept(offer)
		a.choresDue = true
	})
}

// MayWait implements executor.Waiter. A waiter stays in memory. One that does not wait may leave it, and its shard's leader will wake it again.
func (a *incarnation) MayWait(behind int) bool {
	if behind < longQueue || !a.table.host.overBudget() {
		return true
	}
	a.setAlarm(a.uptime() + executor.Backoff.Last)
	return false
}

func (a *incarnation) free(call *executor.Call) {
	if a.seats.Free(call) {
		a.choresDue = true
	}
}

// failedCalls is how often a commitment's calls have failed on this host. The last put it behind all that were opened before a position.
type failedCalls struct {
	count  int
	behind uint64
	// fromFirst says that they began with its key's first call, so that no other holder has had its doubt.
	fromFirst bool
}

func (a *incarnation) noteFailedCall(c *tesselv1.Commitment) {
	if a.failed == nil {
		a.failed = map[string]failedCalls{}
	}
	before := a.failed[c.Id]
	a.failed[c.Id] = failedCalls{before.count + 1, a.saved + 1, before.fromFirst || c.Repeats == 0}
}

// Order implements decide.Host. Otherwise those in front could take all of the subject's turns.
func (a *incarnation) Order(due []*tesselv1.Commitment) {
	if len(a.failed) > 0 {
		place := func(c *tesselv1.Commitment) uint64 { return max(c.OpenedAt, a.failed[c.Id].behind) }
		slices.SortStableFunc(due, func(x, y *tesselv1.Commitment) int { return cmp.Compare(place(x), place(y)) })
	}
	a.seats.Order(due, func(c *tesselv1.Commitment) int { return a.failed[c.Id].count })
}

// forgetTries is for a commitment that is settled. The executor may remember it from before the subject last left memory.
func (a *incarnation) forgetTries(id string) {
	a.table.host.executor.Forget(id)
	delete(a.retries, id)
	delete(a.failed, id)
}

func (a *incarnation) forgetAllTries() {
	a.table.host.executor.ForgetSubject(a.id)
	a.retries, a.failed, a.unsavedSetbacks = nil, nil, nil
}

func without[T comparable](list []T, item T) []T {
	return slices.DeleteFunc(list, func(other T) bool { return other == item })
}
