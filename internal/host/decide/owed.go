package decide

import (
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
)

// fewOwed is how many commitments are quicker to search than to index.
const fewOwed = 8

// owed is a subject's unsettled commitments.
type owed struct {
	// list is in order of opening, with nil for some that are settled.
	list []*tesselv1.Commitment
	// one is room for a short list.
	one [1]*tesselv1.Commitment
	// places is nil while the list is short.
	places       map[string]int
	count, bytes int
	terms        termCounts
}

// find returns -1 for a commitment that is not owed.
func (o *owed) find(id string) int {
	if o.places == nil {
		return slices.IndexFunc(o.list, func(c *tesselv1.Commitment) bool { return c != nil && c.Id == id })
	}
	if place, found := o.places[id]; found {
		return place
	}
	return -1
}

func (o *owed) get(id string) *tesselv1.Commitment {
	if place := o.find(id); place >= 0 {
		return o.list[place]
	}
	return nil
}

// put takes a commitment as it now stands.
func (o *owed) put(c *tesselv1.Commitment) {
	switch place := o.find(c.Id); {
	case c.State.Settled() && place >= 0:
		o.remove(place)
	case c.State.Settled():
	case place >= 0:
		if was := o.list[place].Promise; commitment.IsUndated(o.list[place]) {
			o.bytes += c.Promise.SizeVT() - was.SizeVT()
			o.terms.add(was, -1)
			o.terms.add(c.Promise, 1)
		}
		o.list[place] = c
	default:
		if o.list == nil {
			o.list = o.one[:0]
		} else if len(o.list) == len(o.one) && &o.list[0] == &o.one[0] {
			o.list, o.one[0] = []*tesselv1.Commitment{o.one[0], nil}[:1], nil
		}
		o.list, o.count, o.bytes = append(o.list, c), o.count+1, o.bytes+c.Promise.SizeVT()
		o.terms.add(c.Promise, 1)
		if o.places != nil {
			o.places[c.Id] = len(o.list) - 1
		} else if len(o.list) > fewOwed {
			o.compact()
		}
	}
}

func (o *owed) remove(place int) {
	c := o.list[place]
	delete(o.places, c.Id)
	o.list[place], o.count, o.bytes = nil, o.count-1, o.bytes-c.Promise.SizeVT()
	o.terms.add(c.Promise, -1)
	if o.count == 0 {
		*o = owed{}
	} else if len(o.list) > 2*o.count+fewOwed {
		o.compact()
	}
}

func (o *owed) compact() {
	o.list, o.places = slices.DeleteFunc(o.list, func(c *tesselv1.Commitment) bool { return c == nil }), nil
	if len(o.list) > fewOwed/2 {
		o.places = make(map[string]int, len(o.list))
		for place, c := range o.list {
			o.places[c.Id] = place
		}
	}
}
