package actor

import (
	"time"

	"github.com/tessel-freight/tessel/internal/host/permit"
)

const (
	// One step in timedOneIn is timed, and each on a tractor or while its kind counts as slow.
	timedOneIn = 16
	// SlowStep is how long a step takes to make its kind slow. Decided steps do not wait for such a kind's handlers.
	SlowStep = 100 * time.Microsecond
)

// beginDeciding lets go of what should not wait for the subject's handlers.
func (a *Subject) beginDeciding() {
	s, slow := a.scratch, a.Kind.Slowness.Slow()
	s.Worker.Flush(slow)
	if s.begun, s.began = s.begun+1, 0; slow || s.begun%timedOneIn == 0 || a.shard.Policy.Provisional {
		s.began = s.Worker.Stopwatch()
	}
}

func (a *Subject) endDeciding() {
	s, took := a.scratch, time.Duration(0)
	if s.began != 0 {
		took = s.Worker.Stopwatch() - s.began
		a.Kind.Slowness.Note(took >= SlowStep)
	}
	if s.drafted.request != nil {
		a.wasQuick = took < permit.QuickHandler
	}
	if took >= SlowStep {
		s.slowFor += took
		if a.slowSteps++; a.slowSteps >= backlogSteps {
			a.shedBacklog()
		}
	} else if s.began != 0 {
		a.slowSteps = 0
	}
}
