package actor

import (
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/host/executor"
)

// commitments is a subject's work on what it owes, besides its calls.
type commitments struct {
	grants  grantList
	orphans []*tesselv1.Commitment
	// retries is keyed by commitment: when to release it again or, in doubt, to check it.
	retries  map[string]retry
	checking map[string]bool
	findings []*finding
	// Until firstCheckAt the subject stays in memory, since the wait for a first check begins anew with each load. lookAgainIn uses that too.
	firstCheckAt time.Duration

	// These are keyed by commitment.
	failed          map[string]failedCalls
	unsavedSetbacks map[string]setback
	// misdated has the uptime at which each acceptance that is dated in the future runs out.
	misdated map[acceptanceID]time.Duration
	// catchUps is keyed by commitment.
	catchUps map[string]catchUp
	// stops is keyed likewise.
	stops         map[string]*stopTries
	stopsUnderWay int32
	// tasksDue means that some commitment may be ready to release, cancel, stop or check.
	tasksDue bool
}

type retry struct {
	failures int
	at       time.Duration
	// inDoubt means that at is the time of a check or a repeat.
	inDoubt bool
	// unasked means that this host recorded the doubt, and has made no check since. askedKey is the key of its last one.
	unasked  bool
	askedKey string
	// refused means that a repeat was refused, so more repeats alone are unlikely to end the doubt.
	refused bool
	// fruitless counts the checks that have decided nothing.
	fruitless int
	// rested means that the log has said that its performer rests.
	rested bool
	// withheld is the last reason that was given for sending no repeat.
	withheld string
}

// taskCause is the cause of the steps that stepTasks takes.
type taskCause struct{}

func (a *Subject) stepTasks() bool {
	due := a.tasksDue && !a.tasksPutOff() && a.mayDoTasks()
	if due {
		a.doTasks()
	}
	return due
}

func (a *Subject) doTasks() {
	a.tasksDue = false
	a.dropMootProbes()
	a.startStops()
	if !a.view.Owes() {
		return
	}
	if a.before(a.quietUntil-quietPoll) && !a.before(a.loadedAt+quietPoll) {
		// A long quiet time may have been lifted, which only a new image can tell.
		a.discard()
		return
	}
	a.startChecks()
	f := a.draftStep(taskCause{})
	a.handBackOrphans()
	a.draftSetbacks()
	a.draftStops()
	if !a.disownEarlierReleases() && !a.giveUpForlorn() { // A doubt withdraws any release of the same step.
		a.draft.Tidy()
	}
	if !a.draft.Empty() {
		a.propose(f)
		// One step settles only so many.
		step := a.draft.Step()
		a.tasksDue = a.tasksDue || len(step.Released) < len(step.Entry.Commitments)
	}
}

// quiet reports whether an earlier run may still start an action, and if so arranges to look again.
func (a *Subject) quiet() bool {
	if !a.before(a.quietUntil) {
		return false
	}
	a.setAlarm(min(a.quietUntil, a.uptime()+quietPoll))
	return true
}

// delay puts off a commitment's next release or check.
func (a *Subject) delay(id string) {
	r := a.retries[id]
	r.failures++
	r.at = a.uptime() + executor.Backoff.After(r.failures)
	a.setRetry(id, r)
	a.delayed(id)
}

func (a *Subject) setRetry(id string, r retry) {
	if a.retries == nil {
		a.retries = map[string]retry{}
	}
	a.retries[id] = r
}

// delayed reports whether a commitment is put off, and if so arranges to look again.
func (a *Subject) delayed(id string) bool {
	at := a.retries[id].at
	if !a.before(at) {
		return false
	}
	a.setAlarm(at)
	return true
}

// Self implements decide.Host.
func (a *Subject) Self() *tesselv1.Host { return a.shard.Self }

// Format implements decide.Host.
func (a *Subject) Format() uint32 { return a.shard.Format() }

// OnTractor implements decide.Host.
func (a *Subject) OnTractor() bool { return a.onBoard() }

// NewNumber implements decide.Host.
func (a *Subject) NewNumber() uint64 { return a.shard.Settling.last.Add(1) }

// SiteTime implements decide.Host.
func (a *Subject) SiteTime(own time.Time) time.Time { return a.shard.Policy.AtSite(own) }

// startDraft asks whether a tractor knows the time before it reads the clock, since a link may come between the two.
func (a *Subject) startDraft() {
	var undated *tesselv1.Uptime
	if a.shard.Policy.Provisional {
		undated, a.scratch.Now = a.shard.Policy.Undated(), time.Time{}
	}
	if a.draft.Start(a.view, a, a.stepTime()); undated != nil {
		a.draft.Undate(undated)
	}
}

// OutboxFull implements decide.Host.
func (a *Subject) OutboxFull() bool { return a.outboxFullFor(a.answering) }

func (a *Subject) outboxFullFor(answer bool) bool {
	if answer {
		return a.before(a.answersFullUntil)
	}
	return a.before(a.outboxFullUntil)
}
