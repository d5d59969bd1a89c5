// Package opentable holds a shard's unsettled commitments in memory, by id and by subject. It knows no rule, and writes no row.
package opentable

import (
	"iter"
	"slices"
	"unsafe"

	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/platform/hashmap"
	"github.com/tessel-freight/tessel/internal/platform/prefetch"
	"github.com/tessel-freight/tessel/internal/shard/damage"
	"github.com/tessel-freight/tessel/internal/shard/flat"
	"github.com/tessel-freight/tessel/internal/shard/rowcache"
)

const (
	// mostUnwrittenBytes holds some 4,000 commitments. That is far more than a busy shard has under way, and takes a few milliseconds to write.
	mostUnwrittenBytes = 2 << 20
	// mostHeldBytes is the largest record that is held, so that one large promise does not put many others out.
	mostHeldBytes = 4 << 10
)

// Table is a bounded table of the unsettled commitments that were changed last. A nil one holds nothing.
//
// A record is either unwritten, and has no rows at all, or is a copy of its row. So none has to remember what its rows say.
type Table struct {
	// Both are by id. Only a faulty host gives two subjects the same, and then the second is not held.
	unwritten, written hashmap.Map[*Record]
	bySubject          hashmap.Map[List]

	// bytes counts the spare records too.
	bytes, unwrittenBytes, room int
	// now counts batches.
	now uint32
	// spare has records to be used again. A draft may still point into those from fresh on.
	spare []*Record
	fresh int
}

// Record is one commitment.
type Record struct {
	older, newer *Record
	flat         flat.Commitment
	Name
	ordinal   uint64
	sum, set  uint32
	unwritten bool
}

// Unwritten reports whether it has no rows.
func (r *Record) Unwritten() bool { return r.unwritten }

// Ordinal is its ordinal among its subject's commitments.
func (r *Record) Ordinal() uint64 { return r.ordinal }

// Next returns its subject's next that is held, or nil.
func (r *Record) Next() *Record { return r.newer }

// Memory is where it lies, for a test to spoil.
func (r *Record) Memory() []byte { return r.flat }

// bytes includes its share of the maps.
func (r *Record) bytes() int {
	const inMaps = 2 * (2*unsafe.Sizeof(r.ID) + unsafe.Sizeof(r) + unsafe.Sizeof(List{}))
	return int(unsafe.Sizeof(*r)+inMaps) + cap(r.flat)
}

// In returns a record that is good until the table's next recycle.
func (r *Record) In(p *flat.Parts) *commitment.Record {
	damage.Check(r.flat, r.sum)
	return p.Unflatten(r.flat)
}

// Clone returns a record that is its caller's own.
func (r *Record) Clone() *commitment.Record {
	damage.Check(r.flat, r.sum)
	return new(flat.Parts).Unflatten(slices.Clone(r.flat))
}

// Name has the prints of a subject and of a commitment's id.
type Name struct{ Subject, ID hashmap.Print }

// NameOf hashes both.
func NameOf(subject, id string) Name {
	return Name{hashmap.OfString(subject), hashmap.OfString(id)}
}

// List is those of one subject, in order of opening.
type List struct {
	Oldest, newest *Record
	Count          int64
}

// insert starts from the nearer end, since a backlog is mostly changed at its front.
func (l *List) insert(r *Record) {
	older, newer := l.newest, (*Record)(nil)
	if l.Count > 0 && r.ordinal < (l.Oldest.ordinal+l.newest.ordinal)/2 {
		older, newer = nil, l.Oldest
	}
	for older != nil && older.ordinal > r.ordinal {
		older, newer = older.older, older
	}
	for newer != nil && newer.ordinal < r.ordinal {
		older, newer = newer, newer.newer
	}
	l.join(older, r)
	l.join(r, newer)
	l.Count++
}

func (l *List) join(older, newer *Record) {
	if older == nil {
		l.Oldest = newer
	} else {
		older.newer = newer
	}
	if newer == nil {
		l.newest = older
	} else {
		newer.older = older
	}
}

// Get returns nil unless the commitment is held.
func (t *Table) Get(name Name) *Record {
	if r := t.withID(name.ID); r != nil && r.Subject == name.Subject {
		return r
	}
	return nil
}

