package actor

import (
	"time"
	"unsafe"

	"github.com/tessel-freight/tessel/internal/host/decide"
	"github.com/tessel-freight/tessel/internal/platform/prefetch"
)

// A step costs about as much as the memory that it touches, so a subject holds only the parts that it is using.

// work is what only a subject with something to do needs. Idle ones give it back.
type work struct {
	// The loop's lock guards the mail, and queued: the weight of the requests that were not answered when the last turn ended.
	mail   Mail
	queued int64
	// answered is the weight of those that this turn has answered.
	answered int64

	// invited is the run that may begin an epoch. Losing the subject clears it.
	invited uint64
	// invitedIfPinned is the same for a wake that came as the last epoch ended.
	invitedIfPinned uint64
	// scratch is nil between turns.
	scratch *Scratch
	// draft is nil outside a whole turn.
	draft *decide.Draft
	// slowSteps counts the latest steps in a row that were slow.
	slowSteps int
	requests
	inFlight inFlightList
	underWay
	// pending work is nil between turns while all of it is zero.
	*pending
}

// pending is the work that plain steps and commitments only read, and find to be none.
type pending struct {
	// fenced means that the subject is lost, and only its steps in flight are awaited.
	fenced bool
	// woken means that a Wake is not yet seen to.
	woken bool

	rejections
	loader
	inbox
	rotation
	commitments
	suspicion
	leaving *departure

	// alarmAt is an uptime, or 0.
	alarmAt time.Duration
}

// none compares bytes, so that no field can be forgotten.
func (d *pending) none() bool {
	type bytes = [unsafe.Sizeof(pending{})]byte
	return *(*bytes)(unsafe.Pointer(d)) == bytes{}
}

// reset forgets all but the mail.
func (w *work) reset() {
	w.invited, w.slowSteps, w.requests, w.inFlight, w.underWay = 0, 0, requests{}, inFlightList{}, underWay{}
	if !w.none() {
		*w.pending = pending{}
	}
}

// spares is a stack of zero values.
type spares[T any] []*T

func (s *spares[T]) give(spare *T) { *s = append(*s, spare) }

// take also starts to fetch one that will soon be taken, which another core gave back.
func (s *spares[T]) take() *T {
	if soon := len(*s) - 5; soon >= 0 {
		prefetch.Value((*s)[soon])
	}
	return s.takeWarm()
}

func (s *spares[T]) takeWarm() *T {
	last := len(*s) - 1
	if last < 0 {
		return new(T)
	}
	spare := (*s)[last]
	*s = (*s)[:last]
	return spare
}

// Spares has the parts that subjects have given back. One lock guards it, and the mail of all subjects that use it.
type Spares struct {
	work     spares[work]
	requests spares[Request]
	attempts spares[attempt]
}

// Engage readies a subject for mail, and for a turn.
func (s *Spares) Engage(a *Subject) {
	if a.work == nil {
		a.work = s.work.take()
	}
}

// CountAnswered follows each turn, under the loop's lock.
func (a *Subject) CountAnswered() { a.queued, a.answered = a.queued-a.answered, 0 }

// enter begins any turn. The subjects with nothing pending take turns with the same part, which so stays in the cache.
func (a *Subject) enter(s *Scratch) {
	if a.scratch = s; a.pending == nil {
		a.pending = s.recycled.pending.takeWarm()
	}
}

// exit ends any turn.
func (a *Subject) exit() {
	if a.none() {
		if spare := &a.scratch.recycled.pending; len(*spare) < mostPending {
			spare.give(a.pending)
		}
		a.pending = nil
	}
	a.scratch, a.draft = nil, nil
}

// Disengage is for a subject that has no mail, and whose last turn ended as EndEmpty or EndBare.
func (s *Spares) Disengage(a *Subject) {
	s.work.give(a.work)
	a.work = nil
}

// Engaged reports whether the subject has a Mail.
func (a *Subject) Engaged() bool { return a.work != nil }

// Mail is for a subject that is engaged, and so is Queued.
func (a *Subject) Mail() *Mail { return &a.mail }

// Queued is the weight of its requests that are not yet answered.
func (a *Subject) Queued() int64 { return a.queued }
