package actor

// requestIndex finds requests by id. Most subjects have one at a time, which needs no map.
type requestIndex struct {
	one  *Request
	more map[requestID]*Request
}

// add returns the request that has r's id, which is r if there was none.
func (x *requestIndex) add(r *Request) *Request {
	if r.indexed {
		return r
	}
	if x.one != nil && x.one.id() == r.id() {
		return x.one
	}
	if first := x.more[r.id()]; first != nil {
		return first
	}
	switch r.indexed = true; {
	case x.one == nil:
		x.one = r
	case x.more == nil:
		x.more = map[requestID]*Request{r.id(): r}
	default:
		x.more[r.id()] = r
	}
	return r
}

// replace makes r the request with its id.
func (x *requestIndex) replace(r *Request) {
	x.remove(x.add(r))
	x.add(r)
}

func (x *requestIndex) remove(r *Request) {
	if x.one == r {
		x.one = nil
	} else if r.indexed {
		delete(x.more, r.id())
	}
	r.indexed = false
}

func (x *requestIndex) has(id requestID) bool {
	return x.one != nil && x.one.id() == id || x.more[id] != nil
}
