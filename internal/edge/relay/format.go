package relay

import (
	"context"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/version"
)

// announceFinish has the linked tractors look at how they stand whenever the site's format rises, and so learn it.
func (r *Relay) announceFinish(ctx context.Context) {
	for told := uint32(version.Oldest); ; {
		view, changed := r.Roster.Watch()
		if view.Format > told {
			told = view.Format
			for _, l := range r.allLinks(nil) {
				l.send(&pb.Down{Wake: true})
			}
		}
		if told >= version.Current {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		}
	}
}

// addFormat goes by this server's word, which is the one that woke the tractor. The shard's leader may hear of a finish later.
func (r *Relay) addFormat(answer *pb.Answer) *pb.Answer {
	if standing := answer.GetStanding(); standing != nil {
		standing.SiteFormat = r.Roster.Format()
	}
	return answer
}
