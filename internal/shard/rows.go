package shard

// rowReader reads the tables, and stops the rule that called it if they fail.
type rowReader struct {
	tables Reader
	key    []byte
}

// lend returns a copy of a key that is good until the next. Whatever is passed
// to the tables has to be on the heap, and this way the caller's key need not be.
func (r *rowReader) lend(key rowKey) []byte {
	r.key = append(r.key[:0], key...)
	return r.key
}

func (r *rowReader) get(key rowKey) ([]byte, bool) {
	row, found, err := r.tables.Get(r.lend(key))
	must(err)
	return checkedValue(r.key, row), found
}

func (r *rowReader) scan(from, to rowKey, visit func(key, value []byte) bool) {
	must(r.tables.Scan(from, to, func(key, row []byte) bool { return visit(key, checkedValue(key, row)) }))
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

// rowWriter writes the tables, from memory that it uses again and again.
type rowWriter struct {
	out                      Tables
	lentKey, value, encoding []byte
	// trail is what out is while a batch is applied.
	trail trail
	sums  summing
}

// rowStore is how each part of a machine reaches its own rows.
type rowStore struct {
	*rowReader
	*rowWriter
}

func (w *rowWriter) put(key rowKey, value []byte) { w.out.Put(w.lendKey(key), w.lendValue(value)) }
func (w *rowWriter) remove(key rowKey)            { w.out.Delete(w.lendKey(key)) }

// insert is put for a key that has no row.
func (w *rowWriter) insert(key rowKey, value []byte) {
	w.out.Insert(w.lendKey(key), w.lendValue(value))
}

// lendKey is as rowReader.lend.
func (w *rowWriter) lendKey(key rowKey) []byte {
	w.lentKey = append(w.lentKey[:0], key...)
	return w.lentKey
}

// lendValue is lendKey for a short value.
func (w *rowWriter) lendValue(value []byte) []byte {
	w.value = append(w.value[:0], value...)
	return w.value
}

type encodable interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// scratchBytes is the size up to which a row is encoded without allocating.
const scratchBytes = 4 << 10

func (w *rowWriter) write(key rowKey, row encodable) { w.out.Put(w.lendKey(key), w.encode(row)) }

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
