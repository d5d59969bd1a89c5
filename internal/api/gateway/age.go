package gateway

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// ageCheck returns what refuses the requests of a batch that may have lain in a socket for too long, while this server was frozen or cut off.
func (s *service) ageCheck(heardMS uint64) func(*tesselv1.SendRequest) *tesselv1.Refusal {
	if heardMS == 0 {
		heardMS = s.freezes.earliestArrival()
	}
	now := limits.Reading(s.clock.Uptime())
	if !limits.OlderThan(limits.ShortestHop, heardMS, now) {
		return func(*tesselv1.SendRequest) *tesselv1.Refusal { return nil }
	}
	return func(req *tesselv1.SendRequest) *tesselv1.Refusal {
		if age := limits.RequestAge(req.QueueSeconds, len(req.Data)); limits.OlderThan(age, heardMS, now) {
			return refusal.New(refusal.Overloaded, "the request may have been on its way for over %v", age)
		}
		return nil
	}
}
