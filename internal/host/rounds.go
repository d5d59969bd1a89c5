package host

import (
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
)

// One action may serve many cranes, of which some are down, and only a call can tell which a commitment is for.
// So for as long as failing does no harm, a host goes round all that its breaker holds back, at a steady pace.
const (
	roundGap = 20 * time.Millisecond
	// slowRoundGap follows a call that takes longer than the failures did, since the target may have begun to hang.
	slowRoundGap = time.Second
	// Rounds leave a subject's other actions some of its slots. Once they have had their share they
	// wait for several to be free, so that all of its commitments get into line and not only the first.
	roundsPauseAt, roundsResumeAt = subjectActions - 32, subjectActions - 64
)

// rounds allows calls besides those that a breaker does. Its slots' lock guards it.
type rounds struct {
	// atOnce is how many calls it takes to keep the pace, or 0 unless the latest failure was harmless.
	atOnce, underWay int
	failedAt         time.Duration
	// begun counts the calls. early and recent hold for roundGap and slowRoundGap after the last.
	begun         int
	early, recent bool
	// retriedIsNext makes the two lines take turns.
	retriedIsNext bool
}

// harmless reports whether a call that failed leaves nothing for a check or an operator to settle, and its target asked for no wait.
func (at *attempt) harmless(result kind.Result) bool {
	repeat := at.action.repeat
	repeats := repeat == at.commitment.Promise.Repeat && (repeat == tesselv1.Repeat_HARMLESS || repeat == tesselv1.Repeat_DEDUPLICATED)
	return result.RetryAfter <= 0 && (result.Ending == kind.NotSent || repeats)
}

func (r *rounds) failed(harmless bool, took, now time.Duration) {
	if r.atOnce, r.failedAt = 0, now; harmless {
		r.atOnce = 1 + int(took/roundGap)
	}
}

func (s *slots) goesRound() bool { return s.breaker.backlog && s.rounds.atOnce > 0 }

func (s *slots) roundHasRoom(used int) bool {
	r := &s.rounds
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

// sitsOutRounds also arranges to look again.
func (a *incarnation) sitsOutRounds() bool {
	a.roundsPaused = a.slotsHeld >= roundsPauseAt || a.roundsPaused && a.slotsHeld > roundsResumeAt
	a.throttled = a.throttled || a.roundsPaused
	return a.roundsPaused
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
