package executor

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// While others wait, a subject may make longestStreak calls in a row in one slot, if each takes under briefCall.
const longestStreak, briefCall = 16, 500 * time.Millisecond

// Waiter is a subject.
type Waiter interface {
	// Offer must not block. The subject's next turn gives the offer to Permits.Accept, and asks again for its slots.
	Offer(Offer)
	// MayWait reports whether it can join a queue of this length. If not, it comes back by itself.
	MayWait(behind int) bool
}

// Offer is a subject's turn at a destination.
type Offer struct {
	permit *Permit
	choice
}

// choice says which commitment a probe asks for.
type choice struct {
	// promising asks for the one that is the most likely to succeed, and unlike that it have a payload.
	promising, unlike bool
	payload           []byte
}

func (ch choice) allows(p *tesselv1.Promise) bool {
	return !ch.unlike || bytes.Equal(p.Data, ch.payload)
}

// Permit is one subject's place at one destination.
type Permit struct {
	key    permitKey
	at     *destination
	waiter Waiter

	// The pool's lock guards these.
	queued   bool
	queuedAt time.Duration
	streak   int
	// fewest is the least number of failures among its waiting commitments, and newestAt is when the latest of them came.
	fewest, newestAt atomic.Int64
	wares            wares

	// The rest belongs to the subject's turn. It waits from when it is queued until it accepts an offer, and is then called for one turn.
	held, offers          int
	waits, called, listed bool
	choice                choice
	// full means that a commitment waits for one of the subject's own calls to end.
	full   bool
	newest uint64
	// withdrawn means that a call was freed before it had ended, and so may still be on its way to Start or Begin.
	withdrawn bool
}

type permitKey struct {
	pool *Pool
	name string
}

func byPromise(a, b *Permit) int {
	return cmp.Or(cmp.Compare(a.fewest.Load(), b.fewest.Load()), cmp.Compare(b.newestAt.Load(), a.newestAt.Load()))
}

// Permits is one subject's. It belongs to the subject's turn, and is zero while the subject has no slot and waits for none.
type Permits struct {
	one     *Permit
	more    map[permitKey]*Permit
	called  []*Permit
	waiting int
	// pass counts the times that the subject has begun to go through its commitments.
	pass uint
}

// Waiting reports whether the subject is in any queue.
func (s *Permits) Waiting() bool { return s.waiting > 0 }

func (s *Permits) find(key permitKey, w Waiter) *Permit {
	if s.one != nil && s.one.key == key {
		return s.one
	}
	permit := s.more[key]
	if permit != nil {
		return permit
	}
	permit = sparePermits.Get().(*Permit)
	permit.key, permit.at, permit.waiter = key, key.pool.enter(key.name), w
	switch {
	case s.one == nil:
		s.one = permit
	case s.more == nil:
		s.more = map[permitKey]*Permit{key: permit}
	default:
		s.more[key] = permit
	}
	return permit
}

func (s *Permits) leaveIfIdle(permit *Permit) {
	if permit.held > 0 || permit.waits || permit.listed {
		return
	}
	permit.at.leave()
	if s.one == permit {
		s.one = nil
	} else if delete(s.more, permit.key); len(s.more) == 0 {
		s.more = nil
	}
	if !permit.withdrawn {
		*permit = Permit{}
		sparePermits.Put(permit)
	}
}

// sparePermits has those that were left. No queue, offer or call under way refers to one.
var sparePermits = sync.Pool{New: func() any { return new(Permit) }}

// Take gives a slot to a commitment that is due, and has failed so often on this host. Otherwise the subject will get an
// offer, or a Free that tells it to ask again.
func (s *Permits) Take(p *Pool, w Waiter, c *tesselv1.Commitment, failures int) (_ Call, taken bool) {
	permit := s.find(permitKey{p, c.Promise.Destination}, w)
	call := Call{permit: permit, subject: c.Subject, commitment: c.Id, retried: failures > 0}
	if p.executor.OnBoard && !p.checks {
		call.heedTerms(c)
	}
	switch {
	case permit.held >= subjectCalls:
		permit.full = true
		return Call{}, false
	case permit.waits && !permit.called && !call.urgent:
		permit.note(c, failures, s.pass)
	case s.takeOrQueue(&call, c, failures):
		permit.held++
		return call, true
	}
	s.leaveIfIdle(permit)
	return Call{}, false
}

