package gateway

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/limits"
	"github.com/tessel-freight/tessel/internal/refusal"
)

// refuseOutlived takes out of a batch the requests that may have lain in a socket for too long, while this server was frozen or cut off.
func (s *service) refuseOutlived(from *caller, batch *tesselv1.SendBatch) {
	if batch.HeardMs == 0 {
		return
	}
	now := limits.Reading(s.clock.Uptime())
	if !limits.OlderThan(limits.ShortestHop, batch.HeardMs, now) {
		return
	}
	requests, tags := batch.Requests[:0], batch.Tags[:0]
	for i, req := range batch.Requests {
		if age := limits.RequestAge(req.GetQueueSeconds()); limits.OlderThan(age, batch.HeardMs, now) {
			from.answer(batch.Tags[i], refusal.Receipt(refusal.New(refusal.Overloaded, "the request may have been on its way for over %v", age)))
		} else {
			requests, tags = append(requests, req), append(tags, batch.Tags[i])
		}
	}
	batch.Requests, batch.Tags = requests, tags
}
