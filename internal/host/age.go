package host

import (
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// outlived reports whether a request has waited for so long, as for a load during a cut, that its caller must be gone.
func (a *incarnation) outlived(r *request) bool {
	waited := max(a.table.host.timeFor(hasTimeToLive(r.send)), a.loadedAt) - r.since
	return waited > r.patience() && a.refusals[r].count == 0 // One that was tried is refused in the journal.
}

// timeFor is the uptime, to within a sweep. Only a request with a time to live is worth a system call.
func (h *Host) timeFor(timeToLive bool) time.Duration {
	if timeToLive {
		return h.clock.Uptime()
	}
	return time.Duration(h.sweptAt.Load())
}

func hasTimeToLive(send *tesselv1.SendRequest) bool { return send.QueueSeconds > 0 }

// longestWait outlasts a handler that hangs ahead of a request.
const longestWait = time.Minute

// patience is how long a request may wait to be decided.
func (r *request) patience() time.Duration {
	if seconds := r.send.QueueSeconds; seconds > 0 {
		return min(time.Duration(seconds)*time.Second, longestWait)
	}
	return longestWait
}

// shardClock tells a shard's clock from this host's, as of a load. It is zero on a tractor, whose steps may wait.
type shardClock struct {
	aheadMS int64
	term    uint64
}

func (a *incarnation) readShardClock(reading *pb.Validity) shardClock {
	return shardClock{int64(reading.GetFromMs()) - a.uptime().Milliseconds(), reading.GetTerm()}
}

// validity bounds a step of an epoch that is not yet known to have begun. A later step needs none, since a fence stops it.
func (a *incarnation) validity(f *flight) *pb.Validity {
	if f.epoch == a.epoch || a.shardClock.term == 0 {
		return nil
	}
	span := limits.CommandAge + limits.Crossing(int(f.bytes))
	if f.request != nil {
		span = min(span, f.request.patience())
	}
	from := uint64(a.uptime().Milliseconds() + a.shardClock.aheadMS)
	return &pb.Validity{Term: a.shardClock.term, FromMs: from, UntilMs: from + uint64(span.Milliseconds())}
}
