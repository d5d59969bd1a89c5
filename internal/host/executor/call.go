package executor

import (
	"context"
	"fmt"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/platform/prefetch"
)

// Call is a slot, and the call or check that is made in it.
type Call struct {
	permit              *Permit
	subject, commitment string
	// older and newer are for its crowd.
	older, newer *Call
	// era is its breaker's, when it took the slot.
	era            int
	probe, retried bool
	// While it is unsaved, watches is as in saving.
	unsaved bool
	watches uint32

	// savedAt is when it was started, and saveTook is how long its release took before that.
	savedAt, saveTook time.Duration
	beganAt           time.Duration
	// number counts its destination's calls.
	number uint64
	// given means that its slot is given back, and kept that this was offered to its own subject.
	given, kept bool
	heldBack    bool
	// logged means that the log has named it as overlong.
	logged bool
	// queued means that it waits for room on board.
	queued bool
	// urgent means that it is a halt's, which has not failed here. ahead means that it was released before its terms were met.
	urgent, ahead bool
}

// Prefetch starts to fetch what it takes to begin or free a call.
func (c *Call) Prefetch() { prefetch.Value(c.permit) }

// Ended reports whether Do has given the slot back.
func (c *Call) Ended() bool { return c.given }

// Kept reports whether the step that records its outcome can release another of the subject's commitments in its place.
func (c *Call) Kept() bool { return c.kept }

// HeldBack reports whether it left its breaker open, which then spaces the tries.
func (c *Call) HeldBack() bool { return c.heldBack }

// Begin comes just before a call, and then Do or Leave must follow. It refuses if the breaker has opened, or a wait has begun, since the release.
func (c *Call) Begin() bool {
	d := c.permit.at
	d.pool.mu.Lock()
	defer d.pool.mu.Unlock()
	if d.isHeld() || d.breaker.open && c.era != d.breaker.era {
		return false
	}
	d.join(c)
	return true
}

func (d *destination) join(c *Call) {
	c.beganAt = d.pool.executor.now()
	d.crowd.add(c)
	d.limit.began(&d.crowd, d.queue.Len()+d.ready.Len()+d.queued > 0, c.beganAt)
}

// Leave undoes Begin or Enter.
func (c *Call) Leave() {
	d := c.permit.at
	d.lock()
	defer d.unlock()
	d.part(c)
}

func (d *destination) part(c *Call) {
	if d.pool.executor.OnBoard {
		d.running--
		d.admit()
	}
	d.crowd.remove(c)
}

// Performance is one call of a performer.
type Performance struct {
	Commitment *tesselv1.Commitment
	Call       func(context.Context, *tesselv1.Commitment) kind.Result
	// Excused, if set, reports afterwards whether the host itself kept the call from being sent.
	Excused func() bool
}

// Do calls a performer, learns from the result, and then calls done. If it panics or ends its goroutine, nothing is known of the action.
// The slot is given back at once, since the subject may be busy. On board, that of a call which was not sent stays until Permits.Free.
func (c *Call) Do(ctx context.Context, p Performance, done func(kind.Result)) {
	result := kind.Result{Reason: "the performer ended its goroutine"}
	defer func() {
		if cause := recover(); cause != nil {
			result = kind.Result{Reason: fmt.Sprintf("panic: %v", cause)}
		}
		result.RetryAfter = min(result.RetryAfter, LongestWait)
		excused := result.Ending == kind.NotSent && (result.Unreadable || p.Excused != nil && p.Excused())
		c.end(p.Commitment, result, excused)
		done(result)
	}()
	result = p.Call(ctx, p.Commitment)
}

func answered(result kind.Result) bool {
	return result.Ending == kind.Done || result.Ending == kind.Failed || result.Ending == kind.Accepted
}

func (c *Call) end(of *tesselv1.Commitment, result kind.Result, excused bool) {
	d, e := c.permit.at, c.permit.at.pool.executor
	now := e.now()
	if !excused {
		e.failures.note(d, of, result, now)
	}
	d.lock()
	if d.pool.checks {
		d.give(c)
		d.unlock()
		return
	}
	d.part(c)
	if result.RetryAfter > 0 && !e.Unguarded {
		d.hold.extend(result, now)
	}
	// A tractor's breaker does not hear of a call that is put off. It would hold back the releases that are needed offline.
	if excused || e.OnBoard && result.Ending == kind.NotSent {
		d.breaker.forgo(c)
		d.unlock()
		return
	}
	d.limit.ended(c, &d.crowd, result, d.pool.hasRoomToDouble(d), now)
	before := d.breaker
	d.give(c)
	d.catchUp.saves.Add(c.saveTook, d.catchUp.on && !d.breaker.open)
	if answered(result) {
		d.answered(c, now)
		d.countCancels(of, result, now)
	} else if !e.Unguarded {
		d.failed(c, of, result, now)
	}
	after := d.breaker
	c.heldBack = after.open
	d.unlock()
	d.logChange(before, after)
}

func (d *destination) answered(c *Call, now time.Duration) {
	took := now - c.beganAt
	switch {
	case c.era != d.breaker.era:
	case d.breaker.open:
		d.breaker.answered(now)
		d.limit.calls = d.limit.floor
		d.catchUp.begin(d.queue.Len(), now)
	default:
		d.breaker.answered(now)
		d.catchUp.count(d.queue.Len(), d.limit.most, now)
	}
	if !d.breaker.open && d.queue.Len()+d.offered == 0 {
		d.catchUp.on = false
	}
	d.earn(c, now)
	d.instants.count(took)
	// The step that settles one commitment can then release the next, which saves an entry. That is nothing beside a slow call.
	if permit := c.permit; permit.queued && permit.streak < longestStreak && took < briefCall && !d.breaker.open && d.hasRoom(d.offered) {
		c.kept, permit.streak, d.offered = true, permit.streak+1, d.offered+1
	}
}

func (d *destination) failed(c *Call, of *tesselv1.Commitment, result kind.Result, now time.Duration) {
	if d.name == "" {
		d.suspects.add(of)
	}
	if opened := d.breaker.failed(c, result, now); opened && !d.pool.executor.OnBoard {
		d.catchUp.halt(d.limit.most)
		d.ahead = 0
	}
}
