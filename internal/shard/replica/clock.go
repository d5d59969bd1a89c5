package replica

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

// logClockEvery bounds the time that a restart can take from an idle shard's clock while work is pending.
const logClockEvery = 5 * time.Second

const aloneRecheck = 20 * time.Millisecond

// clock reads the shard's clock, in milliseconds.
func (t *tenure) clock(uptime time.Duration) uint64 {
	return t.clockAtStart + uint64((uptime - t.uptimeAtStart).Milliseconds())
}

// awaitSiteTime keeps a leader from stamping a batch by a clock that no other server has checked, unless it is the only voter.
func (r *Replica) awaitSiteTime(ctx context.Context) {
	alone := func() bool {
		status := r.group.Status()
		return status.Leader == r.Self && len(status.Voters) == 1
	}
	for checked := false; !checked && !alone(); {
		select {
		case <-ctx.Done():
			return
		case <-r.ClockChecked:
			checked = true
		case <-time.After(aloneRecheck):
		}
	}
	r.knowsTime.Store(true)
	r.group.Notify()
}

// takeOutage returns the tenure's outage to its first batch only.
func (t *tenure) takeOutage() uint64 {
	if t.logged {
		return 0
	}
	t.logged = true
	return t.outage
}

// withExpiries says, of each queued request that is on its way to a host, how much of its time is left.
// Wall clocks count only for one that sat through an outage, which nothing else can have timed.
func (r *Replica) withExpiries(t *tenure, answer *pb.Answer) *pb.Answer {
	page := cmp.Or(answer.GetInbox(), answer.GetImage().GetInbox(), answer.GetStanding().GetInbox())
	if page == nil {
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
		expires := now.Add(time.Duration(request.Seconds)*time.Second - waited)
		if request.QueuedMs > max(page.OutageMs, t.outage) || expires.Before(request.Expires.AsTime()) {
			request.Expires = timestamppb.New(expires)
		}
	}
	return answer
}

// withBounds tells a tractor the site's time.
func (r *Replica) withBounds(answer *pb.Answer) *pb.Answer {
	if standing := answer.GetStanding(); standing != nil {
		standing.ReachedUnixMs, standing.UnreachedUnixMs = env.BoundsOf(r.Clock).UnixMilli()
	}
	return answer
}