func (s *Permits) takeOrQueue(call *Call, c *tesselv1.Commitment, failures int) bool {
	permit, d := call.permit, call.permit.at
	d.lock()
	defer d.unlock()
	own := min(permit.offers, d.offered)
	// Only a subject that was called may pass those that wait before it.
	if call.urgent || (permit.called || d.queue.Len() == 0) && d.hasRoom(d.offered-own) {
		if own > 0 {
			permit.offers, d.offered = permit.offers-1, d.offered-1
		}
		d.take(call)
		return true
	}
	if !permit.waits && permit.waiter.MayWait(d.queue.Len()) {
		permit.queued, permit.queuedAt, permit.waits, s.waiting = true, d.pool.executor.now(), true, s.waiting+1
		permit.fewest.Store(int64(failures))
		d.queue.Push(permit)
	}
	permit.note(c, failures, s.pass)
	if permit.called { // Its other commitments need not ask.
		d.offered, permit.offers, permit.called = d.offered-own, 0, false
	}
	return false
}

func (permit *Permit) note(c *tesselv1.Commitment, failures int, pass uint) {
	if permit.at.name == "" {
		permit.wares.add(c, pass)
	}
	if int64(failures) < permit.fewest.Load() {
		permit.fewest.Store(int64(failures))
	}
	if c.OpenedAt > permit.newest && failures == 0 {
		permit.newest = c.OpenedAt
		permit.newestAt.Store(int64(permit.at.pool.executor.now()))
	}
}

// Accept takes up an offer until the turn ends.
func (s *Permits) Accept(offer Offer) {
	offer.permit.waits, offer.permit.choice, s.waiting = false, offer.choice, s.waiting-1
	s.call(offer.permit)
}

func (s *Permits) call(permit *Permit) {
	if !permit.listed {
		s.called = append(s.called, permit)
	}
	permit.listed, permit.called, permit.offers = true, true, permit.offers+1
}

// Order puts first, for each probe that asks for it, the commitment that has failed least, and of those the newest.
func (s *Permits) Order(due []*tesselv1.Commitment, failures func(*tesselv1.Commitment) int) {
	s.pass++
	for _, permit := range s.called {
		if !permit.choice.promising {
			continue
		}
		best := -1
		for i, c := range due {
			if permit.key.pool.serves(c.Promise.Action) && c.Promise.Destination == permit.key.name && permit.choice.allows(c.Promise) && (best < 0 || failures(c) <= failures(due[best])) {
				best = i
			}
		}
		if best > 0 {
			slices.Reverse(due[:best])
			slices.Reverse(due[:best+1])
		}
	}
}

// Free ends the subject's part in a call, whether or not that was made. askAgain means that a commitment waits for this.
func (s *Permits) Free(c *Call) (askAgain bool) {
	permit, d := c.permit, c.permit.at
	if !c.Ended() {
		permit.withdrawn = true
		d.lock()
		d.give(c)
		d.breaker.forgo(c)
		d.unlock()
	} else if c.kept {
		s.call(permit)
	}
	askAgain, permit.held, permit.full = permit.full, permit.held-1, false
	s.leaveIfIdle(permit)
	return askAgain
}

// EndTurn passes on what the subject has left of its offers.
func (s *Permits) EndTurn() {
	if s.called == nil {
		return // A plain step writes nothing here.
	}
	for _, permit := range s.called {
		if d := permit.at; permit.called {
			d.lock()
			d.offered = max(d.offered-permit.offers, 0)
			d.unlock()
		}
		permit.offers, permit.listed, permit.called, permit.choice = 0, false, false, choice{}
		s.leaveIfIdle(permit)
	}
	s.called = nil
}
