package host

import "time"

const (
	// One step in timedOneIn is timed, and each on a tractor or while its kind counts as slow.
	timedOneIn = 16
	// A step that takes slowStep makes its kind slow. Decided steps do not wait for such a kind's handlers.
	slowStep = 100 * time.Microsecond
)

// beginDeciding lets go of what should not wait for the subject's handlers.
func (a *incarnation) beginDeciding() {
	k, slow := a.kit, a.kind.Slowness.Slow()
	if k.deliver(); slow {
		a.table.mu.Lock()
		a.table.propose()
		a.table.mu.Unlock()
	}
	if k.steps, k.began = k.steps+1, (time.Time{}); slow || k.steps%timedOneIn == 0 || k.host.Policy.Provisional {
		k.began = time.Now()
	}
}

func (a *incarnation) endDeciding() {
	if a.kit.drafted.request != nil {
		a.wasQuick = a.kit.began.IsZero() || time.Since(a.kit.began) < helpAfter
	}
	switch began := a.kit.began; {
	case began.IsZero():
	case time.Since(began) >= slowStep:
		a.kind.Slowness.Note(true)
		a.kit.slowFor += time.Since(began)
		if a.slowSteps++; a.slowSteps >= backlogSteps {
			a.shedBacklog()
		}
	default:
		a.slowSteps = 0
		a.kind.Slowness.Note(false)
	}
}
