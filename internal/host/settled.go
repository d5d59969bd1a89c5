package host

import (
	"sync"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/reply"
	"github.com/tessel-freight/tessel/internal/platform/hashmap"
)

// listeners has a table's newly opened commitments whose callers wait, and whom to tell when each is settled.
// An id is here from the acceptance of the step that opens it until that of the step that settles it,
// or for two sweeps at most. So whoever finds it here cannot have missed the settlement.
type listeners struct {
	mu           sync.Mutex
	young, older hashmap.Map[reply.Listener]
}

// OnSettled implements settle.Notifier. A commitment has one listener at most.
func (h *Host) OnSettled(subject, id string, tell reply.Listener) bool {
	l := &h.table(subject).listeners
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

// noteSaved takes an accepted step, before its request is answered.
func (l *listeners) noteSaved(f *flight, replies *reply.Buffer) {
	for _, change := range f.changes {
		switch c := change.Change.(type) {
		case *tesselv1.CommitmentChange_Open:
			if r := f.request; r != nil && (r.awaits || !r.repeats.empty()) {
				l.open(change.Id)
			}
		case *tesselv1.CommitmentChange_Settle:
			l.tell(change.Id, c.Settle, replies)
		}
	}
}

func (l *listeners) open(id string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	*l.young.Add(hashmap.OfString(id)) = nil
}

// tell forgets a commitment. A nil settlement sends its listener to the shard.
func (l *listeners) tell(id string, s *tesselv1.Settlement, replies *reply.Buffer) {
	var listener reply.Listener
	key := hashmap.OfString(id)
	l.mu.Lock()
	if found, in := l.find(key); found != nil {
		listener = *found
		in.Delete(key)
	}
	l.mu.Unlock()
	if listener != nil {
		listener.Settled(s, replies)
	}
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

// giveUpOwed is for a view that is about to be dropped. Its commitments may be settled where this host does not see it.
func (a *incarnation) giveUpOwed() {
	if a.view == nil || !a.view.Owes() {
		return
	}
	for _, c := range a.view.Owed(func(*tesselv1.Commitment) bool { return true }) {
		a.table.listeners.tell(c.Id, nil, nil)
	}
}

// giveUpChanged is for a step that was refused, of which a late copy may yet be saved, or whose view is gone.
func (l *listeners) giveUpChanged(changes []*tesselv1.CommitmentChange) {
	for _, change := range changes {
		l.tell(change.Id, nil, nil)
	}
}
