package relay

import (
	"context"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/version"
)

// announceFinish has the linked tractors look at how they stand once the site's upgrade is finished, and so learn its format.
func (r *Relay) announceFinish(ctx context.Context) {
	for {
		view, changed := r.Roster.Watch()
		if view.Format >= version.Current {
			break
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		}
	}
	for _, l := range r.allLinks(nil) {
		l.send(&pb.Down{Wake: true})
	}
}

// addFormat goes by this server's word, which is the one that woke the tractor. The shard's leader may hear of a finish later.
func (r *Relay) addFormat(answer *pb.Answer) *pb.Answer {
	if format := r.Roster.Format(); answer.GetStanding() != nil && format > version.Previous {
		answer.GetStanding().SiteFormat = format
	}
	return answer
}
