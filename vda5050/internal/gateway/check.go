package gateway

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/vda5050/internal/protocol"
)

// check answers a question about a call in doubt. That a vehicle does not show an order proves nothing, since it may have done it and restarted.
// No check is answered "closed", which promises to refuse a key for good, and so takes a disk.
func (g *gateway) check(ctx context.Context, c call) reply {
	undecided := func(why string) reply { return reply{http.StatusServiceUnavailable, why} }
	v, err := g.vehicle(c.destination)
	if err != nil {
		return undecided(err.Error())
	}
	v.mu.Lock()
	o, fresh := v.orders[c.id], v.isFresh()
	refused := slices.Contains(v.refusals, c.token) && v.mayHaveSent(c.id) == nil
	v.mu.Unlock()
	if refused {
		// The report names the one call, so it ends no later one. If it fails, the next check sends it again.
		const why = "nothing was sent: the gateway refused the call, and its answer was lost"
		_, _ = g.site.Report(ctx, &tesselv1.ReportCommitmentRequest{Token: c.token, By: reporter, Outcome: tesselv1.ReportCommitmentRequest_FAILED, Reason: why})
		return undecided(why)
	}
	if o == nil {
		if _, err := v.find(ctx, c); err != nil {
			return undecided(err.Error())
		}
	}
	if !fresh {
		v.requestState()
	}
	answer := undecided("the vehicle does not answer")
	v.await(ctx, holdFor, func() bool {
		switch o := v.orders[c.id]; {
		case o == nil:
			answer = undecided("the gateway follows no such order")
		case o.phase == protocol.Done:
			answer = reply{http.StatusOK, string(o.answer())}
		case o.hasEnded(): // A check has no word for that, so a report says it.
			answer = undecided(o.reason())
		case time.Since(o.shownAt) >= freshFor:
			return false
		case o.phase == protocol.Working:
			answer = reply{http.StatusOK, `{"outcome":"working"}`}
		default:
			answer = undecided(o.reason())
		}
		return true
	})
	return answer
}
