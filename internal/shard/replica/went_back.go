package replica

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/shard"
)

// If all of a shard's disks have gone back together, only something outside the site can tell.

const (
	startCheckRetry = 50 * time.Millisecond
	// siteAskEvery is how soon another site is asked after the first message to or from it, and again if it gives no answer.
	siteAskEvery = 500 * time.Millisecond
	siteAskTime  = 5 * time.Second
)

// Outside is what a leader needs to compare its shard with what the site's backup and other sites have seen of it.
type Outside struct {
	// CheckStart is asked before the first tenure of replicas that have all restarted, and waits as long as it must. It may be nil.
	// It reports whether the leader may go on.
	CheckStart func(context.Context, *Replica) bool
	// AskSite puts a query to each shard of another site, and gives the answers of those that it can reach, and whether that was all.
	AskSite func(ctx context.Context, site string, q *pb.Query) (answers []*pb.Answer, all bool)
	// WentBack halts the site for steps of some time, and returns true, unless an operator has given those up. GivenUp is the time of that.
	WentBack func(evidence string, at time.Time) bool
	GivenUp  func() time.Time
}

type startCheck struct{ underWay, passed atomic.Bool }

// Resumed reports whether a leader of the shard has saved something since this replica started.
func (r *Replica) Resumed() bool { return r.watch.isCurrent() }

// startIsChecked reports whether a tenure may begin, and otherwise has that found out. Until then nothing is saved or answered.
func (r *Replica) startIsChecked() bool {
	c := &r.startCheck
	if c.passed.Load() {
		return true
	}
	if r.CheckStart == nil || r.Resumed() {
		c.passed.Store(true)
		return true
	}
	if !c.underWay.Swap(true) {
		r.tasks.Go(func(ctx context.Context) {
			if c.passed.Store(r.CheckStart(ctx, r)); !c.passed.Load() {
				syncx.Sleep(ctx, startCheckRetry)
			}
			c.underWay.Store(false)
			r.group.Notify()
		})
	}
	return false
}

// Shard is the number of the replica's shard.
func (r *Replica) Shard() uint32 { return r.shard }

// Timeline is from what the replica has applied.
func (r *Replica) Timeline() *pb.Timeline { return r.state.Query(pb.TimelineQuery()).GetTimeline() }

// askOtherSites asks each site with which the shard has exchanged messages, once in a tenure, what it has seen of this one.
// Nothing waits for that, since one site must be able to do without another.
func (r *Replica) askOtherSites(ctx context.Context, t *tenure) {
	for t.format.Load() < version.NotesOrigins {
		if !syncx.Sleep(ctx, siteAskEvery) {
			return
		}
	}
	if r.GivenUp == nil {
		return
	}
	// Servers that join later have no note of the operator's choice.
	if until := r.GivenUp(); !until.IsZero() && until.UnixMilli() > r.Timeline().GetGivenUpUnixMs() {
		r.submit(pb.Encode(&pb.Command{Command: &pb.Command_GivenUpUnixMs{GivenUpUnixMs: until.UnixMilli()}}), func(*pb.Result) {})
	}
	var asking sync.WaitGroup
	defer asking.Wait()
	for _, site := range r.otherSites {
		asking.Go(func() {
			for !r.isInTouchWith(site) || !r.compareWithSite(ctx, site) {
				if !syncx.Sleep(ctx, siteAskEvery) {
					return
				}
			}
		})
	}
}

func seenQuery(site string) *pb.Query {
	return &pb.Query{Query: &pb.Query_Seen{Seen: site}, Relaxed: true}
}

func (r *Replica) isInTouchWith(site string) bool {
	return len(r.state.Query(seenQuery(site)).GetSeen().GetMoments()) > 0
}

// compareWithSite judges for all shards, since old disks may not know which have been in touch. It reports whether it heard all.
func (r *Replica) compareWithSite(ctx context.Context, site string) bool {
	ctx, cancel := context.WithTimeout(ctx, siteAskTime)
	defer cancel()
	answers, all := r.AskSite(ctx, site, seenQuery(r.Site))
	lines := map[uint32]*pb.Timeline{}
	for _, answer := range answers {
		for _, seen := range answer.GetSeen().GetMoments() {
			if seen.SiteId != r.Map().GetSiteId() || int(seen.Shard) >= r.Roster.View().Shards() {
				continue
			}
			if lines[seen.Shard] == nil {
				own, _ := r.AskShard(ctx, seen.Shard, pb.TimelineQuery())
				if lines[seen.Shard] = own.GetTimeline(); own.GetTimeline() == nil {
					return false
				}
			}
			if at := time.UnixMilli(seen.WallUnixMs).UTC(); shard.HasLost(lines[seen.Shard], seen) {
				r.WentBack(fmt.Sprintf("the site %s knows of steps of shard %d, from %s, that its disks lack, so they have gone back", site, seen.Shard, at.Format(time.RFC3339Nano)), at)
			}
		}
	}
	return all
}
