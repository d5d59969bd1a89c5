package shard

import (
	"bytes"
	"iter"
	"unsafe"

	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/hashmap"
	"github.com/tessel-freight/tessel/internal/platform/prefetch"
)

const (
	// mostUnwrittenBytes holds some 2,500 commitments. That is far more than a busy shard has under way, and takes a few milliseconds to write.
	mostUnwrittenBytes = 2 << 20
	// mostHeldBytes is the largest row that is held, so that one large promise does not put many others out.
	mostHeldBytes = 4 << 10
)

// openCommitments is a bounded table of the unsettled commitments that were changed last. A nil one holds nothing.
//
// A record is either unwritten, and has no rows at all, or is a copy of its row. So none has to remember what its rows say.
type openCommitments struct {
	// Both are by id. Only a faulty host gives two subjects the same, and then the second is not held.
	unwritten cache[*unwrittenRecord]
	written   cache[*heldRecord]
	bySubject hashmap.Map[heldList]

	bytes, unwrittenBytes, room int
	// dropped have left the table, but a draft may still point into them.
	dropped []*unwrittenRecord
	// next is on its way to the processor's cache.
	next *unwrittenRecord
}

// heldRecord has either encoded or unwritten.
type heldRecord struct {
	heldName
	older, newer *heldRecord
	ordinal      uint64
	bytes        int
	encoded      []byte
	unwritten    *unwrittenRecord
	sum          uint32
}

// summed is all of a written record, and the text of an unwritten one.
func (r *heldRecord) summed() []byte {
	if r.unwritten != nil {
		return r.unwritten.text
	}
	return r.encoded
}

func (r *heldRecord) checked() *heldRecord {
	checkCached(r.summed(), r.sum)
	return r
}

type heldName struct{ subject, id hashmap.Print }

func nameOf(subject, id string) heldName {
	return heldName{hashmap.OfString(subject), hashmap.OfString(id)}
}

func (h *head) nameOf(id string) heldName { return heldName{h.print, hashmap.OfString(id)} }

// clone returns a record that is its caller's own.
func (r *heldRecord) clone() *commitment.Record {
	if r.checked().unwritten != nil {
		return new(recordParts).decode(pb.Encode(&r.unwritten.record))
	}
	return new(recordParts).decode(bytes.Clone(r.encoded))
}

// heldList is those of one subject, in order of opening.
type heldList struct {
	oldest, newest *heldRecord
	count          int64
}

// insert starts from the nearer end, since a backlog is mostly changed at its front.
func (l *heldList) insert(r *heldRecord) {
	older, newer := l.newest, (*heldRecord)(nil)
	if l.count > 0 && r.ordinal < (l.oldest.ordinal+l.newest.ordinal)/2 {
		older, newer = nil, l.oldest
	}
	for older != nil && older.ordinal > r.ordinal {
		older, newer = older.older, older
	}
	for newer != nil && newer.ordinal < r.ordinal {
		older, newer = newer, newer.newer
	}
	l.join(older, r)
	l.join(r, newer)
	l.count++
}

func (l *heldList) join(older, newer *heldRecord) {
	if older == nil {
		l.oldest = newer
	} else {
		older.newer = newer
	}
	if newer == nil {
		l.newest = older
	} else {
		newer.older = older
	}
}

// get returns nil unless the commitment is held.
func (t *openCommitments) get(name heldName) *heldRecord {
	if r := t.withID(name.id); r != nil && r.subject == name.subject {
		return r
	}
	return nil
}

func (t *openCommitments) withID(id hashmap.Print) *heldRecord {
	if t == nil {
		return nil
	}
	if r := t.unwritten.get(id); r != nil {
		return (*r).checked()
	}
	if r := t.written.get(id); r != nil {
		return (*r).checked()
	}
	return nil
}

func (t *openCommitments) of(subject hashmap.Print) heldList {
	if t != nil {
		if list := t.bySubject.Get(subject); list != nil {
			return *list
		}
	}
	return heldList{}
}

