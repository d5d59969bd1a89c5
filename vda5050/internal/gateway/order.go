package gateway

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/vda5050/internal/protocol"
)

const (
	// confirmShort is how long states must show an order as ended short. A vehicle may drop its last node from one list before it shows it as reached.
	confirmShort = 500 * time.Millisecond
	// maxResultBytes keeps an answer within what a settlement takes.
	maxResultBytes = 32 << 10
)

// order is a release that its vehicle may have been sent. The vehicle's lock guards it.
type order struct {
	subject, id, token string
	reportWithin       time.Duration
	watch              protocol.Watch
	// published says that this gateway sent it, and did not just find it unsettled.
	published bool
	// callTells says that the answer to its call has the first word on it, so that a rejection leaves a chosen key free.
	callTells bool
	// settled says that Tessel has ended it otherwise. It then holds up no other order, but an end that still shows is reported.
	settled bool
	// unwanted says that a stop has come for it.
	unwanted bool

	phase protocol.Phase
	// evidence is the state that showed the phase, at shownAt.
	evidence    *protocol.State
	shownAt     time.Time
	shortSince  time.Time
	reportedAt  time.Time
	askedAt     time.Time
	cancelledAt time.Time

	wake chan struct{}
	stop context.CancelFunc
}

func newOrder(c *tesselv1.Commitment) (*order, error) {
	parsed, err := protocol.ParseOrder(c.Subject, c.Id, c.Promise.GetData())
	if err != nil {
		return nil, err
	}
	return &order{
		subject: c.Subject, id: c.Id, token: commitment.TokenOf(c), reportWithin: time.Duration(c.ReportWithinMs) * time.Millisecond,
		watch: protocol.Watch{Order: parsed, Accepted: c.Acceptance != nil}, wake: make(chan struct{}, 1),
	}, nil
}

// see keeps an end for good, since the vehicle may forget it before Tessel has it.
func (o *order) see(s *protocol.State, now time.Time) {
	if o.phase == protocol.Done || o.phase == protocol.Short {
		return
	}
	phase := o.watch.See(s)
	switch {
	case phase == protocol.Unknown && o.phase == protocol.Rejected:
		return
	case phase != protocol.Short:
		o.shortSince = time.Time{}
	case o.shortSince.IsZero():
		o.shortSince, phase = now, protocol.Working
	case now.Sub(o.shortSince) < confirmShort:
		phase = protocol.Working
	}
	if phase != o.phase {
		o.nudge()
	}
	o.phase, o.evidence, o.shownAt = phase, s, now
}

func (o *order) nudge() {
	select {
	case o.wake <- struct{}{}:
	default:
	}
}

func (o *order) hasEnded() bool { return o.phase != protocol.Unknown && o.phase != protocol.Working }

func (o *order) reason() string {
	if o.evidence == nil {
		return "the vehicle has sent no state since"
	}
	return refusal.Clip(o.watch.Explain(o.phase, o.evidence))
}

// answer is saved with the settlement of an order that is done. It is also the answer to a check.
func (o *order) answer() []byte {
	fields := map[string]any{"outcome": "done", "orderId": refusal.Clip(o.evidence.OrderID), "lastNodeId": refusal.Clip(o.evidence.LastNodeID)}
	if results, _ := json.Marshal(o.watch.Results(o.evidence)); len(results) > len("{}") && len(results) <= maxResultBytes {
		fields["actionResults"] = json.RawMessage(results)
	}
	text, _ := json.Marshal(fields) // Strings cannot fail.
	return text
}

func isSettled(state tesselv1.CommitmentState) bool {
	return state == tesselv1.CommitmentState_FULFILLED || state == tesselv1.CommitmentState_CANCELLED
}

// adopt follows a commitment whose order may have been sent, unless it is followed already.
func (v *vehicle) adopt(c *tesselv1.Commitment) {
	if c.Release == nil || c.ReportWithinMs == 0 || isSettled(c.State) {
		return
	}
	o, err := newOrder(c)
	if err != nil {
		return // No gateway sends such an order.
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	// What this gateway published is no older than a listing, or else its own reading of the commitment soon ends it.
	if known := v.orders[o.id]; known != nil && (known.token == o.token || known.published) || slices.Contains(v.refusals, o.token) {
		return
	}
	v.track(o)
}

// find adopts the commitment of a check or a stop, and returns its order if the vehicle may have one.
func (v *vehicle) find(ctx context.Context, c call) (*order, error) {
	owed, err := v.site.Get(ctx, c.subject, c.id)
	if err != nil {
		return nil, err
	}
	if owed.Promise.GetDestination() == v.name {
		v.adopt(owed)
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.orders[c.id], nil
}

// track needs the lock.
func (v *vehicle) track(o *order) {
	if old := v.orders[o.id]; old != nil {
		v.forget(old)
	}
	var ctx context.Context
	ctx, o.stop = context.WithCancel(v.ctx)
	v.orders[o.id] = o
	if v.state != nil && !o.published {
		o.see(v.state, v.heardAt)
	}
	go v.follow(ctx, o)
}

// forget needs the lock.
func (v *vehicle) forget(o *order) {
	if o.stop(); v.orders[o.id] == o {
		delete(v.orders, o.id)
		v.notify()
	}
}
