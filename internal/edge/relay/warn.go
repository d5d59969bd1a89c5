package relay

import (
	"context"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// warn tells the tractors that keep a spare link here of each server that the site begins to suspect.
// By themselves they wait half a second for an answer, since a radio link is often that late.
func (r *Relay) warn(ctx context.Context) {
	var told []string
	for {
		view, changed := r.Roster.Watch()
		var suspects, fresh []string
		for name, member := range view.Heard {
			if member.Class != tesselv1.HostClass_SERVER || name == r.Roster.Name() || !view.Suspect(name) {
				continue
			}
			if suspects = append(suspects, name); !slices.Contains(told, name) {
				fresh = append(fresh, name)
			}
		}
		if told = suspects; len(fresh) > 0 {
			for _, l := range r.allLinks(nil) {
				l.send(&pb.Down{Suspects: fresh})
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		}
	}
}
