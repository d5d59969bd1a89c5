package actor

import (
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host/decide"
	"github.com/tessel-freight/tessel/internal/host/kinds"
)

// Subject is one in memory. It acts in turns, one at a time.
//
// Its loop guards its mail and its Spares with a lock. All else belongs to whoever has its turn.
type Subject struct {
	ID      string
	Kind    *kinds.Kind
	shard   *Shard
	mailbox Mailbox
	// wasQuick means that it has decided a request, and that the last is not known to have taken long.
	wasQuick bool
	// held says that its last Hold named its run.
	held bool
	// generation counts discarded views, so that a late answer about one is ignored.
	generation uint32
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
	// Until suspectUntil, a retry runs under a probe.
	suspectUntil time.Duration
	tail         decide.Tail
	bytes        int64
	*work
}

// Init readies a subject that has just come into memory.
func (a *Subject) Init(s *Shard, id string, k *kinds.Kind, mailbox Mailbox) {
	a.shard, a.ID, a.Kind, a.mailbox = s, id, k, mailbox
}

// State is for whoever has the subject's turn, or keeps it from having one. The view may be nil.
func (a *Subject) State() (*decide.View, *decide.Tail) { return a.view, &a.tail }

// Run is the one for which the subject was loaded.
func (a *Subject) Run() uint64 { return a.run }

// Bytes is its part of the host's memory, as its effects have counted it.
func (a *Subject) Bytes() int64 { return a.bytes }

// Ending is how a turn leaves its subject.
type Ending uint8

// The ways.
const (
	EndEmpty   Ending = iota // It holds nothing worth keeping.
	EndBare                  // It may leave memory, and needs no work.
	EndIdle                  // It may leave memory.
	EndWaiting               // It waits for an answer or an action.
	EndReady                 // It has more to do at once.
)

// Turn takes the mail, and then does what can be done now.
func (a *Subject) Turn(m *Mail, s *Scratch) Ending {
	a.enter(s)
	a.draft = &s.Draft
	if a.run != 0 && a.run != a.shard.Run.Load() {
		if a.view != nil {
			a.emit(KeepStandby{a.ID, a.Kind, a.view, a.tail})
		}
		a.fence()
		a.loseIfFenced()
	}
	a.receive(m)
	a.acknowledge()
	a.loseIfFenced()
	return a.endTurn(a.advance())
}

func (a *Subject) endTurn(ready bool) Ending {
	a.declineGrants()
	a.permits.EndTurn()
	return a.rest(a.endProbe(ready) || ready)
}

// advance does what can be done now, and reports whether there is more.
func (a *Subject) advance() bool {
	if a.view != nil && a.leaving == nil && a.view.Whole() && a.shard.PassesOver(a.Kind, a.view.Provenance) {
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
	a.readInbox(a.moreItems || a.rotation != rotation{})
	return a.takeSteps()
}

// rest ends any turn.
func (a *Subject) rest(ready bool) Ending {
	how := a.trim(ready)
	// Only a whole turn changes a view, which a short one would have to fetch.
	if a.draft != nil || a.view == nil {
		a.weigh()
	}
	if a.shard.ChecksInvariants {
		a.checkInvariants(how)
	}
	a.exit()
	return how
}

// trim gives back what a subject no longer needs.
func (a *Subject) trim(ready bool) Ending {
	switch {
	case ready:
		return EndReady
	case a.busy():
		return EndWaiting
	}
	a.invited, a.invitedIfPinned = 0, 0
	if a.epoch == 0 {
		a.view = nil
	}
	if a.alarmAt != 0 || a.halted() || a.OutboxFull() {
		return EndIdle
	}
	a.reset()
	if a.view == nil {
		return EndEmpty
	}
	return EndBare
}

// busy reports whether dropping the subject from memory would lose something.
func (a *Subject) busy() bool {
	return a.inFlight.Len() > 0 || !a.attempts.empty() || a.busyBesideCalls()
}

// busyBesideCalls is busy, but for the subject's steps in flight and attempts, whose ends bring their own turns.
func (a *Subject) busyBesideCalls() bool {
	return a.waiting.first != nil || a.leaving != nil || a.loading != nil || a.probe != nil || a.wantsView() ||
		a.reading || a.items.Len()+len(a.aside) > 0 || a.tasksDue && a.view != nil || a.alarmAt != 0 && (a.before(a.firstCheckAt) || a.quietEndsSoon()) ||
		!a.ended.empty() || len(a.findings)+len(a.checking) > 0 || a.stopsUnderWay > 0 || a.permits.Waiting()
}

// quietEndsSoon keeps a subject in memory. A load would begin its wait anew, since an idle shard's clock stands still.
func (a *Subject) quietEndsSoon() bool {
	return a.before(a.quietUntil) && !a.before(a.quietUntil-quietPoll)
}

// discard drops all that was decided and is not saved. The subject loads again
// once its steps in flight are acknowledged.
func (a *Subject) discard() {
	a.giveUpOwed()
	a.view, a.loading, a.stale = nil, nil, true
	a.generation++
	a.inbox = inbox{wakes: a.wakes, wakesRead: a.wakesRead}
	a.orphans = nil
}

// fence stops the subject from deciding or starting anything more.
func (a *Subject) fence() {
	a.fenced = true
	a.setHeld(false)
	a.discard()
	a.withdrawAll()
}

func (a *Subject) loseIfFenced() {
	if a.fenced && a.inFlight.Len() == 0 {
		a.lose()
	}
}

// lose ends the epoch here, with nothing in flight. Only a later Handle or Wake can begin another, unless the
// subject is now pinned to this host. The shard sends one wake for that, which may come before the news of the loss.
func (a *Subject) lose() {
	a.fence()
	a.invitedIfPinned = 0
	if a.wakesRead != a.wakes && !a.shard.Policy.Provisional {
		a.invitedIfPinned = a.invited
	}
	a.run, a.epoch, a.invited, a.fenced = 0, 0, 0, false
	if a.shard.Policy.Provisional {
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
		a.postOutcome(at)
	}
	a.refuseAll(a.moving())
	a.depart(nil)
}

// Abandon is a subject's last turn on a host that is closing.
func (a *Subject) Abandon(m *Mail, s *Scratch) {
	a.enter(s)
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
}

func (a *Subject) moving() *tesselv1.Refusal {
	return refusal.New(refusal.Moving, "host %s does not hold %s", a.Self().Name, a.ID)
}

func (a *Subject) uptime() time.Duration { return a.shard.Clock.Uptime() }

// before reports whether a time, which may be unset, is still to come.
func (a *Subject) before(t time.Duration) bool { return t != 0 && a.uptime() < t }

// setAlarm makes sure of a turn, with its tasks, no later than at.
func (a *Subject) setAlarm(at time.Duration) {
	if at = max(at, 1); a.alarmAt == 0 || at < a.alarmAt {
		a.alarmAt = at
		a.emit(SetAlarm{a.mailbox, at})
	}
}

func (a *Subject) rang(at time.Duration) {
	if a.alarmAt == at {
		a.stopAlarm()
	}
	a.tasksDue = true
}

// setHeld says whether requests may come straight here.
func (a *Subject) setHeld(held bool) {
	if held {
		a.emit(Hold{a.mailbox, a.run})
	} else if a.held {
		a.emit(Hold{a.mailbox, 0})
	}
	a.held = held
}

func (a *Subject) stopAlarm() {
	if a.alarmAt != 0 {
		a.alarmAt = 0
		a.emit(SetAlarm{a.mailbox, 0})
	}
}
