package relay

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/tessel-freight/tessel/internal/core/pb"
)

// announceKeyRules has the linked tractors look at how they stand whenever the site's rules for chosen keys change, and so learn those.
func (r *Relay) announceKeyRules(ctx context.Context) {
	for told := r.Roster.View().KeyRules(); ; {
		view, changed := r.Roster.Watch()
		if rules := view.KeyRules(); !proto.Equal(rules, told) {
			told = rules
			for _, l := range r.allLinks(nil) {
				l.send(&pb.Down{Wake: true})
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		}
	}
}

func (r *Relay) addKeyRules(answer *pb.Answer) *pb.Answer {
	if rules := r.Roster.View().KeyRules(); answer.GetStanding() != nil && rules.SizeVT() > 0 {
		answer.GetStanding().KeyRules = rules
	}
	return answer
}
