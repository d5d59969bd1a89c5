package replica

import (
	"cmp"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/internal/pb"
)

// logClockEvery bounds the time that a restart can take from an idle shard's clock while work is pending.
const logClockEvery = 5 * time.Second

// clock reads the shard's clock, in milliseconds.
func (t *tenure) clock(uptime time.Duration) uint64 {
	return t.clockAtStart + uint64((uptime - t.uptimeAtStart).Milliseconds())
}

// stopwatch times how long ago a replica applied a reading of the shard's clock.
// The reading was taken earlier, so a new leader may add that much to it.
type stopwatch struct {
	mu    sync.Mutex
	since time.Time
}

func (w *stopwatch) restart() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.since = time.Now()
}

// read returns milliseconds.
func (w *stopwatch) read() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return uint64(time.Since(w.since).Milliseconds())
}

// withExpiries says, of each queued request that is on its way to a host, how much of its time is left.
// An outage that no replica timed does not count, since only wall clocks could tell of it, and they may be wrong.
func (r *Replica) withExpiries(t *tenure, answer *pb.Answer) *pb.Answer {
	page := cmp.Or(answer.GetInbox(), answer.GetImage().GetInbox(), answer.GetStanding().GetInbox())
	if len(page.GetItems()) == 0 {
		return answer
	}
	now, clock := r.Clock.Now().Truncate(time.Millisecond), t.clock(r.Clock.Uptime())
	page.ReadAtUnixMs = now.UnixMilli()
	for _, item := range page.Items {
		request := item.GetRequest()
		if request.GetSeconds() == 0 {
			continue
		}
		waited := time.Duration(max(clock, request.QueuedMs)-request.QueuedMs) * time.Millisecond
		request.Expires = timestamppb.New(now.Add(time.Duration(request.Seconds)*time.Second - waited))
	}
	return answer
}
