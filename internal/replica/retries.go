package replica

import (
	"context"
	"time"

	"github.com/tessel-freight/tessel/internal/pb"
	"github.com/tessel-freight/tessel/internal/wait"
)

// retryRecheck is no longer than the shortest wait for a retry, so none is set and due between two looks.
const retryRecheck = time.Second

// fireRetries proposes a batch when a failed handler is due to run again. Any batch fires them.
func (r *Replica) fireRetries(ctx context.Context, t *tenure) {
	for {
		pause := retryRecheck
		switch due, now := r.state.NextRetry(), t.clock(r.Clock.Uptime()); {
		case due <= now:
			t.tick.Store(true)
			r.group.Notify()
			pause = timerPause
		case due-now < uint64(retryRecheck.Milliseconds()):
			pause = time.Duration(due-now) * time.Millisecond
		}
		if !wait.Sleep(ctx, pause) {
			return
		}
	}
}

// withRetryTimes counts the waits of parked items from now, since an idle shard's clock is not logged.
func (r *Replica) withRetryTimes(t *tenure, answer *pb.Answer) *pb.Answer {
	parked := answer.GetDescription().GetParked()
	if page := answer.GetParked(); page != nil {
		parked = page.Parked
	}
	for _, p := range parked {
		logged := r.state.Clock()
		p.RetryInMs -= min(p.RetryInMs, max(t.clock(r.Clock.Uptime()), logged)-logged)
	}
	return answer
}
