package tesseltest

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
)

// outside performs every action, as the test directs. Its evidence is by idempotency key, keeping by subject, and the rest by commitment id.
type outside struct {
	clock    *clock
	mu       sync.Mutex
	down     bool
	unsent   map[string]*tesselv1.Commitment
	started  map[string]int
	calls    map[string]*call
	evidence map[string]kind.Ending
	stopped  map[string]bool
	// keeping has the subjects whose tractors are silent, and so keep the releases of what they cannot send.
	keeping map[string]bool
}

// call is a Do that has not returned.
type call struct {
	*tesselv1.Commitment
	result chan kind.Result
	// kept says that it has not started, and left that its tractor has lost the subject.
	kept, left bool
	// unreported is how it ended, while its tractor cannot tell the site.
	unreported *kind.Result
}

var notSent = kind.Result{Ending: kind.NotSent, Reason: "connection refused"}

func newOutside(clock *clock) *outside {
	return &outside{
		clock:    clock,
		unsent:   map[string]*tesselv1.Commitment{},
		started:  map[string]int{},
		calls:    map[string]*call{},
		evidence: map[string]kind.Ending{},
		stopped:  map[string]bool{},
		keeping:  map[string]bool{},
	}
}

// Do ignores its context, so that an action lasts as long as the test wants.
func (o *outside) Do(_ context.Context, c *tesselv1.Commitment) kind.Result { return <-o.start(c) }

func (o *outside) start(c *tesselv1.Commitment) <-chan kind.Result {
	o.mu.Lock()
	defer o.mu.Unlock()
	k := &call{Commitment: c, result: make(chan kind.Result, 1), kept: o.down || !mayBegin(c, o.clock.Now())}
	o.calls[c.Id] = k
	delete(o.unsent, c.Id)
	if !k.kept {
		o.started[c.Id]++
	} else if !o.keeping[c.Subject] {
		o.finish(k, notSent)
	}
	return k.result
}

func (o *outside) finish(k *call, result kind.Result) {
	if result.Ending == kind.NotSent {
		o.unsent[k.Id] = k.Commitment
	}
	k.result <- result
	delete(o.calls, k.Id)
}

func (o *outside) Check(_ context.Context, c *tesselv1.Commitment) kind.Result {
	o.mu.Lock()
	defer o.mu.Unlock()
	return kind.Result{Ending: o.evidence[c.IdempotencyKey]}
}

func (*outside) CanStop() bool { return true }

func (o *outside) Stop(_ context.Context, c *tesselv1.Commitment) kind.Result {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.down {
		return notSent
	}
	o.stopped[c.Id] = true
	return kind.Result{Ending: kind.Done}
}

func (o *outside) wasStopped(id string) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.stopped[id]
}

// end reports whether the action was under way. A silent tractor that has lost its subject reports only when it is heard.
func (o *outside) end(id string, result kind.Result, silent bool) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch k := o.calls[id]; {
	case k == nil || k.kept || k.unreported != nil:
		return false
	case silent && k.left:
		k.unreported = &result
	default:
		o.finish(k, result)
	}
	return true
}

func (o *outside) each(visit func(*call)) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, k := range o.calls {
		visit(k)
	}
}

// leaveOnBoard comes as a tractor loses its subject. A server keeps no release.
func (o *outside) leaveOnBoard(subject string) {
	o.each(func(k *call) { k.left = k.left || k.Subject == subject })
	o.mu.Lock()
	defer o.mu.Unlock()
	delete(o.keeping, subject)
}

// dropCalls frees the goroutines of a host that has been cut off.
func (o *outside) dropCalls() { o.each(func(k *call) { o.finish(k, kind.Result{}) }) }

// keepReleases has the next try of a subject's unsent actions wait. It returns their ids.
func (o *outside) keepReleases(subject string) (ids []string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.keeping[subject] = true
	for id, c := range o.unsent {
		if c.Subject == subject {
			ids = append(ids, id)
		}
	}
	return ids
}

func (o *outside) keptCalls() (kept []*tesselv1.Commitment) {
	o.each(func(k *call) {
		if k.kept {
			kept = append(kept, k.Commitment)
		}
	})
	return kept
}

func (o *outside) keeps(id string) bool {
	return slices.ContainsFunc(o.keptCalls(), func(c *tesselv1.Commitment) bool { return c.Id == id })
}

func (o *outside) isDoneUnreported(id string) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	k := o.calls[id]
	return k != nil && k.unreported != nil && k.unreported.Ending == kind.Done
}

func (o *outside) startKept(id string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.down {
		o.calls[id].kept = false
		o.started[id]++
	}
}

// withdraw ends a call that is kept.
func (o *outside) withdraw(id string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.finish(o.calls[id], notSent)
}

// hear lets a subject's calls say what they could not while its tractor was silent.
func (o *outside) hear(subject string) {
	o.mu.Lock()
	delete(o.keeping, subject)
	o.mu.Unlock()
	o.each(func(k *call) {
		switch {
		case k.Subject != subject:
		case k.unreported != nil:
			o.finish(k, *k.unreported)
		case k.kept:
			o.finish(k, notSent)
		}
	})
}

func (o *outside) starts(id string) int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.started[id]
}

func (o *outside) isDown() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.down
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
