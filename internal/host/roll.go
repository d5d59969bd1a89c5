package host

import (
	"iter"

	"github.com/tessel-freight/tessel/internal/platform/hashmap"
	"github.com/tessel-freight/tessel/internal/platform/prefetch"
)

// roll finds a runner's subjects by id, and lists them by when they last became idle. Some that are listed may be busy again.
//
// Both go by numbers, so a subject has one pointer to it, and the collector meets subjects
// in about the order that they lie in memory. Pointers in a map and a list made it jump about.
type roll struct {
	numbers hashmap.Map[uint32]
	// The list is a ring through places[0], which has no subject.
	places []place
	vacant []uint32
}

type place struct {
	subject      *resident
	older, newer uint32
}

func newRoll() roll { return roll{places: make([]place, 1)} }

// find returns nil unless the subject is in memory.
func (r *roll) find(id string) *resident { return r.at(hashmap.OfString(id)) }

func (r *roll) at(id hashmap.Print) *resident { return r.places[r.numberOf(id)].subject }

func (r *roll) numberOf(id hashmap.Print) uint32 {
	if number := r.numbers.Get(id); number != nil {
		return *number
	}
	return 0
}

// expect starts to fetch these subjects.
func (r *roll) expect(ids []hashmap.Print) {
	for _, id := range ids {
		r.numbers.Expect(id)
	}
	for _, id := range ids {
		prefetch.Value(&r.places[r.numberOf(id)])
	}
	for _, id := range ids {
		prefetch.Value(r.places[r.numberOf(id)].subject)
	}
}

func (r *roll) add(a *resident) {
	if last := len(r.vacant) - 1; last >= 0 {
		a.number, r.vacant = r.vacant[last], r.vacant[:last]
	} else {
		a.number, r.places = uint32(len(r.places)), append(r.places, place{})
	}
	r.places[a.number] = place{subject: a}
	*r.numbers.Add(hashmap.OfString(a.ID)) = a.number
}

func (r *roll) remove(a *resident) {
	r.unlist(a)
	r.numbers.Delete(hashmap.OfString(a.ID))
	r.places[a.number].subject, r.vacant = nil, append(r.vacant, a.number)
}

func (r *roll) all() iter.Seq[*resident] {
	return func(yield func(*resident) bool) {
		for _, p := range r.places {
			if p.subject != nil && !yield(p.subject) {
				return
			}
		}
	}
}

// oldest returns nil if none is listed.
func (r *roll) oldest() *resident { return r.places[r.places[0].newer].subject }

// list makes a subject the newest.
func (r *roll) list(a *resident) {
	r.unlist(a)
	p, newest := &r.places[a.number], r.places[0].older
	p.older, p.newer, a.listed = newest, 0, true
	r.places[newest].newer, r.places[0].older = a.number, a.number
}

func (r *roll) unlist(a *resident) {
	if a.listed {
		p := r.places[a.number]
		r.places[p.older].newer, r.places[p.newer].older, a.listed = p.newer, p.older, false
	}
}
