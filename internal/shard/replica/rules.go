package replica

import (
	"context"
	"fmt"
	"iter"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/schema"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/shard"
)

const (
	upgradeRecheck = 200 * time.Millisecond
	// namedOldTractors keeps a leader's presence small.
	namedOldTractors = 10
)

// rulesToWrite is the format of a leader's batches. Every process that can link to it knows its oldest version,
// and what was applied was agreed before. It goes further only on the site's word.
func rulesToWrite(own version.Range, applied uint32, site *pb.SiteMap, active uint32) uint32 {
	return min(own.Newest, max(own.Oldest, applied, site.Logs(), active))
}

// reviewRules never lowers a tenure's format, so a command that was screened stays fit for its batch.
func (r *Replica) reviewRules(t *tenure) {
	t.format.Store(max(t.format.Load(), r.formatToWrite()))
}

func (r *Replica) formatToWrite() uint32 {
	return rulesToWrite(version.Peers, r.state.Rules(), r.Map(), r.Roster.Format())
}

// raiseRules is a leader's part in the finish of an upgrade.
func (r *Replica) raiseRules(ctx context.Context, t *tenure) {
	defer r.reportUpgrade(nil)
	for {
		finished := r.Map().Active() >= version.Current
		if r.reviewRules(t); t.format.Load() > r.state.Rules() {
			r.saveQueued(ctx, t) // An idle shard must have a batch too, or its backup would not show the format.
		}
		if finished {
			return
		}
		old, more := r.oldTractors()
		r.reportUpgrade(&pb.ShardUpgrade{Format: r.state.Rules(), OldTractors: old, MoreOldTractors: more})
		if !syncx.Sleep(ctx, upgradeRecheck) {
			return
		}
	}
}

func (r *Replica) reportUpgrade(report *pb.ShardUpgrade) {
	if proto.Equal(report, r.Roster.View().Heard[r.Roster.Name()].GetUpgrades()[r.shard]) {
		return
	}
	r.Roster.Announce(func(p *pb.Presence) {
		if p.Upgrades == nil {
			p.Upgrades = map[uint32]*pb.ShardUpgrade{}
		}
		if p.Upgrades[r.shard] = report; report == nil {
			delete(p.Upgrades, r.shard)
		}
	})
}

// oldTractors names the first that hold subjects and are too old to be served.
func (r *Replica) oldTractors() (names []string, more bool) {
	for host := range r.holdingTractorsBefore(version.WithTractors.Oldest) {
		if len(names) == namedOldTractors {
			return names, true
		}
		names = append(names, host.Name)
	}
	return names, false
}

func (r *Replica) holdingTractorsBefore(least uint32) iter.Seq[*tesselv1.Host] {
	return func(yield func(*tesselv1.Host) bool) {
		for _, run := range r.state.Runs() {
			if run.Host.IsTractor() && version.Of(run.Host.Version) < least {
				held := r.state.Query(&pb.Query{Query: &pb.Query_Held{Held: &pb.ListHeld{Run: run.Id}}}).GetHeld()
				if (held == nil || len(held.Subjects) > 0) && !yield(run.Host) {
					return
				}
			}
		}
	}
}

// TractorBefore names one of the shard's that lacks a version, and holds its subject or is linked. It also gives the version that it runs.
func (r *Replica) TractorBefore(least uint32) (name string, runs uint32) {
	for host := range r.holdingTractorsBefore(least) {
		return host.Name, version.Of(host.Version)
	}
	for _, link := range r.Fleet.Links(r.owns) {
		if link.Version != 0 && link.Version < least {
			return link.Name, link.Version
		}
	}
	return "", 0
}

// needsNewer says why a tractor of some version would misread a subject's pending work, or returns "".
func (r *Replica) needsNewer(id string, tractor uint32) string {
	if tractor < version.Oldest || tractor >= r.state.Rules() {
		return ""
	}
	needs := r.state.Query(&pb.Query{Query: &pb.Query_Needs{Needs: &pb.GetNeeds{Subject: id, OfVersion: tractor}}}).GetNeeds()
	if needs.GetNewer() == "" {
		return ""
	}
	return fmt.Sprintf("it runs version %d of Tessel, and the subject has work that needs version %d (%s)", tractor, schema.Since(protoreflect.FullName(needs.Newer)), needs.Newer)
}

// fitToTractor keeps from an older tractor what it would misread.
func (r *Replica) fitToTractor(q *pb.Query, answer *pb.Answer) *pb.Answer {
	if answer.GetBase() != nil {
		if why := r.needsNewer(q.GetBase().Subject, q.GetBase().Version); why != "" {
			return shard.Refused(refusal.New(refusal.WrongState, "%s", why))
		}
	}
	return answer
}
