package yard

import (
	"slices"
	"sync"
	"time"
)

// Verb is a sort of deed.
type Verb string

// What vehicles and the crane do.
const (
	SetOff     Verb = "sets off"
	StayedPut  Verb = "takes an order to stay put"
	Ignored    Verb = "ignores an order that it has"
	Rejected   Verb = "rejects an order"
	Picked     Verb = "is loaded"
	Arrived    Verb = "arrives"
	Halted     Verb = "halts"
	Lifted     Verb = "is unloaded by the crane"
	TurnedAway Verb = "calls the crane with a closed key"
	Mislifted  Verb = "has the crane reach for a container that is not there"
)

// Deed is a line of the machines' own record, which owes nothing to Tessel.
type Deed struct {
	At                       time.Time
	Verb                     Verb
	Vehicle, Node, Container string
	// Key is the id of the order, or the key of the lift.
	Key string
}

type record struct {
	watch func(Deed)

	mu    sync.Mutex
	deeds []Deed
}

func (r *record) add(d Deed) {
	d.At = time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.deeds = append(r.deeds, d)
	r.watch(d)
}

// Deeds lists those of one sort, in order.
func (v *Vehicle) Deeds(verb Verb) []Deed {
	v.record.mu.Lock()
	defer v.record.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(v.record.deeds), func(d Deed) bool { return d.Verb != verb || d.Vehicle != v.name })
}
