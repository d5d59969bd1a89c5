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
	// Offer must not block. The subject's next turn gives the offer to Seats.Accept, and asks again for its slots.
	Offer(Offer)
	// MayWait reports whether it can join a queue of this length. If not, it comes back by itself.
	MayWait(behind int) bool
}

// Offer is a subject's turn at a destination.
type Offer struct {
	seat *Seat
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

// Seat is one subject's place at one destination.
type Seat struct {
	key    seatKey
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

type seatKey struct {
	pool *Pool
	name string
}

func byPromise(a, b *Seat) int {
	return cmp.Or(cmp.Compare(a.fewest.Load(), b.fewest.Load()), cmp.Compare(b.newestAt.Load(), a.newestAt.Load()))
}

// Seats is one subject's. It belongs to the subject's turn, and is zero while the subject has no slot and waits for none.
type Seats struct {
	one     *Seat
	more    map[seatKey]*Seat
	called  []*Seat
	waiting int
	// pass counts the times that the subject has begun to go through its commitments.
	pass uint
}

// Waiting reports whether the subject is in any queue.
func (s *Seats) Waiting() bool { return s.waiting > 0 }

func (s *Seats) find(key seatKey, w Waiter) *Seat {
	if s.one != nil && s.one.key == key {
		return s.one
	}
	seat := s.more[key]
	if seat != nil {
		return seat
	}
	seat = spareSeats.Get().(*Seat)
	seat.key, seat.at, seat.waiter = key, key.pool.enter(key.name), w
	switch {
	case s.one == nil:
		s.one = seat
	case s.more == nil:
		s.more = map[seatKey]*Seat{key: seat}
	default:
		s.more[key] = seat
	}
	return seat
}

func (s *Seats) leaveIfIdle(seat *Seat) {
	if seat.held > 0 || seat.waits || seat.listed {
		return
	}
	seat.at.leave()
	if s.one == seat {
		s.one = nil
	} else if delete(s.more, seat.key); len(s.more) == 0 {
		s.more = nil
	}
	if !seat.withdrawn {
		*seat = Seat{}
		spareSeats.Put(seat)
	}
}

// spareSeats has those that were left. No queue, offer or call under way refers to one.
var spareSeats = sync.Pool{New: func() any { return new(Seat) }}

// Take gives a slot to a commitment that is due, and has failed so often on this host. Otherwise the subject will get an
// offer, or a Free that tells it to ask again.
func (s *Seats) Take(p *Pool, w Waiter, c *tesselv1.Commitment, failures int) (_ Call, taken bool) {
	seat := s.find(seatKey{p, c.Promise.Destination}, w)
	call := Call{seat: seat, subject: c.Subject, commitment: c.Id, retried: failures > 0}
	if p.executor.OnBoard && !p.checks {
		call.heedTerms(c)
	}
	switch {
	case seat.held >= subjectCalls:
		seat.full = true
		return Call{}, false
	case seat.waits && !seat.called && !call.urgent:
		seat.note(c, failures, s.pass)
	case s.takeOrQueue(&call, c, failures):
		seat.held++
		return call, true
	}
	s.leaveIfIdle(seat)
	return Call{}, false
}

func (s *Seats) takeOrQueue(call *Call, c *tesselv1.Commitment, failures int) bool {
	seat, d := call.seat, call.seat.at
	d.lock()
	defer d.unlock()
	own := min(seat.offers, d.offered)
	// Only a subject that was called may pass those that wait before it.
	if call.urgent || (seat.called || d.queue.Len() == 0) && d.hasRoom(d.offered-own) {
		if own > 0 {
			seat.offers, d.offered = seat.offers-1, d.offered-1
		}
		d.take(call)
		return true
	}
	if !seat.waits && seat.waiter.MayWait(d.queue.Len()) {
		seat.queued, seat.queuedAt, seat.waits, s.waiting = true, d.pool.executor.now(), true, s.waiting+1
		seat.fewest.Store(int64(failures))
		d.queue.Push(seat)
	}
	seat.note(c, failures, s.pass)
	if seat.called { // Its other commitments need not ask.
		d.offered, seat.offers, seat.called = d.offered-own, 0, false
	}
	return false
}

func (seat *Seat) note(c *tesselv1.Commitment, failures int, pass uint) {
	if seat.at.name == "" {
		seat.wares.add(c, pass)
	}
	if int64(failures) < seat.fewest.Load() {
		seat.fewest.Store(int64(failures))
	}
	if c.OpenedAt > seat.newest && failures == 0 {
		seat.newest = c.OpenedAt
		seat.newestAt.Store(int64(seat.at.pool.executor.now()))
	}
}

// Accept takes up an offer until the turn ends.
func (s *Seats) Accept(offer Offer) {
	offer.seat.waits, offer.seat.choice, s.waiting = false, offer.choice, s.waiting-1
	s.call(offer.seat)
}

func (s *Seats) call(seat *Seat) {
	if !seat.listed {
		s.called = append(s.called, seat)
	}
	seat.listed, seat.called, seat.offers = true, true, seat.offers+1
}

// Order puts first, for each probe that asks for it, the commitment that has failed least, and of those the newest.
func (s *Seats) Order(due []*tesselv1.Commitment, failures func(*tesselv1.Commitment) int) {
	s.pass++
	for _, seat := range s.called {
		if !seat.choice.promising {
			continue
		}
		best := -1
		for i, c := range due {
			if seat.key.pool.serves(c.Promise.Action) && c.Promise.Destination == seat.key.name && seat.choice.allows(c.Promise) && (best < 0 || failures(c) <= failures(due[best])) {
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
func (s *Seats) Free(c *Call) (askAgain bool) {
	seat, d := c.seat, c.seat.at
	if !c.Ended() {
		seat.withdrawn = true
		d.lock()
		d.give(c)
		d.breaker.forgo(c)
		d.unlock()
	} else if c.kept {
		s.call(seat)
	}
	askAgain, seat.held, seat.full = seat.full, seat.held-1, false
	s.leaveIfIdle(seat)
	return askAgain
}

// EndTurn passes on what the subject has left of its offers.
func (s *Seats) EndTurn() {
	if s.called == nil {
		return // A plain step writes nothing here.
	}
	for _, seat := range s.called {
		if d := seat.at; seat.called {
			d.lock()
			d.offered = max(d.offered-seat.offers, 0)
			d.unlock()
		}
		seat.offers, seat.listed, seat.called, seat.choice = 0, false, false, choice{}
		s.leaveIfIdle(seat)
	}
	s.called = nil
}
