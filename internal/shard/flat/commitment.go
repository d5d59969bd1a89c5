package flat

import (
	"reflect"
	"slices"
	"unsafe"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/inplace"
	"github.com/tessel-freight/tessel/internal/shard/damage"
)

// Commitment is an unsettled commitment as a machine holds it: bytes without pointers, which never leave the process.
// The usual one is a flatNumbers, its texts and its encoded promise. One that has any other field is a zero flatNumbers and its encoded row.
type Commitment []byte

type flatNumbers struct {
	ordinal, openedAt, foldBefore             uint64
	run, epoch, releasedAt, sentTo            uint64
	openedUnixNS, firstCallUnixMS             int64
	openingIndex, keySpelling, reportWithinMS uint32
	// These are the sizes of the texts, in their order.
	subject, id, key, system               uint16
	usual, released, awaitingKey, byOrigin bool
}

const flatNumbersBytes = int(unsafe.Sizeof(flatNumbers{}))

func (f Commitment) numbers() *flatNumbers {
	return (*flatNumbers)(unsafe.Pointer(unsafe.SliceData(f[:flatNumbersBytes])))
}

// These find the fields that have no place in a usual Commitment, including any that the schema gains.
var (
	rareInRecord     = fieldsBesides[commitment.Record]("Commitment", "Ordinal", "OpenedUnixNs", "FoldBefore", "OpeningIndex", "ByOrigin")
	rareInCommitment = fieldsBesides[tesselv1.Commitment]("Subject", "Id", "State", "Promise", "IdempotencyKey", "OpenedAt", "AwaitingKey",
		"Release", "KeySpelling", "SentTo", "System", "FirstCallUnixMs", "ReportWithinMs")
)

// isUsual reports whether all of a record's fields have fixed places.
func isUsual(r *commitment.Record) bool {
	c := r.Commitment
	return c.State == tesselv1.CommitmentState_OPEN && c.Promise != nil && !rareInRecord.anySet(r) && !rareInCommitment.anySet(c)
}

// Flatten returns nil if the result would have over most bytes. It uses the memory of room, if that is enough.
func Flatten(room Commitment, r *commitment.Record, most int) Commitment {
	c := r.Commitment
	if !isUsual(r) {
		f := room.resized(flatNumbersBytes+r.SizeVT(), most)
		if f != nil {
			*f.numbers() = flatNumbers{}
			_, _ = r.MarshalToSizedBufferVT(f) // It fills the end, and cannot fail.
		}
		return f
	}
	f := room.resized(flatNumbersBytes+len(c.Subject)+len(c.Id)+len(c.IdempotencyKey)+len(c.System)+c.Promise.SizeVT(), most)
	if f == nil {
		return nil
	}
	n := f.numbers()
	n.ordinal, n.openedUnixNS, n.foldBefore, n.openingIndex, n.byOrigin = r.Ordinal, r.OpenedUnixNs, r.FoldBefore, r.OpeningIndex, r.ByOrigin
	n.openedAt, n.awaitingKey, n.keySpelling, n.sentTo = c.OpenedAt, c.AwaitingKey, c.KeySpelling, c.SentTo
	n.firstCallUnixMS, n.reportWithinMS = c.FirstCallUnixMs, c.ReportWithinMs
	n.usual, n.released = true, c.Release != nil
	n.run, n.epoch, n.releasedAt = c.Release.GetRun(), c.Release.GetEpoch(), c.Release.GetPosition()
	n.subject, n.id, n.key, n.system = uint16(len(c.Subject)), uint16(len(c.Id)), uint16(len(c.IdempotencyKey)), uint16(len(c.System))
	_ = append(append(append(append(f[:flatNumbersBytes], c.Subject...), c.Id...), c.IdempotencyKey...), c.System...)
	_, _ = c.Promise.MarshalToSizedBufferVT(f)
	return f
}