func (t *Table) withID(id hashmap.Print) *Record {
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

// Expect is a hint that a commitment will be changed shortly.
func (t *Table) Expect(name Name) {
	t.unwritten.Expect(name.ID)
	t.written.Expect(name.ID)
	t.bySubject.Expect(name.Subject)
}

// Size is about how much memory the table takes.
func (t *Table) Size() int { return t.bytes }

// Full reports whether another record would put one out.
func (t *Table) Full() bool { return t.bytes >= t.room }

// HasUnwritten reports whether any record lacks rows.
func (t *Table) HasUnwritten() bool { return t.unwrittenBytes > 0 }

// All yields each subject's records, in no order.
func (t *Table) All(yield func(List) bool) {
	for _, list := range t.bySubject.From(hashmap.Print{}) {
		if !yield(*list) {
			return
		}
	}
}

// Of returns a subject's.
func (t *Table) Of(subject hashmap.Print) List {
	if t != nil {
		if list := t.bySubject.Get(subject); list != nil {
			return *list
		}
	}
	return List{}
}

// AllUnwritten yields them in no order.
func (t *Table) AllUnwritten() iter.Seq[*Record] {
	return func(yield func(*Record) bool) {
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

// UnwrittenOf lists those of a subject that have no rows, in order of opening.
func (t *Table) UnwrittenOf(subject string) (records []*Record) {
	for r := t.Of(hashmap.OfString(subject)).Oldest; r != nil; r = r.newer {
		if r.unwritten {
			records = append(records, r)
		}
	}
	return records
}

// Prefetch starts to fetch a record, or at depth 1 its bytes. They have mostly left the processor's cache by the time that its call ends.
func (t *Table) Prefetch(id hashmap.Print, depth int) {
	switch r := t.withID(id); {
	case r == nil:
	case depth == 0:
		prefetch.Value(r)
	default:
		prefetch.Bytes(r.flat)
	}
}

// Replace holds a copy of an unsettled record in place of old, which may be nil. If it cannot, it holds neither and returns false.
func (t *Table) Replace(old *Record, name Name, record *commitment.Record, unwritten bool) bool {
	if t.Drop(old); t.withID(name.ID) != nil {
		return false
	}
	r := t.take()
	held := flat.Flatten(r.flat, record, min(t.room, mostHeldBytes))
	if held == nil {
		return false
	}
	r.flat, r.Name, r.ordinal, r.sum, r.set, r.unwritten = held, name, record.Ordinal, damage.Sum(held), t.now, unwritten
	if t.bytes += r.bytes(); unwritten {
		*t.unwritten.Add(name.ID) = r
		t.unwrittenBytes += r.bytes()
	} else {
		*t.written.Add(name.ID) = r
	}
	t.bySubject.Add(name.Subject).insert(r)
	return true
}

// take prefers the record that was dropped last.
func (t *Table) take() *Record {
	if t.fresh == 0 {
		return new(Record)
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

// MarkWritten follows the writing of an unwritten record's rows.
func (t *Table) MarkWritten(r *Record) {
	t.unwritten.Delete(r.ID)
	*t.written.Add(r.ID), r.unwritten = r, false
	t.unwrittenBytes -= r.bytes()
}

// Drop forgets a record, or nil. It writes nothing.
func (t *Table) Drop(r *Record) {
	if r == nil {
		return
	}
	if r.older == nil && r.newer == nil {
		t.bySubject.Delete(r.Subject)
	} else {
		list := t.bySubject.Get(r.Subject)
		list.join(r.older, r.newer)
		list.Count--
		r.older, r.newer = nil, nil
	}
	if t.spare = append(t.spare, r); r.unwritten {
		t.unwritten.Delete(r.ID)
		t.unwrittenBytes -= r.bytes()
	} else {
		t.written.Delete(r.ID)
	}
}

// Recycle lets the memory of dropped records be used again. No earlier draft may be used after it.
func (t *Table) Recycle() {
	for ; t.fresh < len(t.spare); t.fresh++ {
		clear(t.spare[t.fresh].flat) // So a pointer that was kept goes wrong in every test, and not by chance.
	}
}

// Overflows reports whether trim has anything to do.
func (t *Table) Overflows() bool {
	return t.bytes > t.room || t.unwrittenBytes > mostUnwrittenBytes
}

// Trim brings the table within its bounds. write must leave a record written.
func (t *Table) Trim(write func(*Record)) {
	for t.unwrittenBytes > min(t.room, mostUnwrittenBytes) {
		write(t.stalest(&t.unwritten))
	}
	for t.bytes > t.room {
		if len(t.spare) == 0 {
			t.Drop(t.stalest(&t.written))
		}
		t.free(1)
	}
}

// mostSpareRecords is about what one batch of a busy shard settles.
const mostSpareRecords = 2048

// BeginBatch sets the table's bound, and lets the spare records dwindle unless they are used.
func (t *Table) BeginBatch(room int) {
	t.now, t.room = t.now+1, max(room, 0)
	t.Recycle()
	t.free(max(min(len(t.spare), 1), len(t.spare)-mostSpareRecords))
}

// free leaves some spare records to the collector.
func (t *Table) free(count int) {
	kept := len(t.spare) - count
	for _, r := range t.spare[kept:] {
		t.bytes -= r.bytes()
	}
	clear(t.spare[kept:])
	t.spare, t.fresh = t.spare[:kept], min(t.fresh, kept)
}

// stalest picks a record to drop, as rowcache.Cache does.
func (t *Table) stalest(among *hashmap.Map[*Record]) (stalest *Record) {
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
