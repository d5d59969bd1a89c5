package decide

import (
	"math/bits"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// A snapshot is due once the tail has passed one of the first two bounds and
// outweighs the state, so that snapshots at most double what is written. The
// third keeps a restore quick when the state is large and the entries small.
const (
	snapshotEntries = 256
	snapshotBytes   = 256 << 10
	MaxTailEntries  = 20_000
	// A slow subject's entries lie far apart on disk, and a restore may need a read
	// for each. So a tail that spans slowSpan is due at slowEntries.
	slowEntries = 16
	slowSpan    = time.Minute
	// Where each event copies the state, a tail is due once its replay would copy this much, which takes about a second.
	maxCopiedBytes = 256 << 20
)

// Tail is the journal since the last snapshot.
type Tail struct {
	Entries, Events, Bytes int
	// First and last are the Unix times of its ends.
	First, Last int64
	// StateBytes is the state's encoded size, and grownBytes that of the entries since it was measured.
	StateBytes, grownBytes int
	// Unless it is sized, the state is measured at its next step. guessed says that its size is only its kind's usual one.
	Sized, Guessed bool
	// Changed says that the weigher has yet to see it as it is.
	Changed bool
	// SnapshotBytes is the last snapshot's size.
	SnapshotBytes int
	// PassedOver says that a newer snapshot was of no use. Until it is replaced, a load needs entries that need not be at hand.
	PassedOver bool
}

// TailAfter is the empty tail of a snapshot, which may be nil.
func TailAfter(snapshot *tesselv1.Snapshot) Tail {
	return Tail{StateBytes: len(snapshot.GetData()), Sized: snapshot != nil, SnapshotBytes: len(snapshot.GetData())}
}

// Add reports whether the tail's size has passed a power of two.
func (t *Tail) Add(entry *tesselv1.Entry, bytes int) (doubled bool) {
	if t.Last = entry.Time.GetSeconds(); t.Entries == 0 {
		t.First = t.Last
	}
	t.Changed, t.Events = t.Changed || len(entry.Events) > 0, t.Events+len(entry.Events)
	t.Entries, t.Bytes, t.grownBytes = t.Entries+1, t.Bytes+bytes, t.grownBytes+bytes
	return bits.Len(uint(t.Bytes)) > bits.Len(uint(t.Bytes-bytes))
}

// Due reports whether it is time for a snapshot.
func (t *Tail) Due() bool {
	slow := t.Entries >= slowEntries && time.Duration(t.Last-t.First)*time.Second >= slowSpan
	return t.PassedOver || t.Entries >= MaxTailEntries || t.Bytes >= max(t.SnapshotBytes, t.StateBytes) && (slow || t.Entries >= snapshotEntries || t.Bytes >= snapshotBytes)
}

// CostlyToCopy reports whether a snapshot is due for a kind whose events each copy the state.
func (t *Tail) CostlyToCopy() bool { return int64(t.Events)*int64(t.StateBytes) >= maxCopiedBytes }
