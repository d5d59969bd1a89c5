package record

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// StepID names a step, with the numbers of scenario.Step.
type StepID struct {
	// Subject is an index into Manifest.Subjects.
	Subject uint32
	Stream  uint16
	// Seq counts one stream's steps to one subject from 0. Some may be skipped.
	Seq uint32
}

// HistoryStream is the Stream of the steps that a History stands for.
const HistoryStream = math.MaxUint16

// TagBytes is the length of the StepID that starts a payload, and so the least size of one.
const TagBytes = 10

// String is unique to the step, so it can serve as a request id or a key.
func (id StepID) String() string { return fmt.Sprintf("step-%d-%d-%d", id.Subject, id.Stream, id.Seq) }

func (id StepID) appendTag(dst []byte) []byte {
	dst = binary.LittleEndian.AppendUint32(dst, id.Subject)
	dst = binary.LittleEndian.AppendUint16(dst, id.Stream)
	return binary.LittleEndian.AppendUint32(dst, id.Seq)
}

// Tag reads the StepID at the start of a payload or an order.
func Tag(data []byte) (StepID, bool) {
	if len(data) < TagBytes {
		return StepID{}, false
	}
	return StepID{binary.LittleEndian.Uint32(data), binary.LittleEndian.Uint16(data[4:]), binary.LittleEndian.Uint32(data[6:])}, true
}

// AppendPayload appends the payload of a step's nth event: the tag, and then
// random bytes up to size. The same arguments give the same bytes.
func AppendPayload(dst []byte, id StepID, event, size int) []byte {
	end := len(dst) + max(size, TagBytes)
	dst = id.appendTag(dst)
	var random rand.PCG
	random.Seed(uint64(id.Subject)<<32|uint64(id.Seq), uint64(id.Stream)<<32|uint64(event))
	for len(dst)+8 <= end {
		dst = binary.LittleEndian.AppendUint64(dst, random.Uint64())
	}
	for rest := random.Uint64(); len(dst) < end; rest >>= 8 {
		dst = append(dst, byte(rest))
	}
	return dst
}

// Order is what a commitment asks of the outside system.
type Order struct {
	Step StepID
	// Takes is how long the action lasts.
	Takes time.Duration
}

// Marshal gives the commitment's data.
func (o Order) Marshal() []byte {
	return binary.LittleEndian.AppendUint64(o.Step.appendTag(nil), uint64(o.Takes))
}

// ParseOrder reverses Marshal.
func ParseOrder(data []byte) (Order, bool) {
	if len(data) != TagBytes+8 {
		return Order{}, false
	}
	id, _ := Tag(data)
	return Order{id, time.Duration(binary.LittleEndian.Uint64(data[TagBytes:]))}, true
}

// HaltPrefix comes before the key of an action that starts offline, and so may be repeated.
const HaltPrefix = "halt:"

// CalledOff reports whether, in a scenario with stops, a step's long action has a deadline at which its subject cancels it.
func (id StepID) CalledOff() bool { return (id.Subject+id.Seq)%3 != 0 }

// Canceller is the only operator who cancels commitments.
const Canceller = "meddler"

// Firing is the event by which a subject handles a timer.
type Firing struct {
	// Data is the timer's, and At when its handler ran.
	Data []byte
	At   Time
}

// Marshal gives the event's data.
func (f Firing) Marshal() []byte {
	return binary.LittleEndian.AppendUint64(slices.Clip(f.Data), uint64(f.At))
}

// ParseFiring reverses Marshal.
func ParseFiring(data []byte) (Firing, bool) {
	end := len(data) - 8
	if end < 0 {
		return Firing{}, false
	}
	return Firing{data[:end], Time(binary.LittleEndian.Uint64(data[end:]))}, true
}

// Tally is a count and a running hash of payloads. It sums up one step's
// events in Sent, and all of a subject's in its state. Start from the zero value.
type Tally struct{ Count, Hash uint64 }

// Add folds in the next payload.
func (t *Tally) Add(payload []byte) {
	t.Count++
	t.Hash = mix(t.Hash, xxhash.Sum64(payload))
}

func mix(hash, word uint64) uint64 {
	hash = (hash*0x9e3779b97f4a7c15 + 1) ^ word
	return (hash ^ hash>>29) * 0xbf58476d1ce4e5b9
}

// Reply is the simulated subject's reply to a step.
func (t Tally) Reply() []byte { return t.AppendReply(make([]byte, 0, 16)) }

// AppendReply appends the 16 bytes of Reply.
func (t Tally) AppendReply(dst []byte) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(dst, t.Count), t.Hash)
}

// ResultOf sums up what a receipt says besides its position and epoch.
func ResultOf(reply []byte, commitments []string) uint32 {
	hash := xxhash.Sum64(reply)
	for _, id := range commitments {
		hash = mix(hash, xxhash.Sum64String(id))
	}
	return uint32(hash >> 32)
}

// SeenOf sums up an entry as a reader was given it.
func SeenOf(entry *tesselv1.Entry, hash []byte) Seen {
	sum := mix(xxhash.Sum64(hash), entry.GetEpoch())
	for _, event := range entry.GetEvents() {
		sum = mix(sum, xxhash.Sum64(event.GetData()))
	}
	for _, change := range entry.GetCommitments() {
		sum = mix(sum, xxhash.Sum64String(change.GetId()))
	}
	return Seen{entry.GetPosition(), uint32(sum >> 32)}
}
