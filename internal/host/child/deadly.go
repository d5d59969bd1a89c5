package child

import (
	"hash/maphash"
	"sync"
	"time"
)

// A rebuild that has failed alone is not run for verdictStands. A host remembers mostDeadly.
const verdictStands, mostDeadly = time.Minute, 4096

// deadlyRebuilds has the replays and upgrades that have killed a child. Every reader and load of their subjects asks for them again.
type deadlyRebuilds = suspects[rebuildKey, verdict]

// verdict is zero for a rebuild that is only suspected.
type verdict struct {
	why   string
	until time.Time
}

// rebuildKey is a hash of all that a request's state is built from.
type rebuildKey uint64

const noRebuild rebuildKey = 0

var rebuildSeed = maphash.MakeSeed()

func keyOf(r *request) rebuildKey {
	var h maphash.Hash
	h.SetSeed(rebuildSeed)
	maphash.WriteComparable(&h, [...]string{r.Kind, r.State})
	maphash.WriteComparable(&h, r.Version)
	for _, e := range r.Events {
		maphash.WriteComparable(&h, e)
	}
	return rebuildKey(h.Sum64())
}

// suspects remembers up to mostDeadly calls that may have killed a child.
type suspects[K comparable, V any] struct {
	mu    sync.Mutex
	known map[K]V
}

func (s *suspects[K, V]) get(key K) (V, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	v, found := s.known[key]
	return v, found
}

func (s *suspects[K, V]) put(key K, v V) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.known == nil || len(s.known) >= mostDeadly {
		s.known = map[K]V{}
	}
	s.known[key] = v
}

func (s *suspects[K, V]) forget(key K) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.known, key)
}
