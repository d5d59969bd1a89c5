package host

import (
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// One action may serve many cranes, of which some are down, and only a call can tell which a commitment is for.
// So for as long as failing does no harm, a host goes round all that its breaker holds back, at a steady pace.
const (
	roundGap = 28 * time.Millisecond
	// slowRoundGap follows a call that takes longer than the failures did, since the target may have begun to hang.
	slowRoundGap = time.Second
	// Any call that is under way may end in doubt. So an action that is not repeated has only waryRoundCalls.
	waryRoundCalls = 4
	// Rounds leave a subject's other actions some of its slots. Once they have had their share they
	// wait for several to be free, so that all of its commitments get into line and not only the first.
	roundsPauseAt, roundsResumeAt = subjectActions - 32, subjectActions - 64
)

// doubtBackoff is how long rounds stop when a call has ended in doubt, however harmlessly others fail.
var doubtBackoff = syncx.Backoff{First: 30 * time.Second, Last: 10 * time.Minute}

// rounds allows calls besides those that a breaker does. Its slots' lock guards it.
type rounds struct {
	// atOnce is how many calls it takes to keep the pace, or 0 unless the latest failure was harmless.
	atOnce, underWay int
	failedAt         time.Duration
	// wary says that the action is not repeated. stops counts the times in a row that a doubt has stopped rounds.
	wary         bool
	stops        int
	stoppedUntil time.Duration
	// begun counts the calls. early and recent hold for roundGap and slowRoundGap after the last.
	begun         int
	early, recent bool
	// retriedIsNext makes the two lines take turns.
	retriedIsNext bool
}

// repeats reports whether a doubt that the call leaves needs neither a check nor an operator.
func (at *attempt) repeats() bool {
	repeat := at.action.repeat
	return repeat == at.commitment.Promise.Repeat && (repeat == tesselv1.Repeat_HARMLESS || repeat == tesselv1.Repeat_DEDUPLICATED)
}

// failed reports whether a failure was harmless.
func (r *rounds) failed(at *attempt, result kind.Result, now time.Duration) (harmless bool) {
	doubt := result.Ending != kind.NotSent && !at.repeats()
	// The calls that were under way as the outage began say nothing of how it goes on.
	if doubt && (at.ticket.round || at.ticket.probe) && now >= r.stoppedUntil {
		if now-r.stoppedUntil > doubtBackoff.Last {
			r.stops = 0
		}
		r.stops++
		r.stoppedUntil = now + doubtBackoff.After(r.stops)
	}
	harmless = !doubt && result.RetryAfter <= 0
	if r.atOnce, r.failedAt, r.wary = 0, now, !at.repeats(); harmless && now >= r.stoppedUntil {
		r.atOnce = 1 + int(at.took/roundGap)
	}
	return harmless
}

func (s *slots) goesRound() bool { return s.breaker.backlog && s.rounds.atOnce > 0 }

func (s *slots) roundHasRoom(used int) bool {
	r := &s.rounds
	if r.wary && r.underWay >= waryRoundCalls {
		return false
	}
	return s.goesRound() && used < int(s.breaker.most) && !r.early && (r.underWay < r.atOnce || !r.recent)
}

func (s *slots) issueInRound(retried bool) ticket {
	r := &s.rounds
	r.begun, r.underWay, r.early, r.recent, r.retriedIsNext = r.begun+1, r.underWay+1, true, true, !retried
	begun := r.begun
	clearAfter := func(gap time.Duration, flag *bool) {
		time.AfterFunc(gap, func() {
			s.mu.Lock()
			*flag = *flag && r.begun != begun
			s.mu.Unlock()
			s.give(0)
		})
	}
	clearAfter(roundGap, &r.early)
	clearAfter(slowRoundGap, &r.recent)
	return ticket{era: s.breaker.era, round: true, retried: retried}
}

func (s *slots) endInRound() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rounds.underWay--
}

// sitsOutRounds also arranges to look again. However many other calls a subject has, it may have one of each round. The caller holds the lock.
func (a *incarnation) sitsOutRounds(s *slots) bool {
	held := a.slotsHeld
	if a.table.host.provisional != nil {
		held = s.used // As in hasRoomForCall.
	}
	a.roundsPaused = held >= roundsPauseAt || a.roundsPaused && held > roundsResumeAt
	if !a.roundsPaused || !slices.ContainsFunc(a.attempts, func(at *attempt) bool { return at.ticket.round && at.action.starts == s }) {
		return false
	}
	// It is in no line, and the breaker may close before any of its calls ends.
	a.throttled = true
	a.setAlarm(a.uptime() + slowRoundGap)
	return true
}

// longestWaits has, for each of a subject's lines, the earliest time at which a commitment that found no slot fell due.
// Chores go through commitments in order, so without it those in front could take all of a subject's turns.
type longestWaits struct{ last, next map[*line]time.Duration }

func (w *longestWaits) beginChores() { w.last, w.next = w.next, nil }

func (w *longestWaits) goesBefore(l *line, due time.Duration) bool {
	earliest, found := w.last[l]
	return found && earliest < due
}

func (w *longestWaits) note(l *line, due time.Duration) {
	if earliest, found := w.next[l]; found && earliest <= due {
		return
	}
	if w.next == nil {
		w.next = map[*line]time.Duration{}
	}
	w.next[l] = due
}
