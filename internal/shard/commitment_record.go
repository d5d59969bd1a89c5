package shard

import (
	"sync"
	"unsafe"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
)

// recordParts is a record with what it mostly points to.
type recordParts struct {
	record     commitment.Record
	commitment tesselv1.Commitment
	promise    tesselv1.Promise
	release    tesselv1.Release
}

// decode fills in parts that are zero. The record points into its encoding.
func (p *recordParts) decode(encoded []byte) *commitment.Record {
	p.record.Commitment, p.commitment.Promise, p.commitment.Release = &p.commitment, &p.promise, &p.release
	if err := p.record.UnmarshalVTUnsafe(encoded); err != nil {
		damaged("a commitment's row: %v", err)
	}
	if p.release.SizeVT() == 0 {
		p.commitment.Release = nil
	}
	return &p.record
}

// recordRoom is memory for the records of one draft.
type recordRoom struct {
	records  stock[recordParts]
	releases stock[tesselv1.Release]
}

// editable returns a record after the step, apart from the one before it so that it may be changed.
func (r *recordRoom) editable(e *edit[commitment.Record]) *commitment.Record {
	if e.after == e.before {
		p := r.records.take()
		p.record.Commitment, e.after = &p.commitment, &p.record
		if e.before != nil {
			commitment.CopyRecord(e.after, e.before)
		}
	}
	return e.after
}

// unwrittenRecord is an open commitment that has no rows yet. It points only into itself, and is not changed while it is held.
type unwrittenRecord struct {
	heldRecord
	recordParts
	deadline timestamppb.Timestamp
	text     []byte
	// room takes the usual text, so that one prefetch brings the whole record.
	room [textRoom]byte
}

const textRoom = 256

var unwrittenRecords = sync.Pool{New: func() any { return new(unwrittenRecord) }}

// copyFrom copies a record of a given size out of its batch, without encoding it. It knows only the fields
// that most open commitments have, and returns false for one that has any other.
func (r *unwrittenRecord) copyFrom(from *commitment.Record, size int) bool {
	c, p := from.Commitment, from.Commitment.Promise
	r.text = r.room[:0]
	r.record = commitment.Record{Commitment: &r.commitment, Ordinal: from.Ordinal, OpenedUnixNs: from.OpenedUnixNs, FoldBefore: from.FoldBefore, OpeningIndex: from.OpeningIndex}
	r.commitment = tesselv1.Commitment{
		Subject: r.ownText(c.Subject), Id: r.ownText(c.Id), IdempotencyKey: r.ownText(c.IdempotencyKey),
		State: c.State, Promise: &r.promise, OpenedAt: c.OpenedAt, AwaitingKey: c.AwaitingKey,
		KeySpelling: c.KeySpelling, SentTo: c.SentTo, System: r.ownText(c.System), FirstCallUnixMs: c.FirstCallUnixMs,
	}
	r.promise = tesselv1.Promise{
		Action: r.ownText(p.Action), Key: r.ownText(p.Key), Destination: r.ownText(p.Destination), Data: own(&r.text, p.Data),
		Version: p.Version, Repeat: p.Repeat, OnBoard: p.OnBoard,
	}
	if at := p.Deadline; at != nil {
		r.deadline.Seconds, r.deadline.Nanos, r.promise.Deadline = at.Seconds, at.Nanos, &r.deadline
	}
	if to := c.Release; to != nil {
		r.release.Run, r.release.Epoch, r.release.Position, r.commitment.Release = to.Run, to.Epoch, to.Position, &r.release
	}
	r.heldRecord = heldRecord{unwritten: r, ordinal: from.Ordinal, bytes: int(unsafe.Sizeof(*r))}
	if len(r.text) > textRoom {
		r.bytes += cap(r.text)
	}
	return r.record.SizeVT() == size
}

// own appends a value to some memory, and returns that copy.
func own[T string | []byte](memory *[]byte, value T) []byte {
	start := len(*memory)
	*memory = append(*memory, value...)
	return (*memory)[start:len(*memory):len(*memory)]
}

func (r *unwrittenRecord) ownText(text string) string {
	return unsafe.String(unsafe.SliceData(own(&r.text, text)), len(text))
}

func (r *unwrittenRecord) free() {
	clear(r.room[:]) // So a pointer that was kept goes wrong in every test, and not by chance.
	unwrittenRecords.Put(r)
}
