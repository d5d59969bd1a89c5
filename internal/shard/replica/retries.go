package replica

import "github.com/tessel-freight/tessel/internal/core/pb"

// withRetryTimes counts the waits of parked items from now, since an idle shard's clock is not logged.
func (r *Replica) withRetryTimes(t *tenure, answer *pb.Answer) *pb.Answer {
	parked := answer.GetDescription().GetParked()
	if page := answer.GetParked(); page != nil {
		parked = page.Parked
	}
	for _, p := range parked {
		logged := r.state.Clock()
		p.RetryInMs -= min(p.RetryInMs, max(t.clock(r.Clock.Uptime()), logged)-logged)
	}
	return answer
}
