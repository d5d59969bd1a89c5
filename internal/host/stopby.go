package host

import (
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// StopWithin says how long the EndActions that follows will have for a subject.
func (h *Host) StopWithin(subject string, span time.Duration) {
	h.table(subject).stopBy.Store(int64(h.clock.Uptime() + span))
}

// ExemptsOverdue implements decide.Host. An outcome handler that a stop skips runs later, but a settlement
// ends an overdue handler's tries. So that is skipped only if it has hung, or would put outcomes in doubt.
func (a *incarnation) ExemptsOverdue(veto *tesselv1.Refusal) bool {
	_, failed := a.refusals[a.drafted.cause]
	return veto == errStoppedFirst && !failed && a.uptime()+lastOutcomesTime < time.Duration(a.table.stopBy.Load())
}
