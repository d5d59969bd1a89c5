package host

import (
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/tessel-freight/tessel/internal/host/decide"
	"github.com/tessel-freight/tessel/internal/platform/prefetch"
)

// A step costs about as much as the memory that it touches, so a subject holds only the parts that it is using.

// work is what only a subject with something to do needs. Idle ones give it back.
type work struct {
	// queued is the weight of its requests that are not yet answered.
	queued atomic.Int64
	// mail is guarded by table.mu.
	mail mail

	// invited is the run that may begin an epoch. Losing the subject clears it.
	invited uint64
	// invitedIfPinned is the same for a wake that came as the last epoch ended.
	invitedIfPinned uint64
	// kit is nil between turns.
	kit *kit
	// draft is nil outside a whole turn.
	draft *decide.Draft
	// slowSteps counts the latest steps in a row that were slow.
	slowSteps int
	requests
	inFlight flightList
	calls
	// duties is nil between turns while all of it is zero.
	*duties
}

// duties is the work that plain steps and commitments only read, and find to be none.
type duties struct {
	// fenced means that the subject is lost, and only its flights are awaited.
	fenced bool
	// woken means that a Wake is not yet seen to.
	woken bool

	setbacks
	loader
	inbox
	rota
	commitments
	suspicion
	leaving *departure

	alarm   *time.Timer
	alarmAt time.Duration
}

// none compares bytes, so that no field can be forgotten.
func (d *duties) none() bool {
	type bytes = [unsafe.Sizeof(duties{})]byte
	return *(*bytes)(unsafe.Pointer(d)) == bytes{}
}

// reset forgets all but the mail.
func (w *work) reset() {
	w.invited, w.slowSteps, w.requests, w.inFlight, w.calls = 0, 0, requests{}, flightList{}, calls{}
	if !w.none() {
		*w.duties = duties{}
	}
}

// lendDuties runs before a turn. The subjects without duties so take turns with the same few.
func (t *table) lendDuties(a *incarnation) {
	if a.duties == nil {
		a.duties = t.spareDuties.take()
	}
}

func (t *table) reclaimDuties(a *incarnation) {
	if a.none() {
		t.spareDuties.give(a.duties)
		a.duties = nil
	}
}

// takeWork also starts to fetch one that will soon be taken, which another core gave back.
func (t *table) takeWork() *work {
	if soon := len(t.spareWork) - 5; soon >= 0 {
		prefetch.Value(t.spareWork[soon])
	}
	return t.spareWork.take()
}

// spares is a stack of zero values.
type spares[T any] []*T

func (s *spares[T]) give(spare *T) { *s = append(*s, spare) }

func (s *spares[T]) take() *T {
	last := len(*s) - 1
	if last < 0 {
		return new(T)
	}
	spare := (*s)[last]
	*s = (*s)[:last]
	return spare
}
