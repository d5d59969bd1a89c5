package shard

import (
	"iter"
	"slices"
	"unsafe"

	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/platform/hashmap"
	"github.com/tessel-freight/tessel/internal/platform/prefetch"
	"github.com/tessel-freight/tessel/internal/shard/damage"
	"github.com/tessel-freight/tessel/internal/shard/rowcache"
)

const (
	// mostUnwrittenBytes holds some 4,000 commitments. That is far more than a busy shard has under way, and takes a few milliseconds to write.
	mostUnwrittenBytes = 2 << 20
	// mostHeldBytes is the largest record that is held, so that one large promise does not put many others out.
	mostHeldBytes = 4 << 10
)

// openCommitments is a bounded table of the unsettled commitments that were changed last. A nil one holds nothing.
//
// A record is either unwritten, and has no rows at all, or is a copy of its row. So none has to remember what its rows say.
type openCommitments struct {
	// Both are by id. Only a faulty host gives two subjects the same, and then the second is not held.
	unwritten, written hashmap.Map[*heldRecord]
	bySubject          hashmap.Map[heldList]

	// bytes counts the spare records too.
	bytes, unwrittenBytes, room int
	// now counts batches.
	now uint32
	// spare has records to be used again. A draft may still point into those from fresh on.
	spare []*heldRecord
	fresh int
}

type heldRecord struct {
	older, newer *heldRecord
	flat         flatCommitment
	heldName
	ordinal   uint64
	sum, set  uint32
	unwritten bool
}

// bytes includes its share of the maps.
func (r *heldRecord) bytes() int {
	const inMaps = 2 * (2*unsafe.Sizeof(r.id) + unsafe.Sizeof(r) + unsafe.Sizeof(heldList{}))
	return int(unsafe.Sizeof(*r)+inMaps) + cap(r.flat)
}

// in returns a record that is good until the table's next recycle.
func (r *heldRecord) in(p *recordParts) *commitment.Record {
	damage.Check(r.flat, r.sum)
	return p.unflatten(r.flat)
}

// clone returns a record that is its caller's own.
func (r *heldRecord) clone() *commitment.Record {
	damage.Check(r.flat, r.sum)
	return new(recordParts).unflatten(slices.Clone(r.flat))
}

type heldName struct{ subject, id hashmap.Print }

func nameOf(subject, id string) heldName {
	return heldName{hashmap.OfString(subject), hashmap.OfString(id)}
}

func (h *head) nameOf(id string) heldName { return heldName{h.print, hashmap.OfString(id)} }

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
	r := t.unwritten.Get(id)
	if r == nil {
		if r = t.written.Get(id); r == nil {
			return nil
		}
	}
	return *r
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
func (t *openCommitments) allUnwritten() iter.Seq[*heldRecord] {
	return func(yield func(*heldRecord) bool) {
		if t == nil {
			return
		}
		for _, r := range t.unwritten.From(hashmap.Print{}) {
			if !yield(*r) {
				return
			}
		}
	}
}

func (t *openCommitments) unwrittenOf(subject string) (records []*heldRecord) {
	for r := t.of(hashmap.OfString(subject)).oldest; r != nil; r = r.newer {
		if r.unwritten {
			records = append(records, r)
		}
	}
	return records
}

// prefetch starts to fetch a record, or at depth 1 its bytes. They have mostly left the processor's cache by the time that its call ends.
func (t *openCommitments) prefetch(id hashmap.Print, depth int) {
	switch r := t.withID(id); {
	case r == nil:
	case depth == 0:
		prefetch.Value(r)
	default:
		prefetch.Bytes(r.flat)
	}
}

// replace holds a copy of an unsettled record in place of old, which may be nil. If it cannot, it holds neither and returns false.
func (t *openCommitments) replace(old *heldRecord, name heldName, record *commitment.Record, unwritten bool) bool {
	if t.drop(old); t.withID(name.id) != nil {
		return false
	}
	r := t.take()
	flat := flatten(r.flat, record, min(t.room, mostHeldBytes))
	if flat == nil {
		return false
	}
	r.flat, r.heldName, r.ordinal, r.sum, r.set, r.unwritten = flat, name, record.Ordinal, damage.Sum(flat), t.now, unwritten
	if t.bytes += r.bytes(); unwritten {
		*t.unwritten.Add(name.id) = r
		t.unwrittenBytes += r.bytes()
	} else {
		*t.written.Add(name.id) = r
	}
	t.bySubject.Add(name.subject).insert(r)
	return true
}

