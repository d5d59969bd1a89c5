package relay

import (
	"context"
	"math"
	"time"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const (
	refusedRecheck = 500 * time.Millisecond
	// refusedRenewals is how often a refused tractor's lease is renewed in its own length.
	refusedRenewals = 5
)

// keepRefusedLeases renews the leases of tractors that are too old, for as long as a server of the last release may come to lead their shards.
// That would take one that this server refuses for lost, and reject its steps. A leader of this one spares it by itself.
func (r *Relay) keepRefusedLeases(ctx context.Context) {
	due := map[string]time.Duration{}
	for r.Roster.Format() < version.Current && syncx.Sleep(ctx, refusedRecheck) {
		shards, next := r.Roster.View().Shards(), map[string]time.Duration{}
		for _, tractor := range r.Fleet.List() {
			if !tractor.Holds || tractor.Server != "" || tractor.Version >= version.WithTractors.Oldest {
				continue
			}
			id := tractor.Subject
			if next[id] = due[id]; next[id] <= r.Clock.Uptime() {
				next[id] = r.Clock.Uptime() + r.renewIfTooOld(ctx, subject.Shard(id, shards), id)
			}
		}
		due = next
	}
}

// renewIfTooOld returns how long to leave a subject alone. Only its shard may know its holder's version.
func (r *Relay) renewIfTooOld(ctx context.Context, shard uint32, id string) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, refusedRecheck)
	defer cancel()
	answer, _ := r.Site.Query(ctx, shard, &pb.Query{Query: &pb.Query_Standing{Standing: &pb.GetStanding{Subject: id, InboxAfter: math.MaxUint64}}, Relaxed: true})
	run := answer.GetStanding().GetAuthority().GetHolder()
	if !run.GetHost().IsTractor() {
		return 0
	}
	if version.TooOld(version.Of(run.Host.Version)) {
		if _, err := r.Site.Command(ctx, shard, &pb.Command{Command: &pb.Command_Confirm{Confirm: &pb.Confirm{Run: run.Id, Subject: id}}}); err != nil {
			return 0
		}
	}
	return time.Duration(run.Host.LeaseMs) * time.Millisecond / refusedRenewals
}
