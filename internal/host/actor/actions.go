package actor

import (
	"cmp"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/host/executor"
)

// This file is a subject's side of the executor, which says when its commitments may be released or checked.

// KeySpelling implements decide.Host.
func (a *Subject) KeySpelling(c *tesselv1.Commitment) uint32 {
	return kind.KeySpelling(a.Kind.Actions[c.Promise.Action].Performer)
}

// Internal implements decide.Host.
func (a *Subject) Internal(command string) bool { return slices.Contains(a.Kind.Internal, command) }

// MayWait is as in executor.Waiter. A waiter stays in memory. One that does not wait may leave it, and its shard's leader will wake it again.
func (a *Subject) MayWait(behind int) bool {
	if behind < longQueue || !a.shard.OverBudget() {
		return true
	}
	a.setAlarm(a.uptime() + executor.Backoff.Last)
	return false
}

func (a *Subject) free(call *executor.Call) {
	if a.permits.Free(call) {
		a.tasksDue = true
	}
}

// failedCalls is how often a commitment's calls have failed on this host. The last put it behind all that were opened before a position.
type failedCalls struct {
	count  int
	behind uint64
	// fromFirst says that they began with its key's first call, so that no other holder has had its doubt.
	fromFirst bool
}

func (a *Subject) noteFailedCall(c *tesselv1.Commitment) {
	if a.failed == nil {
		a.failed = map[string]failedCalls{}
	}
	before := a.failed[c.Id]
	a.failed[c.Id] = failedCalls{before.count + 1, a.saved + 1, before.fromFirst || c.Repeats == 0}
}

// Order implements decide.Host. Otherwise those in front could take all of the subject's turns.
func (a *Subject) Order(due []*tesselv1.Commitment) {
	if len(a.failed) > 0 {
		place := func(c *tesselv1.Commitment) uint64 { return max(c.OpenedAt, a.failed[c.Id].behind) }
		slices.SortStableFunc(due, func(x, y *tesselv1.Commitment) int { return cmp.Compare(place(x), place(y)) })
	}
	a.permits.Order(due, func(c *tesselv1.Commitment) int { return a.failed[c.Id].count })
}

// forgetTries is for a commitment that is settled. The executor may remember it from before the subject last left memory.
func (a *Subject) forgetTries(id string) {
	a.shard.Executor.Forget(id)
	delete(a.retries, id)
	delete(a.failed, id)
}

func (a *Subject) forgetAllTries() {
	a.shard.Executor.ForgetSubject(a.ID)
	a.retries, a.failed, a.unsavedSetbacks = nil, nil, nil
	a.forgetStops()
}

func without[T comparable](list []T, item T) []T {
	return slices.DeleteFunc(list, func(other T) bool { return other == item })
}

// IgnoresOutcome implements decide.Host.
func (a *Subject) IgnoresOutcome(action string) bool { return a.Kind.IgnoresOutcome(action) }
