package host

import (
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/reply"
	"github.com/tessel-freight/tessel/internal/platform/hashmap"
)

// arrival is a batch of requests that their subjects do not have yet.
type arrival struct {
	requests []*tesselv1.SendRequest
	replyTo  reply.Receiver
	// placed says that the shard's leader chose this host, so that a vacant subject may begin an epoch.
	placed bool
	// at is when it came.
	at time.Duration
}

// arrive leaves a batch for the crew, so that the core which finds the subjects is the one that runs them.
// A placed request is admitted at once, since it has been offered before and must not fall further behind.
func (t *table) arrive(batch arrival) {
	batch.at = t.Clock.Uptime()
	t.mu.Lock()
	defer t.mu.Unlock()
	if !batch.placed && !t.closed {
		t.arrivals = append(t.arrivals, batch)
		t.callCrew()
		return
	}
	kit := t.host.takeKit()
	t.admit(&batch, kit)
	t.deliverUnlocked(kit)
	t.host.kits.Put(kit)
}

func (t *table) admitArrivals(kit *kit) {
	for i := range t.arrivals {
		t.admit(&t.arrivals[i], kit)
	}
	clear(t.arrivals)
	t.arrivals = t.arrivals[:0]
}

// admit gives each request to its subject. The kit takes the replies to those that it turns away.
func (t *table) admit(batch *arrival, kit *kit) {
	for first := 0; first < len(batch.requests); first += admittedAtOnce {
		t.admitSome(batch, first, min(admittedAtOnce, len(batch.requests)-first), kit)
	}
}

func (t *table) deliverUnlocked(kit *kit) {
	if kit.replies.Len() > 0 {
		t.mu.Unlock()
		kit.deliver()
		t.mu.Lock()
	}
}

func (t *table) admitSome(batch *arrival, first, count int, kit *kit) {
	sends := batch.requests[first : first+count]
	var ids [admittedAtOnce]hashmap.Print
	prefetchRequests(sends)
	for i, send := range sends {
		ids[i] = hashmap.OfString(send.Subject)
	}
	t.subjects.expect(ids[:count])
	requests, onHost := make([]request, count), t.host.queued.Load()
	var added int64
	for i, send := range sends {
		a, refused := t.subjects.at(ids[i]), (*tesselv1.Refusal)(nil)
		if batch.placed {
			a, refused = t.open(send.Subject)
		} else if a == nil || t.closed || a.heldBy.Load() != t.Run.Load() {
			kit.replies.Add(batch.replyTo, first+i, nil)
			continue
		}
		r := &requests[i]
		if refused == nil {
			r.send, r.replyTo, r.index, r.since = send, batch.replyTo, int32(first+i), batch.at
			r.weight, r.awaits = int32(len(send.Data)+requestWeight), send.AwaitSettlementMs > 0
			refused = t.deliver(a, r, batch.placed, onHost+added)
		}
		if refused != nil {
			*r = request{}
			kit.replies.Add(batch.replyTo, first+i, refusal.Receipt(refused))
		}
		added += int64(r.weight)
	}
	t.host.queued.Add(added)
}

// deliver leaves a request in its subject's mail, if there is room. onHost is the weight that the host has already.
func (t *table) deliver(a *incarnation, r *request, placed bool, onHost int64) *tesselv1.Refusal {
	if t.schedule(a); placed && t.yielding.Load() == 0 {
		a.mail.invited = t.Run.Load()
	}
	switch weight := int64(r.weight); {
	case len(r.send.Data) > limits.RequestBytes:
		return refusal.New(refusal.TooLarge, "the request has %d bytes; the limit is %d", len(r.send.Data), limits.RequestBytes)
	case a.queued.Load()+weight > subjectQueueWeight:
		return refusal.New(refusal.Overloaded, "too many requests wait for %s", a.id)
	case onHost+weight > hostQueueWeight:
		return refusal.New(refusal.Overloaded, "too many requests wait on host %s", t.Self.Name)
	}
	a.queued.Add(int64(r.weight))
	a.mail.requests.push(r)
	return nil
}
