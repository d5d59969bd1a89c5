package executor

import (
	"math/bits"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/fifo"
)

// watchEvery is how often a destination is looked at while work waits for it.
const watchEvery = 100 * time.Millisecond

// destination is one outside system, as one host sees it. Its pool's lock guards it.
type destination struct {
	pool *Pool
	name string
	// permits counts the subjects that have a slot or wait for one, unless it has no name.
	permits int

	queue fifo.Queue[*Permit]
	// used counts the slots, and offered those that are kept for subjects which are yet to take them.
	used, offered int
	// load is the part of used that can be calls.
	load   int
	saving saving
	// moved says that a slot was taken or given back, or a turn given, since the last watch.
	moved bool
	// probeOffers counts those since a probe was last taken.
	probeOffers uint
	// slow is as of the last watch, when begunThen calls had begun.
	slow       bool
	begunThen  uint64
	backlogged bool

	// inLine means that it waits for room in its pool, and hasTurn that this is kept for it.
	inLine, hasTurn bool

	limit   limit
	crowd   crowd
	breaker breaker
	hold    hold
	// suspects is empty unless it has no name.
	suspects suspects
	catchUp  catchUp
	cancels  cancelRun
	runner
	board

	// The timer runs watch at timerAt, unless that is zero. While it dozes, it waits for a probe or the end of a hold.
	timer   *time.Timer
	timerAt time.Duration
	dozes   bool
}

// saving counts, by age, the slots whose releases are not yet saved. One that stays so, as for a shard
// with no leader or a subject whose handler hangs, must not keep the destination from all others.
type saving struct {
	watches               uint32
	young, older, overdue int
}

func (s *saving) age() {
	s.watches, s.young, s.older, s.overdue = s.watches+1, 0, s.young, s.overdue+s.older
}

func (s *saving) remove(c *Call) {
	switch unsaved := c.unsaved; {
	case !unsaved:
	case c.watches == s.watches:
		s.young--
	case c.watches == s.watches-1:
		s.older--
	default:
		s.overdue--
	}
	c.unsaved = false
}

func (d *destination) lock() { d.pool.mu.Lock() }

// unlock first offers any room to the next in the queue. That one passes on what it leaves.
func (d *destination) unlock() {
	for next := d.unlockOne(); next != nil; next = next.unlockOne() {
		next.lock()
	}
}

// unlockOne returns another destination whose turn has come, or nil.
func (d *destination) unlockOne() *destination {
	p := d.pool
	d.weigh()
	offer := d.next()
	if d.hasTurn && (d.used > 0 || d.offered == 0) {
		d.hasTurn = false
		d.weigh()
	}
	next := p.pass()
	d.noteBacklog()
	if d.queue.Len() > 0 || d.entering != nil {
		d.watchLater()
	}
	p.mu.Unlock()
	if offer.permit != nil {
		offer.permit.waiter.Offer(offer)
	}
	return next
}

func (d *destination) next() (offer Offer) {
	if d.queue.Len() == 0 || !d.hasRoom(d.offered+d.gathered()) {
		return Offer{}
	}
	if d.breaker.open && d.worthASearch() {
		offer = d.outOfTurn()
	}
	if offer.permit != nil {
		d.queue.DeleteFunc(func(s *Permit) bool { return s == offer.permit })
	} else {
		offer.permit = d.queue.Pop()
	}
	offer.permit.queued, offer.permit.streak, d.offered = false, 0, d.offered+1
	return offer
}

// outOfTurn may give a probe to the most promising commitment. Some fail by their own fault, and must not take every one.
func (d *destination) outOfTurn() Offer {
	offer := Offer{slices.MinFunc(d.queue.Items(), byPromise), choice{promising: true}}
	hope := allTried
	if unlike, found := d.suspects.findUnlike(d.queue.Items()); found {
		offer, hope = Offer{unlike.permit, choice{true, true, unlike.payload}}, someUnlike
	} else if offer.permit.fewest.Load() == 0 {
		hope = someUntried
	}
	if !d.breaker.probesOutOfTurn(hope) {
		return Offer{}
	}
	return offer
}

