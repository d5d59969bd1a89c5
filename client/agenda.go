package client

import "time"

// agenda is a timing wheel. It holds each call for the tick at which something may next be due for it,
// so that a tick costs nothing for the calls that are only waiting.
type agenda struct {
	began time.Time
	// next is the first slot that has not been taken.
	next  int
	slots map[int]*slot
}

// slot holds the calls of one tick, and a nil for each that has left.
type slot struct {
	number int
	calls  []*call
	held   int
}

// booking is a call's place in the agenda, if it has one.
type booking struct {
	slot  *slot
	place int
}

func newAgenda(now time.Time) agenda { return agenda{began: now, slots: map[int]*slot{}} }

func (a *agenda) slotAt(t time.Time) int { return int(t.Sub(a.began) / tick) }

// book replaces a call's booking by one for the tick in which a time falls, or for the next if that has begun.
func (a *agenda) book(k *call, at time.Time) {
	a.cancel(k)
	number := max(a.slotAt(at), a.next)
	s := a.slots[number]
	if s == nil {
		s = &slot{number: number}
		a.slots[number] = s
	}
	k.booked = booking{s, len(s.calls)}
	s.calls = append(s.calls, k)
	s.held++
}

func (a *agenda) cancel(k *call) {
	if s := k.booked.slot; s != nil {
		s.calls[k.booked.place], k.booked = nil, booking{}
		if s.held--; s.held == 0 {
			delete(a.slots, s.number)
		}
	}
}

// takeDue removes the slots that have begun, and gives their calls to take. Among those are nils.
func (a *agenda) takeDue(now time.Time, take func([]*call)) {
	for ; a.next <= a.slotAt(now); a.next++ {
		if s := a.slots[a.next]; s != nil {
			delete(a.slots, a.next)
			take(s.calls)
		}
	}
}
