package replica

import (
	"context"
	"time"

	"github.com/tessel-freight/tessel/internal/wait"
)

const (
	// alarmRecheck bounds a wait that is worked out from the wall clock, which may jump.
	// It is no longer than the shortest wait for a retry, so none is set and due between two looks.
	alarmRecheck = time.Second
	// alarmPause gathers the alarms that fall due close together into one batch.
	alarmPause = time.Millisecond
)

// fireAlarms proposes a batch when a timer, a deadline or a failed handler's next try is due. No other batch fires them.
func (r *Replica) fireAlarms(ctx context.Context, t *tenure) {
	for noneDueAt := r.Clock.Uptime(); ctx.Err() == nil; {
		pause := r.untilAlarm(t)
		if pause <= 0 {
			// Timers that were set for long ago, or that sat through an outage, are no more pressing for that.
			waited := -max(pause, noneDueAt-r.Clock.Uptime())
			r.slice(ctx, t, waited, func(most int) bool {
				asked := r.Clock.Uptime()
				r.fire(ctx, t, most)
				// What fell due meanwhile is no backlog.
				return r.untilAlarm(t) <= asked-r.Clock.Uptime()
			})
			wait.Sleep(ctx, alarmPause)
			continue
		}
		select {
		case <-ctx.Done():
		case <-t.dueChanged:
		case <-time.After(pause):
		}
		noneDueAt = r.Clock.Uptime()
	}
}

// untilAlarm is negative if one is overdue.
func (r *Replica) untilAlarm(t *tenure) time.Duration {
	pause := alarmRecheck
	if due, ok := r.state.NextDue(); ok {
		pause = min(pause, time.UnixMilli(due).Sub(r.Clock.Now()))
	}
	if due, now := r.state.NextRetry(), t.clock(r.Clock.Uptime()); due < now+uint64(alarmRecheck.Milliseconds()) {
		pause = min(pause, time.Duration(int64(due)-int64(now))*time.Millisecond)
	}
	return pause
}

// fire has the next batch fire some alarms, and waits until it is applied.
func (r *Replica) fire(ctx context.Context, t *tenure, most int) {
	t.mostAlarms.Store(uint32(most))
	t.tick.Store(true)
	r.group.Notify()
	select {
	case <-t.fired:
	case <-ctx.Done():
	case <-time.After(alarmRecheck):
	}
}
