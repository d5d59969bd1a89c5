package child

import (
	"hash/maphash"
	"sync"
	"time"
)

const (
	// A rebuild that has failed alone rests. Its children may have been killed from outside, so the first rest is short.
	firstRest, restGrowth, longestRest = time.Second, 8, time.Minute
	// A host remembers mostDeadly.
	mostDeadly = 4096
)

// deadlyRebuilds has the replays that have killed a child. Every reader and load of their subjects asks for them again.
type deadlyRebuilds struct {
	mu    sync.Mutex
	known map[rebuildKey]verdict
}

// verdict is zero for a rebuild that is only suspected.
type verdict struct {
	why   string
	until time.Time
	rest  time.Duration
}

// rebuildKey is a hash of all that a request's state is built from.
type rebuildKey uint64

const noRebuild rebuildKey = 0

var rebuildSeed = maphash.MakeSeed()

func keyOf(r *request) rebuildKey {
	var h maphash.Hash
	h.SetSeed(rebuildSeed)
	maphash.WriteComparable(&h, [...]string{r.Kind, r.State})
	for _, e := range r.Events {
		maphash.WriteComparable(&h, e)
	}
	return rebuildKey(h.Sum64())
}

// inputKeyOf stands for a decision's input, whatever the state. One that has killed the shared child stays out of it too.
func inputKeyOf(r *request) rebuildKey {
	parts := [4]string{r.Input.Subject, r.Input.Command, r.Input.Data}
	if r.Commitment != nil {
		parts[3] = r.Commitment.ID
	}
	return rebuildKey(maphash.Comparable(rebuildSeed, parts))
}

func (d *deadlyRebuilds) suspects(r *request, key rebuildKey) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	_, found := d.known[key]
	if !found && len(d.known) > 0 && r.Op == opDecide {
		_, found = d.known[inputKeyOf(r)]
	}
	return found
}

func (d *deadlyRebuilds) get(key rebuildKey) (verdict, bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	v, found := d.known[key]
	return v, found
}

func (d *deadlyRebuilds) put(key rebuildKey, v verdict) {
	d.mu.Lock()
	defer d.mu.Unlock()
	remember(&d.known, key, v)
}

// remember starts afresh once a table is full.
func remember[K comparable, V any](table *map[K]V, key K, value V) {
	if *table == nil || len(*table) >= mostDeadly {
		*table = map[K]V{}
	}
	(*table)[key] = value
}

func (d *deadlyRebuilds) forget(key rebuildKey) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.known, key)
}
