package shard

import (
	"sync"
	"unsafe"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/platform/hashmap"
	"github.com/tessel-freight/tessel/internal/platform/prefetch"
)

// mostOpenBytes holds some 2,500 commitments, which is far more than a busy shard has under way. A backlog is left to the tables.
const mostOpenBytes = 2 << 20

// mostHeldBytes is the largest row that is held, so that one large promise does not put many others out.
const mostHeldBytes = 4 << 10

// openCommitments is a bounded table of the unsettled commitments that were changed last. A nil one holds nothing.
type openCommitments struct {
	// held is by id. Only a faulty host gives two subjects the same, and then one puts the other out.
	held        cache[*heldRecord]
	bytes, room int
	// retired have left the table, but a draft may still point into them.
	retired []*heldRecord
}

// heldRecord points only into its own encoding, and is not changed while it is held.
type heldRecord struct {
	recordParts
	encoded []byte
	// room takes a usual encoding, so that one prefetch brings the whole record.
	room [heldRoom]byte
}

const heldRoom = 256

func (r *heldRecord) bytes() int {
	if len(r.encoded) > heldRoom {
		return int(unsafe.Sizeof(*r)) + cap(r.encoded)
	}
	return int(unsafe.Sizeof(*r))
}

var heldRecords = sync.Pool{New: func() any { return new(heldRecord) }}

// get returns nil unless the commitment is held.
func (t *openCommitments) get(subject, id string) *heldRecord {
	if t == nil || t.bytes == 0 {
		return nil
	}
	if held := t.held.get(hashmap.OfString(id)); held != nil && (*held).commitment.Subject == subject {
		return *held
	}
	return nil
}

// prefetch starts to fetch a record, which has mostly left the processor's cache by the time that its call ends.
func (t *openCommitments) prefetch(id hashmap.Print) {
	if held := t.held.get(id); held != nil {
		prefetch.Value(*held)
	}
}

// keep holds a copy of a row that has just been written, if it fits.
func (t *openCommitments) keep(id string, encoded []byte) {
	name := hashmap.OfString(id)
	t.retire(name)
	if len(encoded) > min(t.room, mostHeldBytes) {
		return
	}
	r := heldRecords.Get().(*heldRecord)
	r.recordParts, r.encoded = recordParts{}, append(r.room[:0], encoded...)
	r.decode(r.encoded)
	t.held.set(name, r)
	t.bytes += r.bytes()
	t.evict()
}

func (t *openCommitments) drop(id string) { t.retire(hashmap.OfString(id)) }

func (t *openCommitments) retire(name hashmap.Print) {
	if held := t.held.get(name); held != nil {
		t.retired, t.bytes = append(t.retired, *held), t.bytes-(*held).bytes()
		t.held.rows.Delete(name)
	}
}

func (t *openCommitments) evict() {
	for t.bytes > t.room {
		t.retire(t.held.stalest())
	}
}

// recycle lets the memory of retired records be used again. No earlier draft may be used after it.
func (t *openCommitments) recycle() {
	for i, r := range t.retired {
		clear(r.encoded) // So a pointer that was kept goes wrong in every test, and not by chance.
		heldRecords.Put(r)
		t.retired[i] = nil
	}
	t.retired = t.retired[:0]
}

// beginBatch sets the bound.
func (t *openCommitments) beginBatch(room int) {
	t.held.now++
	t.room = room
	t.evict()
	t.recycle()
}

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