func (f Commitment) resized(size, most int) Commitment {
	switch {
	case size > most:
		return nil
	case size > cap(f), size < cap(f)/4:
		return slices.Grow(Commitment(nil), size)[:size]
	}
	return f[:size]
}

// Parts is memory through which the rules see a flat commitment, or a row. They must not change the record.
type Parts struct {
	record     commitment.Record
	commitment tesselv1.Commitment
	release    tesselv1.Release
	promise    inplace.Promise
	// rare says that a field which unflatten does not set may be other than zero.
	rare bool
}

// Unflatten returns a record that points into f.
func (p *Parts) Unflatten(f Commitment) *commitment.Record {
	n, rest := f.numbers(), f[flatNumbersBytes:]
	if !n.usual {
		return p.Decode(rest)
	}
	if p.rare {
		*p = Parts{}
	}
	text := func(size uint16) (s string) {
		s, rest = unsafe.String(unsafe.SliceData(rest), size), rest[size:]
		return s
	}
	r, c := &p.record, &p.commitment
	r.Commitment, r.Ordinal, r.OpenedUnixNs, r.FoldBefore, r.OpeningIndex, r.ByOrigin = c, n.ordinal, n.openedUnixNS, n.foldBefore, n.openingIndex, n.byOrigin
	c.State, c.OpenedAt, c.AwaitingKey, c.KeySpelling, c.SentTo = tesselv1.CommitmentState_OPEN, n.openedAt, n.awaitingKey, n.keySpelling, n.sentTo
	c.FirstCallUnixMs, c.ReportWithinMs = n.firstCallUnixMS, n.reportWithinMS
	c.Subject = text(n.subject)
	c.Id = text(n.id)
	c.IdempotencyKey = text(n.key)
	c.System = text(n.system)
	if c.Release = nil; n.released {
		p.release.Run, p.release.Epoch, p.release.Position, c.Release = n.run, n.epoch, n.releasedAt, &p.release
	}
	var err error
	if c.Promise, err = p.promise.Decode(rest); err != nil {
		damage.Found("a held promise: %v", err)
	}
	return r
}

// Decode returns a record that points into its row.
func (p *Parts) Decode(row []byte) *commitment.Record {
	*p = Parts{rare: true}
	p.record.Commitment, p.commitment.Release = &p.commitment, &p.release
	p.commitment.Promise, _ = p.promise.Decode(nil)
	if err := p.record.UnmarshalVTUnsafe(row); err != nil {
		damage.Found("a commitment's row: %v", err)
	}
	if p.release.SizeVT() == 0 {
		p.commitment.Release = nil
	}
	return &p.record
}

// fieldSet is some fields of a generated message, as masks of the words that they lie in.
type fieldSet[T any] []struct {
	offset uintptr
	mask   uint64
}

// fieldsBesides returns all of a message's fields but some, unknown ones included.
func fieldsBesides[T any](names ...string) (set fieldSet[T]) {
	message := reflect.TypeFor[T]()
	masks := make([]uint64, (message.Size()+7)/8)
	bytes := unsafe.Slice((*byte)(unsafe.Pointer(&masks[0])), message.Size())
	for field := range message.Fields() {
		if slices.Contains(names, field.Name) || !field.IsExported() && field.Name != "unknownFields" {
			continue
		}
		from, to := field.Offset, field.Offset+field.Type.Size()
		if kind := field.Type.Kind(); kind == reflect.String || kind == reflect.Slice {
			from, to = from+unsafe.Sizeof(from), from+2*unsafe.Sizeof(from) // Its length tells.
		}
		for i := from; i < to; i++ {
			bytes[i] = 0xff
		}
	}
	for i, mask := range masks {
		if mask != 0 {
			set = append(set, fieldSet[T]{{uintptr(8 * i), mask}}...)
		}
	}
	return set
}

func (s fieldSet[T]) anySet(message *T) bool {
	var set uint64
	for _, word := range s {
		set |= *(*uint64)(unsafe.Add(unsafe.Pointer(message), word.offset)) & word.mask
	}
	return set != 0
}