// worthASearch counts an offer of a probe. When a host has lost its subjects they all decline in turn, so it looks through them ever more seldom.
func (d *destination) worthASearch() bool {
	d.probeOffers++
	return d.probeOffers <= enoughForProbes || bits.OnesCount(d.probeOffers) == 1
}

// gathered is how many free slots wait for one more before a subject of a backlog is called.
// Each call costs an entry, which then releases several commitments.
func (d *destination) gathered() int {
	if !d.catchUp.on || d.breaker.open {
		return 0
	}
	return min((d.calls()-d.limit.least)/8, d.used/2)
}

// hasRoom reports whether a slot may be taken, besides some that are spoken for.
func (d *destination) hasRoom(reserved int) bool {
	return d.hasOwnRoom(reserved) && d.pool.allows(d, reserved)
}

func (d *destination) hasOwnRoom(reserved int) bool {
	e := d.pool.executor
	switch {
	case !e.OnBoard && d.isHeld():
		return false
	case d.breaker.open:
		return reserved == 0 && d.running < d.limit.declared && e.now() >= d.breaker.probeAt
	case e.OnBoard && !d.pool.checks:
		return d.used+reserved < d.pool.each && d.running+d.queued+d.saving.young+d.saving.older+reserved < d.calls()+mostQueued
	}
	return d.used+reserved-min(d.saving.overdue, d.pool.each) < d.calls()+d.ahead
}

// calls is how many may be under way.
func (d *destination) calls() int {
	if d.breaker.open {
		return d.limit.declared // Only probes get slots, and they must not wait for calls that hang.
	}
	return max(d.catchUp.within(d.limit.calls), d.limit.least)
}

func (d *destination) take(c *Call) {
	d.used, d.moved = d.used+1, true
	if !d.pool.checks {
		c.unsaved, c.watches = true, d.saving.watches
		d.saving.young++
	}
	if !c.ahead { // It makes no call yet, so it must not use up a probe.
		d.issue(c)
	}
}

func (d *destination) issue(c *Call) {
	if c.era, c.probe = d.breaker.era, d.breaker.open; c.probe {
		d.breaker.probeAt = d.pool.executor.now() + Backoff.Last // In case it never ends.
		d.probeOffers = 0
	}
}

func (d *destination) give(c *Call) {
	d.saving.remove(c)
	d.setQueued(c, false)
	d.used, d.moved, c.given = d.used-1, true, true
}

// watchLater sets the timer for the next change that only time brings.
func (d *destination) watchLater() {
	if d.timerAt != 0 && !d.breaker.open && d.hold.until == 0 && !d.dozes {
		return
	}
	now := d.pool.executor.now()
	at := now + watchEvery
	var until time.Duration
	if d.breaker.open {
		until = d.breaker.probeAt
	}
	if !d.pool.executor.OnBoard {
		until = max(until, d.hold.until)
	}
	dozes := until > now && d.entering == nil
	if dozes {
		at = until
	}
	if d.timerAt != 0 && d.timerAt <= at {
		return
	}
	if d.timerAt, d.dozes = at, dozes; d.timer == nil {
		d.timer = time.AfterFunc(at-now, d.watch)
	} else {
		d.timer.Reset(at - now)
	}
}

func (d *destination) watch() {
	d.lock()
	defer d.unlock()
	if d.pool.executor.closed.Load() {
		return // The timer stays set, so it is not set again.
	}
	if !d.moved {
		d.offered = 0 // Those subjects are busy.
	}
	d.timerAt, d.moved = 0, false
	d.saving.age()
	d.noteSlowness()
	if d.breaker.open && d.pool.executor.now() >= d.breaker.probeAt {
		d.admit()
	}
	if d.running >= d.calls() && d.limit.widenIfStalled(d.running, d.pool.executor.now()) {
		d.catchUp.widen(performerFloor)
		d.staff()
		d.admit()
	}
}
