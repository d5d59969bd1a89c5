package host

import (
	"cmp"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/platform/prefetch"
)

// A busy host would spend most of its time waiting for memory: each step follows dozens of
// pointers, to what has long left the processor's cache or lies in another core's. So
// wherever steps queue, the memory of those next in line is fetched. No result depends on this file.

// prefetchRequests fetches what it takes to find the subjects of requests that another core has decoded.
func prefetchRequests(sends []*tesselv1.SendRequest) {
	for _, send := range sends {
		prefetch.Value(send)
	}
	for _, send := range sends {
		prefetch.Text(send.Subject)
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
		a.mail.called.first.Prefetch(depth - 2)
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

// Prefetch implements prefetch.Chain, for an attempt whose outcome is about to be recorded, or nil.
func (at *attempt) Prefetch(depth int) {
	switch {
	case at == nil:
	case depth == 0:
		prefetch.Value(at)
	case depth == 1:
		prefetch.Value(at.commitment)
	default:
		prefetch.Value(at.commitment.Release)
		prefetch.Value(at.commitment.Promise)
		prefetch.Text(at.commitment.Id)
	}
}

// prefetchCall fetches what the end of a call needs, while its lease is checked.
func (at *attempt) prefetchCall() {
	prefetch.Value(at.commitment)
	prefetch.Value(at.of)
	prefetch.Value(at.work)
}

// prefetch fetches what a flight needs to land.
func (f *flight) prefetch() {
	prefetch.Value(f.work)
	prefetch.Value(f.request)
	prefetch.Value(f.receipt)
	if len(f.changes) > 0 {
		prefetch.Value(&f.changes[0])
	}
	if at := cmp.Or(f.releases.first, f.outcomes.first); at != nil {
		prefetch.Value(at)
	}
	f.view.Prefetch(0)
}

// prefetchChange comes after prefetch, and fetches what its first commitment's caller is told.
func (f *flight) prefetchChange() {
	if len(f.changes) > 0 {
		prefetch.Value(f.changes[0])
	}
	if at := f.outcomes.first; at != nil {
		prefetch.Value(at.report)
	}
}