// take prefers the record that was dropped last.
func (t *openCommitments) take() *heldRecord {
	if t.fresh == 0 {
		return new(heldRecord)
	}
	t.fresh--
	r, last := t.spare[t.fresh], len(t.spare)-1
	t.spare[t.fresh], t.spare[last] = t.spare[last], nil
	t.spare, t.bytes = t.spare[:last], t.bytes-r.bytes()
	if t.fresh >= 2 { // They were dropped in an earlier batch, and perhaps by another core.
		prefetch.Value(t.spare[t.fresh-2])
		prefetch.Bytes(t.spare[t.fresh-1].flat)
	}
	return r
}

// markWritten follows the writing of an unwritten record's rows.
func (t *openCommitments) markWritten(r *heldRecord) {
	t.unwritten.Delete(r.id)
	*t.written.Add(r.id), r.unwritten = r, false
	t.unwrittenBytes -= r.bytes()
}

// drop forgets a record, or nil. It writes nothing.
func (t *openCommitments) drop(r *heldRecord) {
	if r == nil {
		return
	}
	if r.older == nil && r.newer == nil {
		t.bySubject.Delete(r.subject)
	} else {
		list := t.bySubject.Get(r.subject)
		list.join(r.older, r.newer)
		list.count--
		r.older, r.newer = nil, nil
	}
	if t.spare = append(t.spare, r); r.unwritten {
		t.unwritten.Delete(r.id)
		t.unwrittenBytes -= r.bytes()
	} else {
		t.written.Delete(r.id)
	}
}

// recycle lets the memory of dropped records be used again. No earlier draft may be used after it.
func (t *openCommitments) recycle() {
	for ; t.fresh < len(t.spare); t.fresh++ {
		clear(t.spare[t.fresh].flat) // So a pointer that was kept goes wrong in every test, and not by chance.
	}
}

// overflows reports whether trim has anything to do.
func (t *openCommitments) overflows() bool {
	return t.bytes > t.room || t.unwrittenBytes > mostUnwrittenBytes
}

// trim brings the table within its bounds. write must leave a record written.
func (t *openCommitments) trim(write func(*heldRecord)) {
	for t.unwrittenBytes > min(t.room, mostUnwrittenBytes) {
		write(t.stalest(&t.unwritten))
	}
	for t.bytes > t.room {
		if len(t.spare) == 0 {
			t.drop(t.stalest(&t.written))
		}
		t.free(1)
	}
}

// mostSpareRecords is about what one batch of a busy shard settles.
const mostSpareRecords = 2048

// beginBatch sets the table's bound, and lets the spare records dwindle unless they are used.
func (t *openCommitments) beginBatch(room int) {
	t.now, t.room = t.now+1, max(room, 0)
	t.recycle()
	t.free(max(min(len(t.spare), 1), len(t.spare)-mostSpareRecords))
}

// free leaves some spare records to the collector.
func (t *openCommitments) free(count int) {
	kept := len(t.spare) - count
	for _, r := range t.spare[kept:] {
		t.bytes -= r.bytes()
	}
	clear(t.spare[kept:])
	t.spare, t.fresh = t.spare[:kept], min(t.fresh, kept)
}

// stalest picks a record to drop, as cache.stalest does.
func (t *openCommitments) stalest(among *hashmap.Map[*heldRecord]) (stalest *heldRecord) {
	seen := 0
	for _, r := range among.From(hashmap.Random()) {
		if stalest == nil || t.now-(*r).set >= t.now-stalest.set {
			stalest = *r
		}
		if seen++; seen == rowcache.EvictionSample {
			break
		}
	}
	return stalest
}