// allUnwritten yields them in no order.
func (t *openCommitments) allUnwritten() iter.Seq[*unwrittenRecord] {
	return func(yield func(*unwrittenRecord) bool) {
		if t == nil || t.unwrittenBytes == 0 {
			return
		}
		for _, r := range t.unwritten.rows.From(hashmap.Print{}) {
			if !yield(r.row.checked().unwritten) {
				return
			}
		}
	}
}

func (t *openCommitments) unwrittenOf(subject string) (records []*unwrittenRecord) {
	for r := t.of(hashmap.OfString(subject)).oldest; r != nil; r = r.newer {
		if r.unwritten != nil {
			records = append(records, r.checked().unwritten)
		}
	}
	return records
}

// prefetch starts to fetch a record, which has mostly left the processor's cache by the time that its call ends.
func (t *openCommitments) prefetch(id hashmap.Print) {
	if r := t.unwritten.get(id); r != nil {
		prefetch.Value(*r)
	}
}

// keepUnwritten holds a copy of a record that has no rows. If it cannot, the record must be written.
func (t *openCommitments) keepUnwritten(name heldName, record *commitment.Record) bool {
	if !commitment.Open.Has(record.Commitment) || doubtKey(record) != nil {
		return false
	}
	size := record.SizeVT()
	if !t.takes(name, size) {
		return false
	}
	r := t.fresh()
	if !r.copyFrom(record, size) {
		r.free()
		return false
	}
	t.unwritten.set(name.id, r)
	t.unwrittenBytes += r.bytes
	t.list(name, &r.heldRecord)
	return true
}

func (t *openCommitments) fresh() (r *unwrittenRecord) {
	for r == nil {
		r, t.next = t.next, unwrittenRecords.Get().(*unwrittenRecord)
	}
	prefetch.Value(t.next)
	return r
}

// keepWritten holds a copy of an unsettled commitment's row, if it fits.
func (t *openCommitments) keepWritten(name heldName, ordinal uint64, encoded []byte) {
	if t.takes(name, len(encoded)) {
		r := &heldRecord{ordinal: ordinal, encoded: bytes.Clone(encoded)}
		r.bytes = int(unsafe.Sizeof(*r)) + cap(r.encoded) + t.written.rows.BytesPerKey() + t.bySubject.BytesPerKey()
		t.written.set(name.id, r)
		t.list(name, r)
	}
}

func (t *openCommitments) takes(name heldName, size int) bool {
	return size <= min(t.room, mostHeldBytes) && t.withID(name.id) == nil
}

func (t *openCommitments) list(name heldName, r *heldRecord) {
	r.heldName, r.sum = name, cachedSum(r.summed())
	t.bySubject.Add(name.subject).insert(r)
	t.bytes += r.bytes
}

// drop forgets a record, or nil. It writes nothing.
func (t *openCommitments) drop(r *heldRecord) {
	if r == nil {
		return
	}
	if list := t.bySubject.Get(r.subject); list.count == 1 {
		t.bySubject.Delete(r.subject)
	} else {
		list.join(r.older, r.newer)
		list.count--
	}
	if t.bytes -= r.bytes; r.unwritten == nil {
		t.written.rows.Delete(r.id)
		return
	}
	t.unwritten.rows.Delete(r.id)
	t.dropped, t.unwrittenBytes = append(t.dropped, r.unwritten), t.unwrittenBytes-r.bytes
}

// trim brings the table within its bounds. write must leave a record written.
func (t *openCommitments) trim(write func(*unwrittenRecord)) {
	for t.unwrittenBytes > min(t.room, mostUnwrittenBytes) {
		write(*t.unwritten.get(t.unwritten.stalest()))
	}
	for t.bytes > t.room {
		t.drop(*t.written.get(t.written.stalest()))
	}
}

// recycle lets the memory of dropped records be used again. No earlier draft may be used after it.
func (t *openCommitments) recycle() {
	for i, r := range t.dropped {
		r.free()
		t.dropped[i] = nil
	}
	t.dropped = t.dropped[:0]
}
