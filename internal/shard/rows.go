package shard

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// rowReader reads the tables, and stops the rule that called it if they fail.
type rowReader struct {
	tables Reader
	// buffered is nil but for a machine.
	buffered *recentRows
	key      []byte
}

// lend returns a copy of a key that is good until the next. Whatever is passed
// to the tables has to be on the heap, and this way the caller's key need not be.
func (r *rowReader) lend(key rowKey) []byte {
	r.key = append(r.key[:0], key...)
	return r.key
}

func (r *rowReader) get(key rowKey) ([]byte, bool) {
	if r.buffered.mayHave(key[0]) {
		if value, found := r.buffered.get(key); found {
			return value, true
		}
	}
	row, found, err := r.tables.Get(r.lend(key))
	must(err)
	return checkedValue(r.key, row), found
}

func (r *rowReader) scan(from, to rowKey, visit func(key, value []byte) bool) {
	if r.buffered.mayHaveBetween(from, to) {
		if recent := r.buffered.between(from, to); len(recent) > 0 {
			r.scanWith(recent, from, to, visit)
			return
		}
	}
	must(r.tables.Scan(from, to, func(key, row []byte) bool { return visit(key, checkedValue(key, row)) }))
}

// scanWith is scan, with some recent rows over the tables'.
func (r *rowReader) scanWith(recent []recentRow, from, to rowKey, visit func(key, value []byte) bool) {
	byKey := func(a, b recentRow) int { return bytes.Compare(a.key(), b.key()) }
	// Most scans want only the first, so the rest are sorted when it has been visited.
	next, sorted, more := slices.MinFunc(recent, byKey), false, true
	visitNext := func() {
		if more = visit(next.checked().key(), next.value()); more && !sorted {
			slices.SortFunc(recent, byKey)
			sorted = true
		}
		if recent, next = recent[1:], nil; len(recent) > 0 {
			next = recent[0]
		}
	}
	must(r.tables.Scan(from, to, func(key, row []byte) bool {
		hidden := false
		for more && next != nil && bytes.Compare(next.key(), key) <= 0 {
			hidden = bytes.Equal(next.key(), key)
			visitNext()
		}
		more = more && (hidden || visit(key, checkedValue(key, row)))
		return more
	}))
	for more && next != nil {
		visitNext()
	}
}

// scanUnder visits the rows that start with prefix, giving the rest of each key.
func (r *rowReader) scanUnder(prefix rowKey, visit func(rest, value []byte) bool) {
	r.scan(prefix, prefix.end(), func(key, value []byte) bool { return visit(key[len(prefix):], value) })
}

// readRow returns a row, or nil if there is none.
func readRow[T any, P decodable[T]](r *rowReader, key rowKey) P {
	value, found := r.get(key)
	if !found {
		return nil
	}
	return decode[T, P](value)
}

// decoder is memory that one row after another is decoded into.
type decoder[T any] interface {
	Decode([]byte) (*T, error)
}

// borrowRow is readRow for a machine, without a copy. Nothing in the row may be kept once the decoder is used again, or Apply returns.
func borrowRow[T any](r *rowReader, key rowKey, into decoder[T]) *T {
	value, found := r.get(key)
	if !found {
		return nil
	}
	row, err := into.Decode(value)
	if err != nil {
		damaged("%T: %v", row, err)
	}
	return row
}

// rowWriter makes every write of a machine, from memory that it uses again and again.
// A write counts in the running checksum, and then either waits among the recent rows or goes to the tables behind its checksum.
type rowWriter struct {
	// target is nil between a machine's calls.
	target     Tables
	runningSum runningSum
	// These are nil in a mirror.
	buffer      *recentRows
	timerCopies *timerCache
	// rules is the machine's.
	rules                    *uint32
	lentKey, value, encoding []byte
}

// rowStore is how each part of a machine reaches its own rows.
type rowStore struct {
	*rowReader
	*rowWriter
}

func (w *rowWriter) put(key rowKey, value []byte) { w.set(key, value, false) }

// insert is put for a key that has no row.
func (w *rowWriter) insert(key rowKey, value []byte) { w.set(key, value, true) }

