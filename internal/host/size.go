package host

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/host/decide"
)

// Only encoding a state tells its size, and that can cost more than all else in a takeover. So a state that was built
// from events is at first taken to be like those of its kind before it, until the weigher comes (weigh.go).

// A state is measured after a step once it may have grown by much: when its entries since the last time have
// measureBytes and half its size, or their events have taken measureTime and about as long as encoding it takes.
const (
	measureBytes = 2 << 10
	measureTime  = 100 * time.Microsecond
	encodeByte   = 10 * time.Nanosecond
)

// sampleEvery is how many states of a kind may be built before one is measured at its next step, so that a burst of unusual ones is soon noticed.
const sampleEvery = 16

// usualSize is what a kind's states have lately weighed when they were first measured.
type usualSize struct {
	bytes atomic.Int64
	known atomic.Bool
	built atomic.Uint64
}

// note rises at once and falls slowly, since too low a guess costs more than too high a one.
func (u *usualSize) note(bytes int) {
	u.bytes.Store(max(int64(bytes), u.bytes.Load()/2))
	u.known.Store(true)
}

// guess stands in for measuring a state that has just been built, from nothing or from a snapshot.
func (t *tail) guess(k *hostedKind, view *decide.View) {
	if !t.worthMeasuring(view, true) {
		return
	}
	view.ForgetApplying()
	t.stateBytes, t.grownBytes, t.guessed, t.changed = max(t.stateBytes, int(k.size.bytes.Load())), 0, true, true
	t.sized = k.size.known.Load() && k.size.built.Add(1)%sampleEvery != 0
}

// worthMeasuring reports whether the state's size may be far from what is known. doubled says whether to go by its entries' size too.
func (t *tail) worthMeasuring(view *decide.View, doubled bool) bool {
	return !t.sized || doubled && t.grownBytes >= max(measureBytes, t.stateBytes/2) ||
		view.Applying() >= max(measureTime, time.Duration(t.stateBytes)*encodeByte)
}

// note takes the size of a state from the result of encoding it.
func (t *tail) note(k *hostedKind, snapshot *tesselv1.Snapshot, err error) {
	if err == nil {
		t.stateBytes = len(snapshot.Data)
	} else if size, tooLarge := errors.AsType[decide.StateTooLargeError](err); tooLarge {
		t.stateBytes = int(size)
	}
	if t.guessed || !t.sized {
		k.size.note(t.stateBytes)
	}
	t.sized, t.guessed, t.changed, t.grownBytes = true, false, false, 0
}

// measure reports whether the view may still be used.
func (t *table) measure(k *hostedKind, id string, view *decide.View, into *tail) (usable bool) {
	snapshot, err := t.encodeState(id, view)
	t.stashState(id, view, into, snapshot)
	into.note(k, snapshot, err)
	return !errors.Is(err, errGivenUp)
}
