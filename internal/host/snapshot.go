package host

import (
	"errors"
	"math/bits"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/decide"
)

// A snapshot is due once the tail has passed one of the first two bounds and
// outweighs the state, so that snapshots at most double what is written. The
// third keeps a restore quick when the state is large and the entries small.
const (
	snapshotEntries = 256
	snapshotBytes   = 256 << 10
	maxTailEntries  = 20_000
	// A slow subject's entries lie far apart on disk, and a restore may need a read
	// for each. So a tail that spans slowSpan is due at slowEntries.
	slowEntries = 16
	slowSpan    = time.Minute
)

// A state is measured at first, and again once it may have grown by much: when its tail has measureBytes and half its size,
// or its events have taken measureTime and about as long as encoding it takes. What they build more quickly is found later (weigh.go).
const (
	measureBytes = 2 << 10
	measureTime  = 100 * time.Microsecond
	encodeByte   = 10 * time.Nanosecond
)

// Callers' steps queue behind snapshots. So while this many bytes of them are on their way, others are put off to their subjects' next steps.
const (
	shardSnapshotBytes = 1 << 20
	hostSnapshotBytes  = 4 << 20
)

// tail is the journal since the last snapshot.
type tail struct {
	entries, bytes int
	// first and last are the Unix times of its ends.
	first, last int64
	// stateBytes is the state's encoded size when it was last measured.
	stateBytes int
	measured   bool
	// changed says that events were applied since then.
	changed bool
	// snapshotBytes is the last snapshot's size.
	snapshotBytes int
	// passedOver says that a newer snapshot was of no use. Until it is replaced, a load needs entries that need not be at hand.
	passedOver bool
}

// tailAfter is the empty tail of a snapshot, which may be nil.
func tailAfter(snapshot *tesselv1.Snapshot) tail {
	return tail{stateBytes: len(snapshot.GetData()), measured: snapshot != nil, snapshotBytes: len(snapshot.GetData())}
}

// add reports whether the tail's size has passed a power of two.
func (t *tail) add(entry *tesselv1.Entry, bytes int) (doubled bool) {
	if t.last = entry.Time.GetSeconds(); t.entries == 0 {
		t.first = t.last
	}
	t.changed = t.changed || len(entry.Events) > 0
	t.entries, t.bytes = t.entries+1, t.bytes+bytes
	return bits.Len(uint(t.bytes)) > bits.Len(uint(t.bytes-bytes))
}

func (t *tail) due() bool {
	slow := t.entries >= slowEntries && time.Duration(t.last-t.first)*time.Second >= slowSpan
	return t.passedOver || t.entries >= maxTailEntries || t.bytes >= max(t.snapshotBytes, t.stateBytes) && (slow || t.entries >= snapshotEntries || t.bytes >= snapshotBytes)
}

// worthMeasuring reports whether the state's size may be far from what is known. grown says whether to go by the tail's size too.
func (t *tail) worthMeasuring(view *decide.View, grown bool) bool {
	return !t.measured || grown && t.bytes >= max(measureBytes, t.stateBytes/2) ||
		view.Applying() >= max(measureTime, time.Duration(t.stateBytes)*encodeByte)
}

// note takes the size of a state from the result of encoding it.
func (t *tail) note(snapshot *tesselv1.Snapshot, err error) {
	t.measured, t.changed = true, false
	if size, tooLarge := errors.AsType[decide.StateTooLargeError](err); tooLarge {
		t.stateBytes = int(size)
	} else if err == nil {
		t.stateBytes = len(snapshot.Data)
	}
}

// measure does so if that is worth it, and reports whether the view may still be used.
func (t *table) measure(id string, view *decide.View, into *tail, grown bool) (usable bool) {
	return !into.worthMeasuring(view, grown) || t.measureNow(id, view, into)
}

func (t *table) measureNow(id string, view *decide.View, into *tail) (usable bool) {
	snapshot, err := t.encodeState(id, view)
	into.note(snapshot, err)
	return !errors.Is(err, errGivenUp)
}

// grow accounts for a step that was just submitted. A snapshot of unsaved state
// is safe: it follows its step to the shard, which checks its hash.
func (a *incarnation) grow(step *decide.Step) {
	doubled := a.tail.add(&step.Entry, len(step.Raw))
	if a.tail.due() && a.table.hasRoomForSnapshot(&a.tail) {
		a.snapshot()
	} else if !a.table.measure(a.id, a.view, &a.tail, doubled) {
		a.discard()
	}
}

// hasRoomForSnapshot lets no other shard, which may be stuck, keep a tail growing for ever.
func (t *table) hasRoomForSnapshot(of *tail) bool {
	long := of.entries >= maxTailEntries || of.bytes >= 2*max(hostSnapshotBytes, of.stateBytes)
	return t.snapshotting.Load() < shardSnapshotBytes && (long || t.host.snapshotting.Load() < hostSnapshotBytes)
}

func (a *incarnation) snapshot() {
	h := a.table.host
	snapshot, err := a.table.encodeState(a.id, a.view)
	if errors.Is(err, errGivenUp) {
		a.discard()
	}
	if err != nil {
		h.log.Error("a subject cannot take a snapshot, so its restores grow slower", "subject", a.id, "error", err)
		a.tail = tail{stateBytes: a.tail.stateBytes, snapshotBytes: 2 * a.tail.bytes}
		a.tail.note(nil, err)
		return
	}
	a.tail = tailAfter(snapshot)
	a.table.saveSnapshot(a.id, snapshot)
}

// saveSnapshot returns a channel that is closed once the shard has answered.
func (t *table) saveSnapshot(id string, snapshot *tesselv1.Snapshot) <-chan struct{} {
	answered := make(chan struct{})
	save := &pb.SaveSnapshot{Subject: id, Snapshot: snapshot}
	bytes := int64(len(snapshot.Data))
	t.snapshotting.Add(bytes)
	t.host.snapshotting.Add(bytes)
	t.submit(&pb.Command{Command: &pb.Command_Snapshot{Snapshot: save}}, func(result *pb.Result) {
		t.snapshotting.Add(-bytes)
		t.host.snapshotting.Add(-bytes)
		if result.Verdict == pb.Verdict_ACCEPTED {
			t.host.snapshots.Add(1)
		}
		close(answered)
	})
	return answered
}

// encodeState leaves the view to the encoder if it returns errGivenUp.
func (t *table) encodeState(id string, view *decide.View) (*tesselv1.Snapshot, error) {
	if p := t.host.provisional; p != nil {
		if deadly := p.Encoding(); deadly != nil {
			return nil, deadly
		}
		defer p.Encoded()
	} else if deadly := t.barLingering(id, EncoderSuspect); deadly != nil {
		return nil, deadly
	}
	var snapshot *tesselv1.Snapshot
	var failure error
	if err := t.runErrand(errand{id, encoded}, nil, func() uint64 { return EncoderSuspect }, func(calls *decide.Calls) {
		calls.Do(func() { snapshot, failure = view.Snapshot() })
	}); err != nil {
		return nil, err
	}
	return snapshot, failure
}
