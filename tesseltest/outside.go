package tesseltest

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
)

// outside performs every action, as the test directs. Its evidence is by idempotency key, and the rest by commitment id.
type outside struct {
	mu       sync.Mutex
	down     bool
	unsent   map[string]*tesselv1.Commitment
	started  map[string]int
	underWay map[string]chan kind.Result
	evidence map[string]kind.Ending
}

func newOutside() *outside {
	return &outside{
		unsent:   map[string]*tesselv1.Commitment{},
		started:  map[string]int{},
		underWay: map[string]chan kind.Result{},
		evidence: map[string]kind.Ending{},
	}
}

// Do ignores its context, so that an action lasts as long as the test wants.
func (o *outside) Do(_ context.Context, c *tesselv1.Commitment) kind.Result { return <-o.start(c) }

func (o *outside) start(c *tesselv1.Commitment) <-chan kind.Result {
	o.mu.Lock()
	defer o.mu.Unlock()
	result := make(chan kind.Result, 1)
	if o.down {
		o.unsent[c.Id] = c
		result <- kind.Result{Ending: kind.NotSent, Reason: "connection refused"}
	} else {
		o.started[c.Id]++
		o.underWay[c.Id] = result
	}
	return result
}

func (o *outside) Check(_ context.Context, c *tesselv1.Commitment) kind.Result {
	o.mu.Lock()
	defer o.mu.Unlock()
	return kind.Result{Ending: o.evidence[c.IdempotencyKey]}
}

// end reports whether the action was under way.
func (o *outside) end(id string, result kind.Result) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	waiting, ok := o.underWay[id]
	if ok {
		waiting <- result
		delete(o.underWay, id)
	}
	return ok
}

// dropCalls frees the goroutines of a host that has been cut off.
func (o *outside) dropCalls() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, waiting := range o.underWay {
		close(waiting)
	}
	clear(o.underWay)
}

func (o *outside) starts(id string) int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.started[id]
}

func (o *outside) setDown(down bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.down = down
}

func (o *outside) takeUnsent() []*tesselv1.Commitment {
	o.mu.Lock()
	defer o.mu.Unlock()
	defer clear(o.unsent)
	return slices.Collect(maps.Values(o.unsent))
}

func (o *outside) setEvidence(key string, ending kind.Ending) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.evidence[key] = ending
}
