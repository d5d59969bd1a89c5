package host

import (
	"sync"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/reply"
)

// listeners has a table's newly opened commitments whose callers wait, and whom to tell when each is settled.
// An id is here from the acceptance of the step that opens it until that of the step that settles it,
// or for two sweeps at most. So whoever finds it here cannot have missed the settlement.
type listeners struct {
	mu           sync.Mutex
	young, older map[string]reply.Listener
}

// OnSettled implements settle.Notifier. A commitment has one listener at most.
func (h *Host) OnSettled(subject, id string, tell reply.Listener) bool {
	l := &h.table(subject).listeners
	l.mu.Lock()
	defer l.mu.Unlock()
	earlier, in := l.find(id)
	if in == nil || earlier != nil {
		return false
	}
	in[id] = tell
	return true
}

// find returns no map for a commitment that is not here.
func (l *listeners) find(id string) (_ reply.Listener, in map[string]reply.Listener) {
	for _, in := range [...]map[string]reply.Listener{l.young, l.older} {
		if listener, found := in[id]; found {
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
	if l.young == nil {
		l.young = map[string]reply.Listener{}
	}
	l.young[id] = nil
}

// tell forgets a commitment. A nil settlement sends its listener to the shard.
func (l *listeners) tell(id string, s *tesselv1.Settlement, replies *reply.Buffer) {
	l.mu.Lock()
	listener, in := l.find(id)
	delete(in, id)
	l.mu.Unlock()
	if listener != nil {
		listener.Settled(s, replies)
	}
}

// age gives up the commitments that were opened before its last call.
func (l *listeners) age() {
	l.mu.Lock()
	oldest := l.older
	l.young, l.older = nil, l.young
	l.mu.Unlock()
	for _, listener := range oldest {
		if listener != nil {
			listener.Settled(nil, nil)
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
