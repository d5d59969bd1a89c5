package host

import (
	"sync"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/fifo"
	"github.com/tessel-freight/tessel/internal/fingerprint"
	"github.com/tessel-freight/tessel/internal/prefetch"
)

// A busy host would spend most of its time waiting for memory: each step follows dozens of
// pointers, to what has long left the processor's cache or lies in another core's. So
// wherever steps queue, the memory of those next in line is fetched. No result depends on this file.

// Expect says that these requests are about to be offered or handled.
func (h *Host) Expect(requests []*tesselv1.SendRequest) {
	var room [32]fingerprint.Print
	for len(requests) > 0 {
		// Neighbours mostly share a table.
		t, ids := h.table(requests[0].Subject), room[:0]
		for ; len(requests) > 0 && h.table(requests[0].Subject) == t; requests = requests[1:] {
			ids = append(ids, fingerprint.OfString(requests[0].Subject))
		}
		t.mu.Lock()
		t.subjects.expect(ids)
		t.mu.Unlock()
	}
}

const turnDepths = 5

// Prefetch implements prefetch.Chain, for a subject that waits for its turn.
func (a *incarnation) Prefetch(depth int) {
	switch depth {
	case 0:
		prefetch.Value(a)
	case 1:
		prefetch.Text(a.id)
		prefetch.Value(a.work)
		a.view.Prefetch(0)
	case 2:
		a.view.Prefetch(1)
		prefetch.Value(a.inFlight.last)
		fallthrough
	default:
		a.mail.requests.first.Prefetch(depth - 2)
	}
}

// Prefetch implements prefetch.Chain, for a request that is about to be decided, or nil.
func (r *request) Prefetch(depth int) {
	switch {
	case r == nil:
	case depth == 0:
		prefetch.Value(r)
	case depth == 1:
		prefetch.Value(r.send)
	default:
		prefetch.Text(r.send.Command)
		prefetch.Bytes(r.send.Data)
		prefetch.Text(r.send.RequestId)
	}
}

// airborne lists a table's flights in about the order that their results will come.
type airborne struct {
	mu      sync.Mutex
	flights fifo.Queue[*flight]
}

func (x *airborne) add(f *flight) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.flights.Push(f)
}

func (x *airborne) landOne() {
	x.mu.Lock()
	defer x.mu.Unlock()
	prefetch.Ahead(x.flights.Items(), 3)
	x.flights.Pop()
}

// Prefetch implements prefetch.Chain, for a flight that is about to land.
func (f *flight) Prefetch(depth int) {
	switch {
	case depth == 0:
		prefetch.Value(f)
	case depth == 1:
		prefetch.Value(f.by)
		prefetch.Value(f.work)
		prefetch.Value(f.request)
		prefetch.Value(f.receipt)
		f.view.Prefetch(0)
	case f.request != nil:
		prefetch.Captured(f.request.done)
		prefetch.Value(f.request.send)
	}
}
