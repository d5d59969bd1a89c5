package host

import (
	"sync/atomic"
	"time"
)

const (
	// One step in timedOneIn is timed, and each on a tractor or while its kind counts as slow.
	timedOneIn = 16
	// A step that takes slowStep makes its kind slow, until quickSteps in a row have not.
	slowStep   = 100 * time.Microsecond
	quickSteps = 32
)

// slowness says whether a kind's handlers have been slow of late. Decided steps do not wait for those.
// The crew's watch would send them too, but its timer is late while such handlers fill the cores.
type slowness struct{ stepsLeft atomic.Int32 }

// beginDeciding lets go of what should not wait for the subject's handlers.
func (a *incarnation) beginDeciding() {
	k, slow := a.kit, a.kind.slowness.stepsLeft.Load() > 0
	if k.deliver(); slow {
		a.table.mu.Lock()
		a.table.propose()
		a.table.mu.Unlock()
	}
	if k.steps, k.began = k.steps+1, (time.Time{}); slow || k.steps%timedOneIn == 0 || k.host.provisional != nil {
		k.began = time.Now()
	}
}

func (a *incarnation) endDeciding() {
	if a.kit.drafted.request != nil {
		a.wasQuick = a.kit.began.IsZero() || time.Since(a.kit.began) < helpAfter
	}
	left := &a.kind.slowness.stepsLeft
	switch began := a.kit.began; {
	case began.IsZero():
	case time.Since(began) >= slowStep:
		left.Store(quickSteps)
		a.kit.slowFor += time.Since(began)
		if a.slowSteps++; a.slowSteps >= backlogSteps {
			a.shedBacklog()
		}
	default:
		if a.slowSteps = 0; left.Load() > 0 {
			left.Add(-1)
		}
	}
}
