package replica

import (
	"context"
	"math"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const (
	// alarmRecheck bounds a wait that is worked out from the wall clock, which may jump.
	// It is no longer than the shortest wait for a retry, so none is set and due between two looks.
	alarmRecheck = time.Second
	// alarmPause gathers the alarms that fall due close together into one batch.
	alarmPause = time.Millisecond
	// Alarms that are still falling due streamAfter into a backlog are a steady load, which yielding would leave ever further behind.
	// Their rate is counted over inflowSpan.
	streamAfter = time.Second
	inflowSpan  = 100 * time.Millisecond
)

// fireAlarms proposes a batch when a timer, a deadline or a failed handler's next try is due. No other batch fires them.
func (r *Replica) fireAlarms(ctx context.Context, t *tenure) {
	var stream inflow
	for noneDueAt := r.Clock.Uptime(); ctx.Err() == nil; {
		pause := r.untilAlarm(t)
		if pause <= 0 {
			// Timers that were set for long ago, or that sat through an outage, are no more pressing for that.
			waited := -max(pause, noneDueAt-r.Clock.Uptime())
			r.slice(ctx, t, waited, func(most int) bool {
				asked := r.Clock.Uptime()
				r.fire(ctx, t, min(most+r.keepUp(&stream, waited, asked), largestSlice))
				// What fell due meanwhile is no backlog.
				return r.untilAlarm(t) <= asked-r.Clock.Uptime()
			})
			syncx.Sleep(ctx, alarmPause)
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

// inflow is the rate at which alarms are falling due behind a backlog.
type inflow struct {
	rate              float64
	countedAt, usedAt time.Duration
}

// keepUp says how many more alarms a slice must fire, so that a backlog which has waited so long grows no more.
func (r *Replica) keepUp(f *inflow, waited, now time.Duration) int {
	since := min(now-f.usedAt, streamAfter)
	if f.usedAt = now; waited < streamAfter {
		return 0
	}
	if now-f.countedAt >= inflowSpan {
		wall := r.Clock.Now()
		count, _ := r.state.CountDue(wall.Add(-inflowSpan).UnixMilli(), wall.UnixMilli(), int(mostRate*inflowSpan.Seconds())) // A replica that fails stops.
		f.rate, f.countedAt = float64(count)/inflowSpan.Seconds(), now
	}
	return int(math.Ceil(f.rate * since.Seconds()))
}

// untilAlarm is negative if one is overdue.
func (r *Replica) untilAlarm(t *tenure) time.Duration {
	pause := alarmRecheck
	if due, ok := r.state.NextDue(); ok {
		pause = min(pause, time.UnixMilli(due).Sub(r.Clock.Reached()))
	}
	if due, now := r.state.NextTask(), t.clock(r.Clock.Uptime()); due < now+uint64(alarmRecheck.Milliseconds()) {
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
