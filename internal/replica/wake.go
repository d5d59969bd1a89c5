package replica

import (
	"context"
	"time"

	"github.com/tessel-freight/tessel/internal/wait"
)

const (
	// timerRecheck bounds a wait that is worked out from the wall clock, which may jump.
	timerRecheck = time.Second
	// timerPause lets the batch that fires timers be applied before the next is asked for.
	timerPause = 5 * time.Millisecond

	sweepPage  = 500
	sweepPause = time.Second
)

// fireTimers proposes a batch when a timer or deadline is due. Any batch fires them.
func (r *Replica) fireTimers(ctx context.Context, t *tenure) {
	for {
		pause := timerRecheck
		if due, ok := r.state.NextDue(); ok {
			pause = min(pause, time.UnixMilli(due).Sub(r.Clock.Now()))
		}
		if pause <= 0 {
			t.tick.Store(true)
			r.group.Notify()
			pause = timerPause
		}
		select {
		case <-ctx.Done():
			return
		case <-t.dueChanged:
		case <-time.After(pause):
		}
	}
}

// wakePending wakes every subject that has work pending, at once when the
// tenure begins and slowly ever after, which makes up for any wake that is lost.
func (r *Replica) wakePending(ctx context.Context, t *tenure) {
	after, firstPass := "", true
	for ctx.Err() == nil {
		subjects, err := r.state.Pending(after, sweepPage)
		if err != nil {
			r.Log.Error("listing the subjects with work pending", "shard", r.shard, "error", err)
		}
		for _, subject := range subjects {
			r.Wake(subject)
		}
		if len(subjects) > 0 && r.watch.idle() >= logClockEvery {
			t.tick.Store(true)
			r.group.Notify()
		}
		if len(subjects) < sweepPage {
			after, firstPass = "", false
		} else {
			after = subjects[len(subjects)-1]
		}
		if !firstPass {
			wait.Sleep(ctx, sweepPause)
		}
	}
}