// rowHashes are those of a key and a value. The running checksum and the row's checksum both go by them.
type rowHashes struct{ key, value uint64 }

func hashed(key, value []byte) rowHashes { return rowHashes{xxhash.Sum64(key), xxhash.Sum64(value)} }

// set takes absent to say that the key has no row.
func (w *rowWriter) set(key rowKey, value []byte, absent bool) {
	hashes := hashed(key, value)
	w.runningSum.add(key, hashes)
	if w.buffer != nil && subjectAt[key[0]] != 0 {
		if table(key[0]) == timerTable {
			w.timerCopies.follow(key, value)
		}
		if found, inserted := w.buffer.take(key, hashes.key); found {
			absent = inserted
		}
		if w.buffer.add(hashes, key, value, absent) {
			return
		}
	}
	w.store(hashes, key, value, absent)
}

func (w *rowWriter) store(hashes rowHashes, key rowKey, value []byte, absent bool) {
	if absent {
		w.target.Insert(w.lendKey(key), w.stored(hashes, key, value))
	} else {
		w.target.Put(w.lendKey(key), w.stored(hashes, key, value))
	}
}

var hashOfNothing = xxhash.Sum64(nil)

func (w *rowWriter) remove(key rowKey) {
	hash := xxhash.Sum64(key)
	w.runningSum.add(key, rowHashes{hash + 1, hashOfNothing})
	if table(key[0]) == timerTable && w.timerCopies != nil {
		w.timerCopies.follow(key, nil)
	}
	if _, inserted := w.buffer.take(key, hash); !inserted {
		w.target.Delete(w.lendKey(key))
	}
}

// discard is as RowWriter.Discard, for a table that has no recent rows.
func (w *rowWriter) discard(from, to rowKey) { w.target.Discard(from, to) }

// expect is a hint that a key will be looked up shortly.
func (w *rowWriter) expect(key rowKey) { w.target.Expect(w.lendKey(key)) }

// lendKey is as rowReader.lend.
func (w *rowWriter) lendKey(key rowKey) []byte {
	w.lentKey = append(w.lentKey[:0], key...)
	return w.lentKey
}

type encodable interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// scratchBytes is the size up to which a row is encoded without allocating.
const scratchBytes = 4 << 10

func (w *rowWriter) write(key rowKey, row encodable) {
	value := w.encode(row)
	if table(key[0]) != snapshotTable {
		w.put(key, value)
		return
	}
	// It may be large, and gets no checksum, so it is spared a copy.
	w.runningSum.add(key, hashed(key, value))
	w.target.Put(w.lendKey(key), value)
}

// encode returns bytes that are good until it is next called.
func (w *rowWriter) encode(row encodable) []byte {
	if w.encoding == nil {
		w.encoding = make([]byte, scratchBytes)
	}
	size, buffer := row.SizeVT(), w.encoding
	if size > scratchBytes {
		buffer = make([]byte, size)
	}
	_, err := row.MarshalToSizedBufferVT(buffer[:size])
	must(err)
	return buffer[:size]
}

// reindex moves an index row from one key to another. Either may be nil.
func (w *rowWriter) reindex(before, after rowKey, value []byte) {
	if string(before) == string(after) {
		return
	}
	if before != nil {
		w.remove(before)
	}
	if after != nil {
		w.put(after, value)
	}
}

// moveIndex is reindex for an index that is known to have no row at a new key.
func (w *rowWriter) moveIndex(before, after rowKey, value []byte) {
	if string(before) == string(after) {
		return
	}
	w.reindex(before, nil, nil)
	if after != nil {
		w.insert(after, value)
	}
}

// subjectsIn lists the subjects that the keys under a prefix go on with.
func (r *rowReader) subjectsIn(prefix rowKey) (subjects []string) {
	r.scanUnder(prefix, func(rest, _ []byte) bool {
		if subject, _ := cutText(rest); len(subjects) == 0 || subjects[len(subjects)-1] != subject {
			subjects = append(subjects, subject)
		}
		return true
	})
	return subjects
}
