package actor

import (
	"slices"

	"github.com/cespare/xxhash/v2"
)

// fewRequests are quicker to search than to keep in a map.
const fewRequests = 64

// requestIndex finds requests by id. Most subjects have one at a time, which needs no memory of its own.
// A search goes by the ids' hashes, so that it need not fetch the other requests.
type requestIndex struct {
	one  indexed
	few  []indexed
	more map[requestID]*Request
}

type indexed struct {
	hash    uint64
	request *Request
}

func (e indexed) is(hash uint64, id requestID) bool {
	return e.hash == hash && e.request != nil && e.request.id() == id
}

// find returns nil if no request has the id.
func (x *requestIndex) find(hash uint64, id requestID) *Request {
	if x.one.is(hash, id) {
		return x.one.request
	}
	for _, e := range x.few {
		if e.is(hash, id) {
			return e.request
		}
	}
	if len(x.more) == 0 {
		return nil
	}
	return x.more[id]
}

// add returns the request that has r's id, which is r if there was none.
func (x *requestIndex) add(r *Request) *Request {
	if r.indexed {
		return r
	}
	id := r.id()
	e := indexed{id.hash(), r}
	if first := x.find(e.hash, id); first != nil {
		return first
	}
	switch r.indexed = true; {
	case x.one.request == nil:
		x.one = e
	case len(x.few) < fewRequests:
		x.few = append(x.few, e)
	case x.more == nil:
		x.more = map[requestID]*Request{id: r}
	default:
		x.more[id] = r
	}
	return r
}

// replace makes r the request with its id.
func (x *requestIndex) replace(r *Request) {
	x.remove(x.add(r))
	x.add(r)
}

func (x *requestIndex) remove(r *Request) {
	if !r.indexed {
		return
	}
	if r.indexed = false; x.one.request == r {
		x.one = indexed{}
	} else if i := slices.IndexFunc(x.few, func(e indexed) bool { return e.request == r }); i >= 0 {
		last := len(x.few) - 1
		x.few[i] = x.few[last]
		x.few = slices.Delete(x.few, last, last+1)
	} else {
		delete(x.more, r.id())
	}
}

func (x *requestIndex) has(id requestID) bool { return x.find(id.hash(), id) != nil }

func (id requestID) hash() uint64 { return xxhash.Sum64String(id.name) + id.sequence }
