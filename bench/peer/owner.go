// Package peer starts PostgreSQL, NATS JetStream and etcd on loopback, and
// drives each as a store of fenced appends.
package peer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/internal/cli/loadgen"
)

// patience is how long one batch is tried for, as with Tessel's client.
const patience = time.Minute

var (
	// errFenced means that the peer refused a batch because one of its positions is taken.
	errFenced = errors.New("the position is taken")
	// errFinal marks a failure that trying again cannot mend.
	errFinal = errors.New("not retried")
)

// event is an append with its place.
type event struct {
	subject  int
	position uint64
	payload  []byte
	// call and key are as in loadgen.Append. A journal that carries the call out sets result.
	call, result []byte
	key          string
}

// journal is the part of a peer's client that differs from the others'.
type journal interface {
	// save stores all of a batch durably, or none of it. If again is set, an
	// earlier try may have stored it, which counts as success.
	save(ctx context.Context, lane int, batch []event, again bool) error
}

// batching says how appends are grouped. A subject always takes the same lane,
// and a lane has one batch in flight, of whatever was waiting.
type batching struct {
	lanes, most int
	// timeout bounds one try, and pause comes between two.
	timeout, pause time.Duration
}

// owner plays the part of Tessel's hosts, on the load's cores: it knows each
// subject's position, and the peer refuses its write if that is out of date.
type owner struct {
	batching
	journal journal
	ctx     context.Context
	stop    context.CancelFunc
	queues  []queue
	// positions[s] belongs to the goroutine that drains s's lane.
	positions []uint64
}

type queue struct {
	mu       sync.Mutex
	waiting  []request
	draining bool
}

type request struct {
	loadgen.Append
	done func(loadgen.Answer)
}

func newOwner(j journal, subjects int, b batching) *owner {
	o := &owner{batching: b, journal: j, queues: make([]queue, b.lanes), positions: make([]uint64, subjects)}
	o.ctx, o.stop = context.WithCancel(context.Background())
	return o
}

// Append queues an event for its lane's next batch.
func (o *owner) Append(a loadgen.Append, done func(loadgen.Answer)) {
	a.Payload = slices.Clone(a.Payload)
	lane := a.Subject % o.lanes
	q := &o.queues[lane]
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = append(q.waiting, request{a, done})
	if !q.draining {
		q.draining = true
		go o.drain(lane)
	}
}

func (q *queue) take(most int) []request {
	q.mu.Lock()
	defer q.mu.Unlock()
	n := min(most, len(q.waiting))
	taken := q.waiting[:n:n]
	if q.waiting, q.draining = q.waiting[n:], n > 0; n == 0 {
		q.waiting = nil
	}
	return taken
}

func (o *owner) drain(lane int) {
	q := &o.queues[lane]
	for requests := q.take(o.most); len(requests) > 0; requests = q.take(o.most) {
		batch, placed := o.place(requests)
		if len(batch) == 0 {
			continue
		}
		err := o.save(lane, batch)
		for i, e := range batch {
			placed[i].done(loadgen.Answer{Position: e.position, Events: e.position, Result: e.result, Err: err})
		}
	}
}

// place gives each request the next position, or refuses it if its condition fails.
func (o *owner) place(requests []request) (batch []event, placed []request) {
	batch, placed = make([]event, 0, len(requests)), requests[:0]
	for _, r := range requests {
		position := &o.positions[r.Subject]
		if r.Conditional && r.After != *position {
			r.done(loadgen.Answer{Conflict: true})
			continue
		}
		*position++
		batch, placed = append(batch, event{subject: r.Subject, position: *position, payload: r.Payload, call: r.Call, key: r.Key}), append(placed, r)
	}
	return batch, placed
}

func (o *owner) save(lane int, batch []event) error {
	began := time.Now()
	for again := false; ; again = true {
		ctx, cancel := context.WithTimeout(o.ctx, o.timeout)
		next := time.Now().Add(o.pause)
		err := o.journal.save(ctx, lane, batch, again)
		cancel()
		switch {
		case err == nil, errors.Is(err, errFinal), errors.Is(err, errFenced) && !again, o.ctx.Err() != nil:
			return err
		case time.Since(began) > patience:
			return fmt.Errorf("gave up after %v: %w", patience, err)
		}
		time.Sleep(time.Until(next))
	}
}
