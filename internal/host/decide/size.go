package decide

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// Only encoding a state tells its size, and that can cost more than all else in a takeover. So a state that was built
// from events is at first taken to be like those of its kind before it, until the weigher comes (package host).

// A state is measured after a step once it may have grown by much: when its entries since the last time have
// measureBytes and half its size, or their events have taken measureTime and about as long as encoding it takes.
const (
	measureBytes = 2 << 10
	measureTime  = 100 * time.Microsecond
	encodeByte   = 10 * time.Nanosecond
)

// Most kinds' states keep their size however long their journals get, and to measure one in a step holds up its whole shard.
// So once steadyAfter measurements in a row have found that, it takes steadyBytes of entries, until any state of the kind is seen to grow.
const (
	steadyAfter = 64
	steadyBytes = 64 << 10
	// A state keeps its size if it grows by no more than steadySlack, and one part in steadyParts of its entries.
	steadySlack, steadyParts = 64, 16
)

// sampleEvery is how many states of a kind may be built before one is measured at its next step, so that a burst of unusual ones is soon noticed.
const sampleEvery = 16

// UsualSize is what a kind's states have lately weighed when they were first measured.
type UsualSize struct {
	bytes atomic.Int64
	known atomic.Bool
	built atomic.Uint64
	// steady counts measurements, up to about steadyAfter.
	steady atomic.Int32
}

// noteGrowth takes how much a state has grown by, with so many bytes of entries.
func (u *UsualSize) noteGrowth(grown, entryBytes int) {
	switch steady := u.steady.Load(); {
	case grown > steadySlack+entryBytes/steadyParts:
		u.steady.Store(0)
	case entryBytes >= measureBytes && steady < steadyAfter:
		u.steady.Add(1)
	}
}

// measureAfter is how many bytes of entries make a state worth measuring.
func (u *UsualSize) measureAfter() int {
	if u.steady.Load() >= steadyAfter {
		return steadyBytes
	}
	return measureBytes
}

// note rises at once and falls slowly, since too low a guess costs more than too high a one.
func (u *UsualSize) note(bytes int) {
	u.bytes.Store(max(int64(bytes), u.bytes.Load()/2))
	u.known.Store(true)
}

// Guess stands in for measuring a state that has just been built, from nothing or from a snapshot.
func (t *Tail) Guess(usual *UsualSize, view *View) {
	if !t.WorthMeasuring(usual, view, true) {
		return
	}
	view.ForgetApplying()
	t.StateBytes, t.grownBytes, t.Guessed, t.Changed = max(t.StateBytes, int(usual.bytes.Load())), 0, true, true
	t.Sized = usual.known.Load() && usual.built.Add(1)%sampleEvery != 0
}

// WorthMeasuring reports whether the state's size may be far from what is known. doubled says whether to go by its entries' size too.
func (t *Tail) WorthMeasuring(usual *UsualSize, view *View, doubled bool) bool {
	return !t.Sized || doubled && t.grownBytes >= max(usual.measureAfter(), t.StateBytes/2) ||
		view.Applying() >= max(measureTime, time.Duration(t.StateBytes)*encodeByte)
}

// Measured takes the size of a state from the result of encoding it.
func (t *Tail) Measured(usual *UsualSize, snapshot *tesselv1.Snapshot, err error) {
	before := t.StateBytes
	if err == nil {
		t.StateBytes = len(snapshot.Data)
	} else if size, tooLarge := errors.AsType[StateTooLargeError](err); tooLarge {
		t.StateBytes = int(size)
	}
	if t.Guessed || !t.Sized {
		usual.note(t.StateBytes)
	} else {
		usual.noteGrowth(t.StateBytes-before, t.grownBytes)
	}
	t.Sized, t.Guessed, t.Changed, t.grownBytes = true, false, false, 0
}

// Bytes is 0 until a state has been measured.
func (u *UsualSize) Bytes() int64 { return u.bytes.Load() }

// A state sits out one round of weighing for each roundBytes of its size. Its subject waits while it is
// encoded, and what is large already cannot grow by a large part unnoticed (WorthMeasuring).
const roundBytes = 16 << 10

// SitsOut goes by the subject too, so that large states which began together are not encoded together.
func (t *Tail) SitsOut(id string, round uint64) bool {
	rounds := uint64(t.StateBytes/roundBytes + 1)
	return rounds > 1 && !t.Guessed && (round+xxhash.Sum64String(id))%rounds != 0
}
