package host

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/host/decide"
	"github.com/tessel-freight/tessel/internal/platform/hashmap"
)

// standby is the state of a subject that runs elsewhere, as of some entry. If the subject comes here, its load reads only
// the entries since then. The shard checks the entry's hash, so a standby that is stale or wrong costs only time.
// Whoever has claimed it may use its other fields. See journal/warm-successor.md.
type standby struct {
	claimed atomic.Bool
	// view has only a state, its place in the journal and the forms of its events.
	view *decide.View
	tail tail
	// steppedAt is about when the subject last took a step.
	steppedAt time.Duration
	bytes     int64
	// unweighed says that its table lists it as such.
	unweighed bool
}

// standbyBytes is as incarnationBytes.
const standbyBytes = 2 * 320

// standbys has one shard's.
type standbys struct {
	// total is the weight of all of the host's.
	total *atomic.Int64

	mu  sync.Mutex
	all hashmap.Map[*standby]
	// unweighed has the subjects of those that have changed since they were measured.
	unweighed []string
}

// claim returns a subject's standby, or nil. It says whether there is one, since another may have claimed it.
func (s *standbys) claim(id hashmap.Print) (_ *standby, exists bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	found := s.all.Get(id)
	if found == nil || (*found).claimed.Swap(true) {
		return nil, found != nil
	}
	return *found, true
}

// add returns a new standby, claimed, or nil if the subject has one.
func (s *standbys) add(id hashmap.Print) *standby {
	s.mu.Lock()
	defer s.mu.Unlock()
	place := s.all.Add(id)
	if *place != nil {
		return nil
	}
	*place = new(standby)
	(*place).claimed.Store(true)
	return *place
}

// release ends a claim. A standby that has no view any more is dropped. kept may be nil.
func (s *standbys) release(id hashmap.Print, kept *standby) {
	switch {
	case kept == nil:
	case kept.view == nil:
		s.total.Add(-kept.bytes)
		s.mu.Lock()
		defer s.mu.Unlock()
		s.all.Delete(id)
	default:
		if bytes := int64(standbyBytes + 2*kept.tail.stateBytes); bytes != kept.bytes {
			s.total.Add(bytes - kept.bytes)
			kept.bytes = bytes
		}
		kept.claimed.Store(false)
	}
}

// trim looks at a page of standbys from a key on, and drops those that match. It returns the next page's key, which is zero after the last.
func (s *standbys) trim(from hashmap.Print, most int, unwanted func(*standby) bool) (next hashmap.Print) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var dropped []hashmap.Print
	for id, found := range s.all.From(from) {
		if most--; most < 0 {
			next = id
			break
		}
		if kept := *found; kept.claimed.Swap(true) {
			continue
		} else if unwanted(kept) {
			s.total.Add(-kept.bytes)
			dropped = append(dropped, id)
		} else {
			kept.claimed.Store(false)
		}
	}
	for _, id := range dropped {
		s.all.Delete(id)
	}
	return next
}

func (s *standbys) count() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.all.Len()
}

// sweepStandbys drops those of subjects that have long been idle. It takes a few sweeps to go round many.
func (t *table) sweepStandbys() {
	since := time.Duration(t.host.sweptAt.Load()) - t.host.memory.Idle
	for range min(t.standbys.count()/sweepBatch+1, standbyPages) {
		t.standbysSweptTo = t.standbys.trim(t.standbysSweptTo, sweepBatch, func(s *standby) bool { return s.steppedAt < since })
	}
}

// standbyPages bounds one sweep of one shard's standbys.
const standbyPages = 16

// standbyRoom is what the awake subjects and the standbys leave of the host's budget. Awake subjects go first.
func (h *Host) standbyRoom() int64 { return h.memory.Bytes - h.bytes.Load() - h.standbyBytes.Load() }

// shedStandbys drops some from each shard in turn, until they fit.
func (h *Host) shedStandbys() {
	for left := true; left && h.standbyRoom() < 0; {
		left = false
		for _, t := range h.tables {
			before := t.standbys.count()
			t.standbys.trim(hashmap.Random(), before/64+1, func(*standby) bool { return h.standbyRoom() < 0 })
			left = left || t.standbys.count() < before
		}
	}
}

// adopt gives a standby the state of a subject that this host had, and that has gone on elsewhere from a hash.
func (t *table) adopt(id string, from []byte, s *standby) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if a := t.subjects.find(id); a != nil && a.idle && a.work == nil && a.view != nil && a.view.EndsAt(from) {
		s.view, s.tail = a.view.Standby(), a.tail
		t.evict(a)
	}
}

// standBy keeps the state of a subject whose run has ended, since the subject may well come back. Its view must not be used again.
func (a *incarnation) standBy() {
	t, id := a.table, hashmap.OfString(a.id)
	if t.host.provisional != nil || a.view == nil || !a.view.Whole() {
		return
	}
	if s := t.standbys.add(id); s != nil {
		s.view, s.tail, s.steppedAt = a.view.Standby(), a.tail, time.Duration(t.host.sweptAt.Load())
		t.standbys.release(id, s)
	}
}
