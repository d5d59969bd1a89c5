// Package decide turns a subject's inputs into journal entries. It has no
// goroutines, clocks or I/O: package host tells it what happened and when, and
// saves what it returns.
package decide

import (
	"fmt"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/platform/prefetch"
	"github.com/tessel-freight/tessel/internal/shard"
)

// View is a subject as it will stand once every step decided so far is saved.
type View struct {
	subject  string
	position uint64
	hash     chain.Hash
	epoch    uint64
	run      uint64
	// begins is set until the epoch's first step is decided.
	begins *tesselv1.Begin
	// spoiled means that the view holds changes that no entry records.
	spoiled bool
	// tampered is the same for a handler's changes, which leave the step sound.
	tampered bool
	// suspectsEncoder means that the next encoding may be what killed an earlier host.
	suspectsEncoder bool
	// forms has the events that the shard is known to list, if marksForms is set.
	marksForms bool
	forms      kind.Forms

	// applying is how long events have taken since the state was last encoded.
	applying time.Duration

	// Provenance is the state's. It is shared, and so never changed in place.
	Provenance *tesselv1.Provenance

	state  kind.State
	owed   owed
	timers map[string]*tesselv1.SetTimer
	timerCounts
	// undatedTimers spares other subjects a search for them.
	undatedTimers int
}

// amount is a number of things, and their encoded size.
type amount struct{ count, bytes int32 }

// timerCounts has the questions' timers apart from the others, since they have their own limit.
type timerCounts struct{ plain, questions amount }

func (c *timerCounts) add(timer *tesselv1.Timer, sign int32) {
	sum := &c.plain
	if timer.Question != nil {
		sum = &c.questions
	}
	sum.count, sum.bytes = sum.count+sign, sum.bytes+sign*int32(timer.SizeVT())
}

// NewView starts from an image, for a run that holds the subject or, if it is
// vacant, will begin the next epoch. Without Restore it can only be handed over.
func NewView(subject string, run uint64, image *pb.Image) *View {
	v := &View{subject: subject, position: image.Position, hash: chain.Origin(subject), epoch: image.Authority.GetEpoch(), run: run}
	if image.Position > 0 {
		copy(v.hash[:], image.Hash)
	}
	if image.Authority.GetHolder() == nil {
		v.epoch, v.begins = max(v.epoch, image.EpochFloor)+1, &tesselv1.Begin{Takeover: image.Takeover}
	}
	for _, c := range image.Commitments {
		v.owed.put(c)
	}
	for _, timer := range image.Timers {
		v.putTimer(timer)
	}
	return v
}

// Restore sets the state from a snapshot, or to that of a new subject if it is nil.
func (v *View) Restore(k kind.Kind, snapshot *tesselv1.Snapshot) (err error) {
	defer rescue(&err)
	if snapshot == nil {
		v.state = k.New()
		return nil
	}
	if err := kind.CheckSnapshot(k, snapshot); err != nil {
		return err
	}
	if beginner, is := k.(kind.Beginner); is && snapshot.Beginning {
		v.state, err = beginner.Begin(snapshot.Version, snapshot.Data)
		return err
	}
	v.state, err = k.Restore(snapshot.Version, snapshot.Data)
	return err
}

// MarkNewForms has each step say whether it records an event, or a version of one, that is not among those listed.
func (v *View) MarkNewForms(listed kind.Forms) { v.marksForms, v.forms = true, listed }

// processStart makes a reading of the clock half as costly as time.Now.
var processStart = time.Now()

// Apply folds the events of the entry at position into the state.
func (v *View) Apply(position uint64, events []*tesselv1.Event) (err error) {
	defer rescue(&err)
	began := time.Since(processStart)
	for _, event := range events {
		if err := v.state.Apply(position, event); err != nil {
			return fmt.Errorf("event %q: %w", event.Type, err)
		}
	}
	v.applying += time.Since(processStart) - began
	return nil
}

// Applying is how long events have taken since the state was last encoded. A state cannot grow much in little time.
func (v *View) Applying() time.Duration { return v.applying }

