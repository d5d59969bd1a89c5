package actor

import (
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host/base"
	"github.com/tessel-freight/tessel/internal/host/load"
)

// loader is a subject's work to get a view.
type loader struct {
	loading *load.Load
	// loadWakes is how many wakes came before that load, and loadIsUrgent says how it was queued.
	loadWakes    uint32
	loadIsUrgent bool
	// stale means that a view was discarded, and the work that it showed may be undone.
	stale bool
	// failures counts loads and steps since the last saved step.
	failures         int
	loadAt, loadedAt time.Duration
	shardClock       load.ShardClock
	// Until haltedUntil, the subject refuses everything with haltedBy.
	haltedUntil time.Duration
	haltedBy    *tesselv1.Refusal
}

func (a *Subject) wantsView() bool {
	return a.view == nil && (a.stale || a.woken || a.waiting.first != nil || a.waitForView())
}

func (a *Subject) halted() bool { return a.before(a.haltedUntil) }

// relinked says that a tractor has the link that its last load lacked. The link's one wake must not be dropped.
func (a *Subject) relinked() bool {
	return a.shard.Policy.Provisional && refusal.Is(a.haltedBy, refusal.Offline) && a.shard.Policy.Linked()
}

// reload gets a subject with no view going again, as soon as it may.
func (a *Subject) reload() {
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

func (a *Subject) load(bare bool) {
	if a.before(a.loadAt) {
		a.setAlarm(a.loadAt)
		return
	}
	urgent := bare || a.waiting.first != nil || a.waitForView()
	if a.loading == nil {
		a.loading = &load.Load{
			Subject: a.ID, Kind: a.Kind, Owner: a.mailbox, Strict: bare || a.failures > 1 || len(a.putOff) > 0, Bare: bare,
			Repeats: a.woken || a.waiting.first != nil && a.waiting.first.send.Retry,
		}
		a.loadWakes = a.wakes
	} else if a.loadIsUrgent || !urgent {
		return
	}
	a.loadIsUrgent = urgent
	a.scratch.Loads = append(a.scratch.Loads, StartLoad{a.loading, urgent})
}

func (a *Subject) loaded(l *load.Load) {
	if a.loading != l {
		return
	}
	a.loading = nil
	err := l.Err
	authority := l.Image.GetAuthority()
	held := authority.GetHolder().GetId() == l.Run
	switch {
	case l.Image == nil:
		a.fail(refusal.From(err))
	case l.Run != a.shard.Run.Load():
		// The run ended meanwhile, so the next load starts afresh.
	case l.Image.Position < a.saved && (!l.Strict || a.shard.Policy.Provisional):
		// A strict image is behind only if a forced recovery gave those steps up.
		a.fail(refusal.New(refusal.Unavailable, "the shard's image of %s is behind what it has saved", a.ID))
	case a.leaving != nil && !l.Bare:
		// Only a strict load can tell a hand-over that there is nothing to do.
	case a.epoch != 0 && (!held || authority.Epoch != a.epoch), !held && l.Bare:
		a.lose()
	case !held && !a.mayBegin(l):
		a.wakesRead = a.loadWakes // This load has answered those.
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
func (a *Subject) mayBegin(l *load.Load) bool {
	return l.View != nil && (a.invited == l.Run || a.invitedIfPinned == l.Run && l.Image.Authority.GetPinnedTo() == a.Self().Name)
}

func (a *Subject) install(l *load.Load, held bool) {
	a.view, a.tail, a.run, a.saved = l.View, l.Tail, l.Run, l.Image.Position
	a.stale, a.loadedAt, a.tasksDue, a.shardClock = false, a.uptime(), true, l.ShardClock
	a.quietUntil = a.quietFor(l.Image.QuietMs)
	if l.Image.QuietMs > uint64(quietPoll.Milliseconds()) && !a.shard.Policy.Provisional { // A tractor counts its own.
		a.emit(MoveClock{})
	}
	a.inboxRead, a.uncharted = 0, true
	a.notePin(l.Image.Authority.GetPinnedTo() != "")
	a.stock(l.Image.Inbox, l.ReadAt, a.loadWakes)
	if held {
		a.hold(l.Image.Authority.Epoch)
		a.findOrphans()
		a.reportEarlierWaits()
		// A tractor has begun its epoch already, and may be switched off before its next step.
		if a.tail.PassedOver && a.shard.States.HasRoomForSnapshot(&a.tail) {
			a.snapshot()
		}
	} else {
		a.suspect(l.Image)
	}
}

// fail spaces out the loads of a subject that makes no headway, and in the end rests it.
func (a *Subject) fail(why *tesselv1.Refusal) {
	a.discard()
	if a.failures++; a.failures > 1 {
		a.loadAt = a.uptime() + base.Backoff.After(a.failures-1)
	}
	if a.failures >= maxFailures {
		a.halt(refusal.New(refusal.Unavailable, "%s cannot save a step: %v", a.ID, why))
		a.depart(a.haltedBy)
	}
}

func (a *Subject) halt(why *tesselv1.Refusal) {
	a.shard.Log.Error("a subject stopped", "subject", a.ID, "reason", why)
	a.haltedBy, a.haltedUntil = why, a.uptime()+max(why.RetryAfter(), time.Second)
}
