package host

import (
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/actor"
	"github.com/tessel-freight/tessel/internal/host/calls"
	"github.com/tessel-freight/tessel/internal/host/executor"
	"github.com/tessel-freight/tessel/internal/host/load"
	"github.com/tessel-freight/tessel/internal/platform/prefetch"
)

// resident is a subject in memory, with what its runner keeps of it. It is the subject's actor.Mailbox.
type resident struct {
	runner *runner
	// heldBy is the run that holds it, as far as the host knows, or 0.
	heldBy atomic.Uint64
	// cutShort ends the present turn after its step, since a hand-over waits for the next.
	cutShort atomic.Bool

	// The runner's lock guards these.
	number                   uint32
	idleSince                time.Duration
	scheduled, stirred, gone bool
	idle, listed, unweighed  bool
	// hurried means that a hand-over waits.
	hurried bool

	// The rest belongs to the turn.
	alarm *time.Timer
	actor.Subject
}

// Post implements actor.Mailbox.
func (a *resident) Post(e actor.Event) {
	t := a.runner
	t.mu.Lock()
	defer t.mu.Unlock()
	t.post(a, e)
}

// Called implements calls.Owner.
func (a *resident) Called(c *calls.Call) {
	t := a.runner
	t.mu.Lock()
	defer t.mu.Unlock()
	if !a.gone {
		t.schedule(a)
		a.Mail().AddCalled(c)
	}
}

// Forgone implements calls.Owner.
func (a *resident) Forgone(c *calls.Call, denied *pb.Result) {
	a.Post(actor.Forgone{Call: c, Denied: denied})
}

// KeyOverdue implements calls.Owner.
func (a *resident) KeyOverdue(c *calls.Call) { a.Post(actor.KeyOverdue{Call: c}) }

// Checked implements calls.Owner.
func (a *resident) Checked(c *calls.Check) { a.Post(actor.Checked{Check: c}) }

// Offer implements executor.Waiter.
func (a *resident) Offer(offer executor.Offer) { a.Post(actor.Offered{Offer: offer}) }

// Loaded implements load.Owner.
func (a *resident) Loaded(l *load.Load) { a.Post(actor.Loaded{Load: l}) }

// CallCleared implements crashguard.Caller.
func (a *resident) CallCleared(suspect uint64) { a.Post(actor.CallCleared{Suspect: suspect}) }

// Held implements crashguard.Caller.
func (a *resident) Held() bool { return a.heldBy.Load() != 0 }

// Prefetch implements prefetch.Chain, for a subject that waits for its turn.
func (a *resident) Prefetch(depth int) {
	if depth == 0 {
		prefetch.Value(a)
	} else {
		a.Subject.Prefetch(depth)
	}
}

// setAlarm replaces the subject's alarm, with none if at is 0.
func (a *resident) setAlarm(at time.Duration) {
	if a.alarm != nil {
		a.alarm.Stop()
		a.alarm = nil
	}
	if at != 0 {
		a.alarm = time.AfterFunc(at-a.runner.Clock.Uptime(), func() { a.Post(actor.Rang{At: at}) })
	}
}