// SuspectEncoder says whether the next encoding must be under a probe, and returns what was said before.
func (v *View) SuspectEncoder(is bool) (was bool) {
	was, v.suspectsEncoder = v.suspectsEncoder, is
	return was
}

// ForgetApplying starts that count anew.
func (v *View) ForgetApplying() { v.applying = 0 }

// StateTooLargeError is the size of a state that no snapshot holds.
type StateTooLargeError int

func (e StateTooLargeError) Error() string {
	return fmt.Sprintf("the state has %d bytes; the limit is %d", int(e), limits.SnapshotBytes)
}

// Snapshot encodes the state as of the newest step.
func (v *View) Snapshot() (_ *tesselv1.Snapshot, err error) {
	defer rescue(&err)
	v.applying = 0
	form, data, err := v.state.Snapshot()
	if err != nil {
		return nil, err
	}
	if len(data) > limits.SnapshotBytes {
		return nil, StateTooLargeError(len(data))
	}
	return &tesselv1.Snapshot{
		Position: v.position, Hash: slices.Clone(v.hash[:]),
		Version: form, Data: data, Checksum: chain.Checksum(data), TesselVersion: version.Current,
	}, nil
}

// Prefetch implements prefetch.Chain, with two depths.
func (v *View) Prefetch(depth int) {
	if depth == 0 {
		prefetch.Value(v)
	} else if v != nil {
		prefetch.Held(v.state)
	}
}

// Begins reports whether the next step will begin an epoch.
func (v *View) Begins() bool { return v.begins != nil }

// Spoiled reports whether the view must be thrown away and loaded again.
func (v *View) Spoiled() bool { return v.spoiled || v.tampered }

// Bytes is the encoded size of the unsettled commitments and the timers.
func (v *View) Bytes() int {
	return v.owed.bytes + int(v.plain.bytes+v.questions.bytes) + (v.owed.count+len(v.timers))*itemBytes
}

// Copies is how many the state keeps of itself.
func (v *View) Copies() int {
	if twinned, is := v.state.(kind.Twinned); is {
		return twinned.Copies()
	}
	return 1
}

// itemBytes is about what even the smallest commitment or timer adds.
const itemBytes = 200

// Owes reports whether any commitment is unsettled.
func (v *View) Owes() bool { return v.owed.count > 0 }

// Commitment returns a commitment, or nil unless it is unsettled.
func (v *View) Commitment(id string) *tesselv1.Commitment { return v.owed.get(id) }

// Owed returns the unsettled commitments that match, oldest first.
func (v *View) Owed(match func(*tesselv1.Commitment) bool) []*tesselv1.Commitment {
	return v.oldest(v.owed.count, match)
}

// oldest is Owed, up to a number.
func (v *View) oldest(most int, match func(*tesselv1.Commitment) bool) (found []*tesselv1.Commitment) {
	for _, c := range v.owed.list {
		if c != nil && match(c) {
			found = append(found, c)
			if len(found) == most {
				break
			}
		}
	}
	return found
}

func (v *View) putTimer(set *tesselv1.SetTimer) {
	v.dropTimer(set.Timer.Name)
	if set.Timer.Due == nil {
		return
	}
	if v.timers == nil {
		v.timers = map[string]*tesselv1.SetTimer{}
	}
	v.timers[set.Timer.Name] = set
	if v.add(set.Timer, 1); set.Undated != nil {
		v.undatedTimers++
	}
}

func (v *View) endEcho(ruling *tesselv1.EchoEnding) {
	for name, set := range v.timers {
		if ended := shard.Ended(set, ruling); ended != nil {
			v.timers[name] = ended
		}
	}
	for _, c := range v.Owed(func(c *tesselv1.Commitment) bool { return c.EchoMs > 0 }) {
		if ended := shard.EndedHarmless(c, ruling); ended != nil {
			v.owed.put(ended)
		}
	}
}

func (v *View) dropTimer(name string) {
	set := v.timers[name]
	if set == nil {
		return
	}
	if v.add(set.Timer, -1); set.Undated != nil {
		v.undatedTimers--
	}
	delete(v.timers, name)
}
