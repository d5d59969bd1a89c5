package standby

import (
	"strings"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/host/decide"
	"github.com/tessel-freight/tessel/internal/platform/hashmap"
	"github.com/tessel-freight/tessel/internal/platform/prefetch"
)

// Standby is the state of a subject that runs elsewhere, as of some entry. If the subject comes here, its load reads only
// the entries since then. The shard checks the entry's hash, so a standby that is stale or wrong costs only time.
// See journal/warm-successor.md.
type Standby struct {
	subject string
	kind    *followedKind
	// One that was dropped stays claimed.
	claimed atomic.Bool
	// place is its index in its kind's list, or -1 once it was dropped. The lock of its standbys guards it.
	place int32

	// The rest belongs to whoever has claimed it.

	// View has only a state, its place in the journal and the forms of its events.
	View *decide.View
	Tail decide.Tail
	// steppedAt is about when the subject last took a step.
	steppedAt time.Duration
	bytes     int64
	// unweighed says that its shard lists it as such.
	unweighed bool
}

const (
	// overheadBytes is as incarnationBytes.
	overheadBytes = 2 * 320
	// The memory of fetchedAtOnce states is fetched together.
	fetchedAtOnce = 32
	// A load waits up to claimWait for a standby that is being followed or weighed, as a busy subject's often is.
	claimWait, claimPoll = 20 * time.Millisecond, 500 * time.Microsecond
)

func (s *Standby) claim() bool { return !s.claimed.Swap(true) }

// claim returns a subject's standby, or nil. It says whether there is one, since another may have claimed it.
func (t *Shard) claim(id hashmap.Print) (_ *Standby, exists bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	found := t.all.Get(id)
	if found == nil || !(*found).claim() {
		return nil, found != nil
	}
	return *found, true
}

// ClaimAtOnce is Claim, but also returns nil rather than wait.
func (t *Shard) ClaimAtOnce(subject string) *Standby {
	s, _ := t.claim(hashmap.OfString(subject))
	return s
}

// Claim returns a subject's standby for a load, or nil. Release must follow.
func (t *Shard) Claim(subject string) *Standby {
	for id, began := hashmap.OfString(subject), time.Now(); ; time.Sleep(claimPoll) {
		if found, exists := t.claim(id); found != nil || !exists || time.Since(began) >= claimWait {
			return found
		}
	}
}

// add returns a new standby, claimed, or nil if the subject has one.
func (t *Shard) add(k *followedKind, subject string) *Standby {
	t.mu.Lock()
	defer t.mu.Unlock()
	place := t.all.Add(hashmap.OfString(subject))
	if *place != nil {
		return nil
	}
	added := &Standby{subject: strings.Clone(subject), kind: k, place: int32(len(t.byKind[k]))}
	added.claimed.Store(true)
	if t.byKind == nil {
		t.byKind = map[*followedKind][]*Standby{}
	}
	*place, t.byKind[k] = added, append(t.byKind[k], added)
	k.standing.count.Add(1)
	return added
}

// Release ends a claim. A standby that has no view any more is dropped. kept may be nil.
func (t *Shard) Release(kept *Standby) {
	switch {
	case kept == nil:
	case kept.View == nil:
		t.mu.Lock()
		defer t.mu.Unlock()
		t.drop(kept)
	default:
		t.reweigh(kept, int64(overheadBytes+2*kept.Tail.StateBytes))
		if kept.Tail.Changed && !kept.unweighed {
			kept.unweighed = true
			t.weighLater(kept)
		}
		kept.claimed.Store(false)
	}
}

func (t *Shard) reweigh(kept *Standby, bytes int64) {
	if change := bytes - kept.bytes; change != 0 {
		t.set.bytes.Add(change)
		kept.kind.standing.bytes.Add(change)
		kept.bytes = bytes
	}
}

// drop needs the lock and the claim.
func (t *Shard) drop(gone *Standby) {
	list := t.byKind[gone.kind]
	last := len(list) - 1
	list[gone.place], list[last].place = list[last], gone.place
	list[last], t.byKind[gone.kind] = nil, list[:last]
	t.all.Delete(hashmap.OfString(gone.subject))
	t.reweigh(gone, 0)
	gone.kind.standing.count.Add(-1)
	gone.place, gone.View = -1, nil
}

func (t *Shard) weighLater(changed *Standby) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if changed.place >= 0 {
		t.unweighed = append(t.unweighed, changed)
	}
}

func (t *Shard) takeUnweighed() (changed []*Standby) {
	t.mu.Lock()
	defer t.mu.Unlock()
	changed, t.unweighed = t.unweighed, make([]*Standby, 0, len(t.unweighed))
	return changed
}

// expect finds the standbys of up to fetchedAtOnce steps, and starts to fetch what each step will touch.
// It holds the lock, so that no load meets its brief claims.
func (t *Shard) expect(steps []followedStep) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := range steps {
		t.all.Expect(steps[i].id)
	}
	for i := range steps {
		if kept := t.all.Get(steps[i].id); kept != nil {
			steps[i].standby = *kept
			prefetch.Value(*kept)
		}
	}
	for depth := range 2 {
		for i := range steps {
			if kept := steps[i].standby; kept != nil && (depth == 0 || len(steps[i].entry.Events) > 0) {
				kept.prefetchView(depth)
			}
		}
	}
}

func (s *Standby) prefetchView(depth int) {
	if s.claim() {
		s.View.Prefetch(depth)
		s.claimed.Store(false)
	}
}

// prefetch is expect for standbys that are about to be weighed.
func (t *Shard) prefetch(some []*Standby) {
	for _, kept := range some {
		prefetch.Value(kept)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for depth := range 2 {
		for _, kept := range some {
			kept.prefetchView(depth)
		}
	}
}
