package actor

import (
	"errors"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/host/crashguard"
	"github.com/tessel-freight/tessel/internal/host/decide"
)

// grow accounts for a step that was just proposed. A snapshot of unsaved state
// is safe: it follows its step to the shard, which checks its hash.
func (a *Subject) grow(step *decide.Step) {
	doubled, states := a.tail.Add(&step.Entry, len(step.Raw)), a.shard.States
	due := a.tail.Due() || a.Kind.CopiesState && a.tail.CostlyToCopy()
	if due && states.HasRoomForSnapshot(&a.tail) && !states.HoldsBackSnapshot(a.ID, a.Kind, a.view, a.tail.Entries) {
		a.snapshot()
	} else if a.tail.WorthMeasuring(&a.Kind.Size, a.view, doubled) {
		if a.scratch.Worker.Flush(false); !states.Measure(a.Kind, a.ID, a.view, &a.tail) {
			a.discard()
		}
	}
}

func (a *Subject) snapshot() {
	if a.scratch.Worker.Flush(false); !a.shard.States.Snapshot(a.Kind, a.ID, a.view, &a.tail) {
		a.discard()
	}
}

func (a *Subject) audited(found *tesselv1.Provenance) {
	switch l, view := a.Kind.Lineage, a.view; {
	case view == nil && a.loading != nil:
		a.emit(AuditLater{a.ID, a.Kind})
	case view == nil, !l.Unchecked(view.Provenance), l.Outdated(view.Provenance):
	case found == nil:
		a.emit(AuditLater{a.ID, a.Kind})
	default:
		view.Provenance = found
	}
}

// Measured ends a turn in which another goroutine has encoded the state. If that hangs, it keeps the view.
func (a *Subject) Measured(snapshot *tesselv1.Snapshot, err error, s *Scratch) (lostView bool) {
	a.enter(s)
	if a.tail.Measured(&a.Kind.Size, snapshot, err); errors.Is(err, crashguard.ErrGivenUp) {
		a.discard()
		lostView = true
	}
	a.weigh()
	a.exit()
	return lostView
}

// Subjects are weighed by their encoded sizes. subjectBytes is about what an idle one costs apart from its id and its
// state. It is twice the subject's size, since the heap may grow by as much as holds pointers before it is collected.
const subjectBytes = 2 * 400

// weigh brings the host's estimate of its memory up to date.
func (a *Subject) weigh() {
	bytes := int64(subjectBytes + len(a.ID))
	if a.view != nil {
		// Decoded data takes about twice the room of encoded.
		bytes += 2 * int64(a.tail.StateBytes*a.view.Copies()+a.view.Bytes())
	}
	a.scratch.Counts.Bytes, a.bytes = a.scratch.Counts.Bytes+bytes-a.bytes, bytes
}
