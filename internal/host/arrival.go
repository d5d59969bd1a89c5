package host

import (
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/reply"
	"github.com/tessel-freight/tessel/internal/host/actor"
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

// arrive leaves a batch for the workers, so that the core which finds the subjects is the one that runs them.
// A placed request is admitted at once, since it has been offered before and must not fall further behind.
func (t *runner) arrive(batch arrival) {
	batch.at = t.Clock.Uptime()
	t.mu.Lock()
	defer t.mu.Unlock()
	if !batch.placed && !t.closed {
		t.arrivals = append(t.arrivals, batch)
		t.callWorker()
		return
	}
	s := t.takeScratch()
	t.admit(&batch, s)
	t.deliverUnlocked(s)
	s.putBack()
}

func (t *runner) admitArrivals(s *scratch) {
	for i := range t.arrivals {
		t.admit(&t.arrivals[i], s)
	}
	clear(t.arrivals)
	t.arrivals = t.arrivals[:0]
}

// admit gives each request to its subject. The scratch takes the replies to those that it turns away.
func (t *runner) admit(batch *arrival, s *scratch) {
	for first := 0; first < len(batch.requests); first += admittedAtOnce {
		t.admitSome(batch, first, min(admittedAtOnce, len(batch.requests)-first), s)
	}
}

func (t *runner) deliverUnlocked(s *scratch) {
	if s.Replies.Len()+len(s.Calls) > 0 {
		t.mu.Unlock()
		s.deliver()
		t.mu.Lock()
	}
}

func (t *runner) admitSome(batch *arrival, first, count int, s *scratch) {
	sends := batch.requests[first : first+count]
	var ids [admittedAtOnce]hashmap.Print
	actor.PrefetchRequests(sends)
	for i, send := range sends {
		ids[i] = hashmap.OfString(send.Subject)
	}
	t.subjects.expect(ids[:count])
	onHost := t.host.queued.Load()
	var added int64
	for i, send := range sends {
		a, refused := t.subjects.at(ids[i]), (*tesselv1.Refusal)(nil)
		if batch.placed {
			a, refused = t.open(send.Subject)
		} else if a == nil || t.closed || a.heldBy.Load() != t.Run.Load() {
			s.Replies.Add(batch.replyTo, first+i, nil)
			continue
		}
		if refused == nil {
			weight := int64(len(send.Data) + requestWeight)
			if refused = t.makeRoom(a, send, weight, batch.placed, onHost+added); refused == nil {
				r := t.spares.NewRequest()
				r.Init(send, batch.replyTo, first+i, weight, batch.at)
				a.AddRequest(r)
				added += weight
			}
		}
		if refused != nil {
			s.Replies.Add(batch.replyTo, first+i, refusal.Receipt(refused))
		}
	}
	t.host.queued.Add(added)
}

// makeRoom schedules a subject, and says why its mail cannot take a request, if so. onHost is the weight that the host has already.
func (t *runner) makeRoom(a *resident, send *tesselv1.SendRequest, weight int64, placed bool, onHost int64) *tesselv1.Refusal {
	if t.schedule(a); placed && t.yielding.Load() == 0 {
		a.Mail().Invited = t.Run.Load()
	}
	switch {
	case len(send.Data) > limits.RequestBytes:
		return refusal.New(refusal.TooLarge, "the request has %d bytes; the limit is %d", len(send.Data), limits.RequestBytes)
	case a.Queued()+weight > subjectQueueWeight:
		return refusal.New(refusal.Overloaded, "too many requests wait for %s", a.ID)
	case onHost+weight > hostQueueWeight:
		return refusal.New(refusal.Overloaded, "too many requests wait on host %s", t.Self.Name)
	}
	return nil
}
