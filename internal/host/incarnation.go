package host

import (
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host/decide"
	"github.com/tessel-freight/tessel/internal/host/kinds"
)

// incarnation is one subject in memory. It acts in turns, one at a time, which its
// table's crew gives it. A turn never waits: what it starts comes back as mail.
type incarnation struct {
	table *table
	kind  *kinds.Kind
	id    string
	// heldBy is the run that holds it, as far as the host knows, or 0.
	heldBy atomic.Uint64

	// cutShort ends the present turn after its step, since a hand-over waits for the next.
	cutShort atomic.Bool

	// Guarded by table.mu.
	number                   uint32
	idleSince                time.Duration
	scheduled, stirred, gone bool
	idle, listed, unweighed  bool

	// The rest belongs to the turn.

	// wasQuick means that it has decided a request, and that the last is not known to have taken long.
	wasQuick bool
	// era counts discarded views, so that a late answer about one is ignored.
	era uint32
	// view is nil until it is loaded, and again once it is discarded.
	view *decide.View
	// run is the one for which the subject was loaded.
	run uint64
	// epoch is the one that run holds, or 0.
	epoch uint64
	// saved is the highest position known to be saved. An image below it may be stale.
	saved uint64
	// inboxRead is the sequence of the last inbox item that was read.
	inboxRead uint64
	// quietUntil is when an earlier run can no longer start an action.
	quietUntil time.Duration
	// Until suspectUntil, a retry runs on trial.
	suspectUntil time.Duration
	tail         decide.Tail
	bytes        int64
	*work
}

func (a *incarnation) takeTurn(m mail, kit *kit) ending {
	a.kit, a.draft = kit, &kit.draft
	if a.run != 0 && a.run != a.table.Run.Load() {
		a.standBy()
		a.fence()
		a.loseIfFenced()
	}
	a.receive(m)
	a.land()
	a.loseIfFenced()
	return a.endTurn(a.advance())
}

func (a *incarnation) endTurn(ready bool) ending {
	a.declineGrants()
	a.seats.EndTurn()
	a.endTrial(ready)
	a.kit.deliver()
	a.kit, a.draft = nil, nil
	return a.rest(ready)
}

func (a *incarnation) receive(m mail) {
	if m.invited != 0 {
		a.invited = m.invited
	}
	if m.woken {
		a.wakes++
		a.woken = true
	}
	for r := m.requests.pop(); r != nil; r = m.requests.pop() {
		a.admit(r)
	}
	for at := m.called.pop(); at != nil; at = m.called.pop() {
		a.end(at, at.result)
	}
	a.grants.extend(m.grants)
	for _, note := range m.notes {
		note()
	}
}

// advance does what can be done now, and reports whether there is more.
func (a *incarnation) advance() bool {
	if a.view != nil && a.leaving == nil && a.view.Whole() && a.table.PassesOver(a.kind, a.view.Provenance) {
		a.discard()
	}
	switch {
	case a.leaving != nil:
		a.leave()
		return false
	case a.view == nil:
		a.reload()
		return false
	}
	a.launch()
	a.readInbox(a.moreItems || a.rota != rota{})
	return a.takeSteps()
}

// rest gives back what a subject no longer needs at the end of a turn.
func (a *incarnation) rest(ready bool) ending {
	defer a.weigh()
	switch {
	case ready:
		return endReady
	case a.busy():
		return endWaiting
	}
	a.invited, a.invitedIfPinned = 0, 0
	if a.epoch == 0 {
		a.view = nil
	}
	if a.alarm != nil || a.halted() || a.OutboxFull() {
		return endIdle
	}
	a.reset()
	if a.view == nil {
		return endEmpty
	}
	return endBare
}

// busy reports whether dropping the subject from memory would lose something.
func (a *incarnation) busy() bool {
	return a.inFlight.Len() > 0 || !a.attempts.empty() || a.busyBesideCalls()
}

