package gateway

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/tessel-freight/tessel/internal/platform/threads"
)

const (
	// leastPolls a second let maxCalls followers hear within their clients' patience. A server has as many for every two cores.
	leastPolls = 8192
	pollBurst  = 64
)

// polls spaces the reads of followers that are new or have found nothing new. Thousands at once would keep a server from its heartbeats.
type polls struct {
	// first is held by the follower that is next, so one who leaves the line has used up nothing.
	first chan struct{}
	rate  *rate.Limiter
}

func newPolls() *polls {
	return &polls{make(chan struct{}, 1), rate.NewLimiter(rate.Limit(leastPolls*max(threads.Most()/2, 1)), pollBurst)}
}

// await returns when a follower may read, or ctx has ended.
func (p *polls) await(ctx context.Context) {
	select {
	case p.first <- struct{}{}:
		// A sleep is seldom shorter than a millisecond, so it is for several.
		if !p.rate.Allow() {
			time.Sleep(time.Duration(pollBurst / 2 / float64(p.rate.Limit()) * float64(time.Second)))
			p.rate.Allow()
		}
		<-p.first
	case <-ctx.Done():
	}
}
