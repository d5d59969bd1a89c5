package edge

import (
	"context"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// AwaitPrior implements host.Provisional.
func (s localShard) AwaitPrior(ctx context.Context, id string) bool {
	var recordedBy uint64
	return s.await(ctx, func() bool {
		if recordedBy == 0 && s.holds() && s.mirror.Commitment(id).GetPriorFulfilled() {
			recordedBy = s.head
		}
		return recordedBy != 0 && s.flushed >= recordedBy
	})
}

// AwaitFlush implements base.Starter.
func (s localShard) AwaitFlush(ctx context.Context, position uint64) bool {
	return s.await(ctx, func() bool { return s.holds() && s.flushed >= position })
}

// MayExpire implements host.Provisional. A server may have started the action after a takeover that an abandonment
// has lost, and this tractor's steps would then be saved all the same. No server can while the tractor has both release and lease.
func (s localShard) MayExpire(c *tesselv1.Commitment) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return c.Promise.OnBoard || s.mayStart() && (c.Release != nil || s.inTouch())
}

// Linked implements host.Provisional.
func (s localShard) Linked() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.online
}

// PutOffHandlers implements host.Provisional.
func (s localShard) PutOffHandlers() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.holds() {
		return nil
	}
	return s.mirror.PutOffHandlers()
}

// SpoolFull implements host.Provisional.
func (s localShard) SpoolFull() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.spoolFull()
}

// wakeForWork loads a subject that may have to act by itself, when the steward cannot.
func (t *Tractor) wakeForWork() {
	if t.ledger.hasWork() {
		t.host.Wake(t.cfg.Subject)
	}
}

func (l *ledger) hasWork() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.holds() && l.mirror.HasWork()
}
