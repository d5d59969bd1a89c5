package host

import (
	"sync"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/reply"
	"github.com/tessel-freight/tessel/internal/host/actor"
	"github.com/tessel-freight/tessel/internal/platform/hashmap"
	"github.com/tessel-freight/tessel/internal/platform/prefetch"
)

// listeners has a runner's newly opened commitments whose callers wait, and whom to tell when each is settled.
// An id is here from the acceptance of the step that opens it until that of the step that settles it,
// or for two sweeps at most. So whoever finds it here cannot have missed the settlement.
type listeners struct {
	mu           sync.Mutex
	young, older hashmap.Map[reply.Listener]
}

// OnSettled implements settle.Notifier. A commitment has one listener at most.
func (h *Host) OnSettled(subject, id string, tell reply.Listener) bool {
	l := &h.runnerOf(subject).listeners
	l.mu.Lock()
	defer l.mu.Unlock()
	listener, _ := l.find(hashmap.OfString(id))
	if listener == nil || *listener != nil {
		return false
	}
	*listener = tell
	return true
}

// find returns nils for a commitment that is not here.
func (l *listeners) find(id hashmap.Print) (_ *reply.Listener, in *hashmap.Map[reply.Listener]) {
	for _, in := range [...]*hashmap.Map[reply.Listener]{&l.young, &l.older} {
		if listener := in.Get(id); listener != nil {
			return listener, in
		}
	}
	return nil, nil
}

// age gives up the commitments that were opened before its last call.
func (l *listeners) age() {
	l.mu.Lock()
	oldest := l.older
	l.young, l.older = hashmap.Map[reply.Listener]{}, l.young
	l.mu.Unlock()
	for _, listener := range oldest.From(hashmap.Print{}) {
		if *listener != nil {
			(*listener).Settled(nil, nil)
		}
	}
}

// clear gives up every commitment.
func (l *listeners) clear() {
	l.age()
	l.age()
}

// take acts on a batch of notices, in order. A nil settlement sends its listener to the shard.
func (l *listeners) take(notices []actor.Notice, s *scratch) {
	l.mu.Lock()
	ids := s.prints[:0]
	for _, n := range notices {
		ids = append(ids, hashmap.OfString(n.Commitment))
		l.young.Expect(ids[len(ids)-1])
	}
	s.prints = ids
	for i, id := range ids {
		if notices[i].Opened {
			*l.young.Add(id) = nil
		} else if found, in := l.find(id); found != nil {
			if *found != nil {
				prefetch.Behind(*found, listenerBytes)
				s.told = append(s.told, told{*found, notices[i].Settlement})
			}
			in.Delete(id)
		}
	}
	l.mu.Unlock()
	for _, t := range s.told {
		if t.settlement == nil {
			t.listener.Settled(nil, nil)
		} else {
			t.listener.Settled(t.settlement, &s.Replies)
		}
	}
	s.told = emptied(s.told)
}

// listenerBytes is about the size of the usual one.
const listenerBytes = 320

// told is a listener that is about to hear.
type told struct {
	listener   reply.Listener
	settlement *tesselv1.Settlement
}
