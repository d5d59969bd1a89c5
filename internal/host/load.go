package host

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host/decide"
)

// loader is a subject's work to get a view.
type loader struct {
	loading *load
	// stale means that a view was discarded, and the work that it showed may be undone.
	stale bool
	// failures counts loads and steps since the last saved step.
	failures         int
	loadAt, loadedAt time.Duration
	shardClock       shardClock
	// Until haltedUntil, the subject refuses everything with haltedBy.
	haltedUntil time.Duration
	haltedBy    *tesselv1.Refusal
}

// load fetches and restores a subject, outside its turn and within the host's budget.
type load struct {
	a *incarnation
	// strict asks for an image that is not stale, and bare for no state.
	strict, bare bool
	wakes        uint32
	urgent       bool
	// repeats means that it is for work which may have been tried on another host.
	repeats bool
	// started guards a load that was queued again as urgent.
	started atomic.Bool
	// trial is set once one covers the rebuilding of the state.
	trial *trial
	// suspect is the snapshot or entry that the kind's code has last been given.
	suspect atomic.Uint64

	run   uint64
	image *pb.Image
	clock shardClock
	// readAt is the uptime at which the shard read the image's inbox.
	readAt time.Duration
	// view is nil if the subject is neither this run's nor free for it.
	view     *decide.View
	tail     tail
	progress progress
}

func (a *incarnation) wantsView() bool {
	return a.view == nil && (a.stale || a.woken || a.waiting.first != nil || a.waitForView())
}

func (a *incarnation) halted() bool { return a.before(a.haltedUntil) }

// relinked says that a tractor has the link that its last load lacked. The link's one wake must not be dropped.
func (a *incarnation) relinked() bool {
	p := a.table.host.provisional
	return p != nil && refusal.Is(a.haltedBy, refusal.Offline) && p.Linked()
}

// reload gets a subject with no view going again, as soon as it may.
func (a *incarnation) reload() {
	switch {
	case a.inFlight.Len() > 0 || !a.wantsView():
	case a.halted() && !a.relinked():
		a.refuseAll(a.haltedBy)
		a.stale, a.woken = false, false
		if a.wantsView() {
			a.setAlarm(a.haltedUntil)
		}
	default:
		a.load(false)
	}
}

func (a *incarnation) load(bare bool) {
	if a.before(a.loadAt) {
		a.setAlarm(a.loadAt)
		return
	}
	urgent := bare || a.waiting.first != nil || a.waitForView()
	l := a.loading
	if l == nil {
		l = &load{a: a, strict: bare || a.failures > 1 || len(a.putOff) > 0, bare: bare, wakes: a.wakes}
		l.repeats = a.woken || a.waiting.first != nil && a.waiting.first.send.Retry
		a.loading = l
		if !urgent {
			a.table.loads.submitBackground(l)
		}
	}
	if urgent && !l.urgent {
		l.urgent = true
		a.table.loads.submit(l)
	}
}

func (l *load) do() {
	if !l.started.Swap(true) {
		l.a.table.host.loads.Add(1)
		l.try()
	}
}

func (l *load) try() {
	a, err := l.a, l.fetch()
	if errors.Is(err, errAwaitsTrial) {
		l.resumeOnTrial()
		return
	}
	if l.trial != nil {
		a.table.conclude(l.trial)
	}
	a.tell(func() {
		if a.loading == l {
			a.loading = nil
			a.loaded(l, err)
		}
	})
}

func (a *incarnation) loaded(l *load, err error) {
	authority := l.image.GetAuthority()
	held := authority.GetHolder().GetId() == l.run
	switch {
	case l.image == nil:
		a.fail(refusal.From(err))
	case l.run != a.table.run.Load():
		// The run ended meanwhile, so the next load starts afresh.
	case l.image.Position < a.saved && (!l.strict || a.table.host.provisional != nil):
		// A strict image is behind only if a forced recovery gave those steps up.
		a.fail(refusal.New(refusal.Unavailable, "the shard's image of %s is behind what it has saved", a.id))
	case a.leaving != nil && !l.bare:
		// Only a strict load can tell a hand-over that there is nothing to do.
	case a.epoch != 0 && (!held || authority.Epoch != a.epoch), !held && l.bare:
		a.lose()
	case !held && !a.mayBegin(l):
		a.wakesRead = l.wakes // This load has answered those.
		a.lose()
	case refusal.Is(err, refusal.Stopped), refusal.Is(err, refusal.Offline):
		a.halt(refusal.From(err))
	case err != nil:
		a.fail(refusal.From(err))
	default:
		a.install(l, held)
	}
}

// mayBegin reports whether a load found the subject free for this host, and the shard's leader has chosen this host for it.
func (a *incarnation) mayBegin(l *load) bool {
	return l.view != nil && (a.invited == l.run || a.invitedIfPinned == l.run && l.image.Authority.GetPinnedTo() == a.Self().Name)
}

func (a *incarnation) install(l *load, held bool) {
	a.view, a.tail, a.run, a.saved = l.view, l.tail, l.run, l.image.Position
	a.stale, a.loadedAt, a.choresDue, a.shardClock = false, a.uptime(), true, l.clock
	a.quietUntil = a.quietFor(l.image.QuietMs)
	if l.image.QuietMs > uint64(quietPoll.Milliseconds()) {
		a.table.moveClock()
	}
	a.inboxRead, a.uncharted = 0, true
	a.notePin(l.image.Authority.GetPinnedTo() != "")
	a.stock(l.image.Inbox, l.readAt, l.wakes)
	if held {
		a.hold(l.image.Authority.Epoch)
		a.findOrphans()
		a.reportEarlierWaits()
		// A tractor has begun its epoch already, and may be switched off before its next step.
		if a.tail.passedOver && a.table.hasRoomForSnapshot(&a.tail) {
			a.snapshot()
		}
	} else {
		a.suspect(l.image)
	}
}

// moveClock has the shard save a command that changes nothing. An image counts a quiet time from the
// shard's last batch, so on an idle shard each load would find as much of it left. A tractor counts its own.
func (t *table) moveClock() {
	now, last := int64(t.host.clock.Uptime()), t.clockMovedAt.Load()
	if t.host.provisional == nil && now-last >= int64(time.Second) && t.clockMovedAt.CompareAndSwap(last, now) {
		t.submit(&pb.Command{Command: &pb.Command_Confirm{Confirm: &pb.Confirm{Run: t.run.Load()}}}, func(*pb.Result) {})
	}
}

// fail spaces out the loads of a subject that makes no headway, and in the end rests it.
func (a *incarnation) fail(why *tesselv1.Refusal) {
	a.discard()
	if a.failures++; a.failures > 1 {
		a.loadAt = a.uptime() + reloadBackoff.After(a.failures-1)
	}
	if a.failures >= maxFailures {
		a.halt(refusal.New(refusal.Unavailable, "%s cannot save a step: %v", a.id, why))
		a.depart(a.haltedBy)
	}
}

func (a *incarnation) halt(why *tesselv1.Refusal) {
	a.table.host.log.Error("a subject stopped", "subject", a.id, "reason", why)
	a.haltedBy, a.haltedUntil = why, a.uptime()+max(why.RetryAfter(), time.Second)
}
