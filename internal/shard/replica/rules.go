package replica

import (
	"context"
	"fmt"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/shard"
)

// rulesToWrite is the format of a leader's batches. Every process that can link to it knows its oldest version,
// and what was applied was agreed before. It goes further only on the site's word.
func rulesToWrite(own version.Range, applied uint32, site *pb.SiteMap, active uint32) uint32 {
	return min(own.Newest, max(own.Oldest, applied, site.Logs(), active))
}

// reviewRules never lowers a tenure's format, so a command that was screened stays fit for its batch.
func (r *Replica) reviewRules(t *tenure) {
	t.format.Store(rulesToWrite(version.Peers, max(t.format.Load(), r.state.Rules()), r.Map(), r.Roster.Format()))
}

// raiseRules follows the finish of an upgrade. Each new map changes the roster's view.
func (r *Replica) raiseRules(ctx context.Context, t *tenure) {
	for t.format.Load() < version.Current && ctx.Err() == nil {
		_, changed := r.Roster.Watch()
		r.reviewRules(t)
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// needsNewer says why a tractor of some version would misread a subject's pending work, or returns "".
func (r *Replica) needsNewer(id string, tractor uint32) string {
	if tractor != version.Previous || r.state.Rules() < version.Current {
		return ""
	}
	needs := r.state.Query(&pb.Query{Query: &pb.Query_Needs{Needs: &pb.GetNeeds{Subject: id, OfPreviousVersion: true}}}).GetNeeds()
	if needs.GetNewer() == "" {
		return ""
	}
	return fmt.Sprintf("it runs version %d of Tessel, and the subject has work that needs version %d (%s)", tractor, version.Current, needs.Newer)
}

// fitToTractor tells a tractor its site's format, and keeps from one of the last release what it would misread.
func (r *Replica) fitToTractor(q *pb.Query, answer *pb.Answer) *pb.Answer {
	if s := answer.GetStanding(); s != nil {
		if format := r.Roster.Format(); format > version.Previous {
			s.SiteFormat = format
		}
		if s.Authority.GetHolder().GetHost().GetVersion() == version.Previous {
			shard.WithholdNewer(s.Inbox)
		}
	}
	if answer.GetBase() != nil {
		if why := r.needsNewer(q.GetBase().Subject, q.GetBase().Version); why != "" {
			return shard.Refused(refusal.New(refusal.WrongState, "%s", why))
		}
	}
	return answer
}
