package host

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// A tractor keeps a release whose call was not sent, and tries it again itself. No breaker hears of that, since one that
// opened would hold back the releases which the tractor needs offline. So this file gives those calls their waits and their voice.

// shownAfter spares the status the calls that are put off only briefly.
const shownAfter = 10 * time.Second

// briefWait is over before a tractor can have started again, so it is not worth a write.
const briefWait = time.Second

// moment is longer than it takes to see that a lease holds. The tries that a wait's end lets go within it count as under way together.
const moment = 10 * time.Millisecond

// unsentCalls is what a tractor knows of those, by action.
type unsentCalls struct {
	mu       sync.Mutex
	byAction map[string]*unsent
}

type unsent struct {
	// kept has the attempts whose last call was not sent.
	kept   map[*attempt]bool
	reason string
	// since is when kept was last empty, and heldUntil is the end of the longest wait that the target has asked for.
	since, heldUntil time.Duration
	// holds counts the waits that began when none was running.
	holds  int
	logged bool
}

// noteCall takes the result of a tractor's call.
func (a *incarnation) noteCall(at *attempt, result kind.Result) {
	calls, name, now := &a.table.unsent, at.commitment.Promise.Action, a.uptime()
	if p := a.table.host.provisional; result.RetryAfter > briefWait {
		// After the lock is given up, so that other calls heed the wait while it is written.
		defer p.KeepWait(name, p.SiteTime().Add(min(result.RetryAfter, longestRetryAfter)))
	}
	calls.mu.Lock()
	defer calls.mu.Unlock()
	if calls.byAction == nil {
		calls.byAction = map[string]*unsent{}
	}
	u := calls.byAction[name]
	if u == nil {
		u = &unsent{kept: map[*attempt]bool{}}
		calls.byAction[name] = u
	}
	if result.RetryAfter > 0 {
		if now >= u.heldUntil {
			u.holds++
		}
		u.heldUntil = max(u.heldUntil, now+min(result.RetryAfter, longestRetryAfter))
	}
	if result.Ending != kind.NotSent || at.lapsed.Load() {
		return
	}
	if len(u.kept) == 0 {
		u.since, u.logged = now, false
	}
	if u.reason = cmp.Or(result.Reason, "the call was not sent"); !u.logged && now-u.since >= shownAfter {
		u.logged = true
		a.table.host.log.Warn("an action's calls are not sent, and this tractor goes on trying them", "kind", a.kind.Name(), "action", name, "reason", u.reason)
	}
	if !u.kept[at] {
		u.kept[at] = true
		context.AfterFunc(at.wanted, func() {
			calls.mu.Lock()
			defer calls.mu.Unlock()
			delete(u.kept, at)
		})
	}
}

// awaitTarget sits out the wait that an action's target has asked for, however that is lengthened meanwhile. It does not
// heed one that begins after that, or a call that is put off time after time would keep all others from their turn.
func (a *incarnation) awaitTarget(at *attempt) (waited bool) {
	look := func() (hold int, until time.Duration) {
		calls := &a.table.unsent
		calls.mu.Lock()
		defer calls.mu.Unlock()
		if u := calls.byAction[at.commitment.Promise.Action]; u != nil {
			return u.holds, u.heldUntil
		}
		return 0, 0
	}
	a.awaitEarlierWait(at)
	first, until := look()
	for hold := first; hold == first && a.before(until) && at.wanted.Err() == nil; hold, until = look() {
		await(at.wanted, time.After(until-a.uptime()))
		waited = true
	}
	return waited
}

// awaitLeave is awaitLease for a try that is about to begin. If a tractor had to wait for its link, its target may have asked for a wait meanwhile.
func (a *incarnation) awaitLeave(ctx context.Context, at *attempt) (holds bool, denied *pb.Result) {
	if a.table.host.provisional == nil {
		return a.awaitLease(ctx, at)
	}
	for {
		began := a.uptime()
		if holds, denied = a.awaitLease(ctx, at); !holds || a.before(began+moment) || !a.awaitTarget(at) {
			return holds, denied
		}
	}
}

// awaitEarlierWait sits out what is left of a wait from before the tractor started. The site's time is known once an action may start.
func (a *incarnation) awaitEarlierWait(at *attempt) {
	p := a.table.host.provisional
	until, found := p.EarlierWait(at.commitment.Promise.Action)
	if !found || !p.AwaitStart(at.wanted, at.commitment.Release) {
		return
	}
	// No target can ask for longer: that time is by a clock that was wrong.
	if left := until.Sub(p.SiteTime()); left > 0 && left <= 2*longestRetryAfter {
		await(at.wanted, time.After(left))
	}
}

// EarlierWait implements decide.Host. The doubt that a power cut leaves takes the wait along to the subject's next host.
func (a *incarnation) EarlierWait(action string) *timestamppb.Timestamp {
	if p := a.table.host.provisional; p != nil {
		if until, found := p.EarlierWait(action); found && until.After(p.SiteTime()) {
			return timestamppb.New(until)
		}
	}
	return nil
}

// FailingOnBoard lists a tractor's open breakers, and the actions whose calls have not been sent for a while.
func (h *Host) FailingOnBoard() []*tesselv1.Breaker {
	failing, calls := h.Breakers(), &h.tables[0].unsent
	calls.mu.Lock()
	defer calls.mu.Unlock()
	for name, u := range calls.byAction {
		listed := slices.ContainsFunc(failing, func(b *tesselv1.Breaker) bool { return b.Action == name })
		if len(u.kept) > 0 && !listed && (h.clock.Uptime()-u.since >= shownAfter || u.heldUntil-u.since >= shownAfter) {
			failing = append(failing, &tesselv1.Breaker{Action: name, Reason: u.reason})
		}
	}
	slices.SortFunc(failing, func(a, b *tesselv1.Breaker) int { return cmp.Compare(a.Action, b.Action) })
	return failing
}

// hasRoomForCall applies a subject's limit. A tractor has it for each action, since it keeps the releases for a target that is down.
func (a *incarnation) hasRoomForCall(action *action) bool {
	if a.slotsHeld < subjectActions || a.table.host.provisional == nil {
		return a.slotsHeld < subjectActions
	}
	action.starts.mu.Lock()
	defer action.starts.mu.Unlock()
	return action.starts.used < subjectActions
}