// busyBesideCalls is busy, but for the subject's flights and attempts, whose ends bring their own turns.
func (a *incarnation) busyBesideCalls() bool {
	return a.waiting.first != nil || a.leaving != nil || a.loading != nil || a.trial != nil || a.wantsView() ||
		a.reading || a.items.Len()+len(a.aside) > 0 || a.choresDue && a.view != nil || a.alarm != nil && (a.before(a.firstCheckAt) || a.quietEndsSoon()) ||
		!a.ended.empty() || len(a.findings)+len(a.checking) > 0 || a.seats.Waiting()
}

// quietEndsSoon keeps a subject in memory. A load would begin its wait anew, since an idle shard's clock stands still.
func (a *incarnation) quietEndsSoon() bool {
	return a.before(a.quietUntil) && !a.before(a.quietUntil-quietPoll)
}

// discard drops all that was decided and is not saved. The subject loads again
// once its flights have landed.
func (a *incarnation) discard() {
	a.giveUpOwed()
	a.view, a.loading, a.stale = nil, nil, true
	a.era++
	a.inbox = inbox{wakes: a.wakes, wakesRead: a.wakesRead}
	a.orphans = nil
}

// fence stops the subject from deciding or starting anything more.
func (a *incarnation) fence() {
	a.fenced = true
	a.heldBy.Store(0)
	a.discard()
	a.withdrawAll()
}

func (a *incarnation) loseIfFenced() {
	if a.fenced && a.inFlight.Len() == 0 {
		a.lose()
	}
}

// lose ends the incarnation, with nothing in flight. Only a later Handle or Wake can begin another, unless the
// subject is now pinned to this host. The shard sends one wake for that, which may come before the news of the loss.
func (a *incarnation) lose() {
	a.fence()
	a.invitedIfPinned = 0
	if a.wakesRead != a.wakes && !a.table.Policy.Provisional {
		a.invitedIfPinned = a.invited
	}
	a.run, a.epoch, a.invited, a.fenced = 0, 0, 0, false
	if a.table.Policy.Provisional {
		a.saved = 0 // What was accepted may since have been rejected.
	}
	a.loader, a.woken, a.wakesRead = loader{}, a.invitedIfPinned != 0, a.wakes
	for _, found := range a.findings {
		a.passOn(found.evidence)
	}
	a.refusals, a.putOff, a.findings = nil, nil, nil
	a.forgetAllTries()
	a.stopAlarm()
	for at := range a.ended.drain() {
		at.post()
	}
	a.refuseAll(a.moving())
	a.depart(nil)
}

// abandon is a subject's last turn on a host that is closing.
func (a *incarnation) abandon(m mail, kit *kit) {
	a.kit = kit
	for r := m.requests.pop(); r != nil; r = m.requests.pop() {
		a.waiting.push(r)
	}
	for a.inFlight.Len() > 0 {
		if r := a.inFlight.pop().request; r != nil {
			a.redo.push(r)
		}
	}
	a.refuseAll(refusal.New(refusal.Unavailable, "host %s is shutting down", a.Self().Name))
	a.stopAlarm()
	kit.deliver()
}

func (a *incarnation) moving() *tesselv1.Refusal {
	return refusal.New(refusal.Moving, "host %s does not hold %s", a.Self().Name, a.id)
}

func (a *incarnation) uptime() time.Duration { return a.table.Clock.Uptime() }

// before reports whether a time, which may be unset, is still to come.
func (a *incarnation) before(t time.Duration) bool { return t != 0 && a.uptime() < t }

// setAlarm makes sure of a turn, with its chores, no later than at.
func (a *incarnation) setAlarm(at time.Duration) {
	if a.alarm != nil && a.alarmAt <= at {
		return
	}
	a.stopAlarm()
	a.alarmAt = at
	a.alarm = time.AfterFunc(at-a.uptime(), func() {
		a.tell(func() {
			if a.alarmAt == at {
				a.stopAlarm()
			}
			a.choresDue = true
		})
	})
}

func (a *incarnation) stopAlarm() {
	if a.alarm != nil {
		a.alarm.Stop()
		a.alarm = nil
	}
}
