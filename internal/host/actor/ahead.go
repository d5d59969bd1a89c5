package actor

import (
	"cmp"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/platform/prefetch"
)

// A busy host would spend most of its time waiting for memory: each step follows dozens of
// pointers, to what has long left the processor's cache or lies in another core's. So
// wherever steps queue, the memory of those next in line is fetched. No result depends on this file.

// PrefetchRequests fetches what it takes to find the subjects of requests that another core has decoded.
func PrefetchRequests(sends []*tesselv1.SendRequest) {
	for _, send := range sends {
		prefetch.Value(send)
	}
	for _, send := range sends {
		prefetch.Text(send.Subject)
	}
}

// TurnDepths is how many a Subject has, as a prefetch.Chain.
const TurnDepths = 5

// Prefetch implements prefetch.Chain, for a subject that waits for its turn.
func (a *Subject) Prefetch(depth int) {
	switch depth {
	case 0: // The loop fetches the subject itself.
	case 1:
		prefetch.Text(a.ID)
		prefetch.Value(a.work)
		a.view.Prefetch(0)
	case 2:
		a.view.Prefetch(1)
		prefetch.Value(a.inFlight.last)
		fallthrough
	default:
		a.mail.requests.first.Prefetch(depth - 2)
		a.mail.called.first.Prefetch(depth - 2)
	}
}

// Prefetch implements prefetch.Chain, for a request that is about to be decided, or nil.
func (r *Request) Prefetch(depth int) {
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

// Prefetch implements prefetch.Chain, for an attempt whose outcome is about to be recorded, or nil.
func (at *attempt) Prefetch(depth int) {
	switch {
	case at == nil:
	case depth == 0:
		prefetch.Value(at)
	case depth == 1:
		prefetch.Value(at.Commitment)
		at.Permit.Prefetch()
	default:
		prefetch.Value(at.Commitment.Release)
		prefetch.Value(at.Commitment.Promise)
		prefetch.Text(at.Commitment.Id)
	}
}

// Prefetch implements prefetch.Chain, with three depths, for a step that is about to be given its result.
func (f *InFlight) Prefetch(depth int) {
	switch depth {
	case 0:
		prefetch.Value(f)
	case 1:
		prefetch.Value(f.work)
		if r := f.request; r != nil {
			prefetch.Value(r)
			prefetch.Value(f.receipt)
		}
		if at := cmp.Or(f.releases.first, f.outcomes.first); at != nil {
			prefetch.Value(at)
		}
		if len(f.changes) > 0 {
			prefetch.Text(f.changes[0].id)
			prefetch.Value(f.changes[0].settled)
		}
	default:
		if at := f.releases.first; at != nil {
			prefetch.Value(at.Commitment)
		}
	}
}
