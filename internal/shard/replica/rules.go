package replica

import (
	"context"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/version"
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
