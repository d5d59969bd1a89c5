package store

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// access is one goroutine's way into one slot: a snapshot to read, or a batch to fill.
type access struct {
	slot     slot
	snapshot *pebble.Snapshot
	db       *pebble.DB
	batch    *pebble.Batch
	// key is scratch space for a key that Pebble copies at once.
	key []byte
}

// reader returns what sees the writes so far. A batch is indexed only once it
// is read, since plain steps read nothing and the index is not free.
func (a *access) reader() (pebble.Reader, error) {
	if a.batch == nil {
		return a.snapshot, nil
	}
	if a.batch.Indexed() {
		return a.batch, nil
	}
	plain := a.batch
	a.batch = a.db.NewIndexedBatch()
	return a.batch, errors.Join(a.batch.Apply(plain, nil), plain.Close())
}

func (a *access) scan(from, to []byte, visit func(key, value []byte) bool) error {
	reader, err := a.reader()
	if err != nil {
		return err
	}
	return scan(reader, &pebble.IterOptions{LowerBound: from, UpperBound: to}, visit)
}

func scan(reader pebble.Reader, bounds *pebble.IterOptions, visit func(key, value []byte) bool) error {
	iter, err := reader.NewIter(bounds)
	if err != nil {
		return err
	}
	for valid := iter.First(); valid; valid = iter.Next() {
		var value []byte
		if value, err = iter.ValueAndErr(); err != nil || !visit(iter.Key(), value) {
			break
		}
	}
	return errors.Join(err, iter.Close())
}

// tables is the state machine's view of a slot.
type tables struct {
	journal
	*access
}

func newTables(a *access) tables { return tables{journal: keyedJournal{a}, access: a} }

func snapshotTables(db *pebble.DB, s slot) tables {
	return newTables(&access{slot: s, snapshot: db.NewSnapshot()})
}

func batchTables(db *pebble.DB, s slot) tables {
	return newTables(&access{slot: s, db: db, batch: db.NewBatch()})
}

// commit makes the batch visible, all at once.
func (t tables) commit() error { return t.batch.Commit(pebble.NoSync) }

func (t tables) close() {
	// Neither fails unless it is closed twice.
	if t.batch != nil {
		_ = t.batch.Close()
	} else {
		_ = t.snapshot.Close()
	}
}

func (t tables) rowKey(dst, key []byte) []byte { return append(t.slot.area(dst, rowArea), key...) }

func (t tables) scratchKey(key []byte) []byte {
	t.key = t.rowKey(t.key[:0], key)
	return t.key
}

func (t tables) Get(key []byte) ([]byte, bool, error) {
	reader, err := t.reader()
	if err != nil {
		return nil, false, err
	}
	value, closer, err := reader.Get(t.scratchKey(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	}
	if err != nil {
		return nil, false, err
	}
	value = bytes.Clone(value)
	return value, true, closer.Close()
}

func (t tables) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	return t.scanRows(t.rowKey(nil, from), t.rowKey(nil, to), visit)
}

func (t tables) eachRow(visit func(key, value []byte) bool) error {
	return t.scanRows(t.slot.area(nil, rowArea), t.slot.area(nil, rowArea+1), visit)
}

func (t tables) scanRows(from, to []byte, visit func(key, value []byte) bool) error {
	return t.scan(from, to, func(key, value []byte) bool { return visit(key[areaPrefixBytes:], value) })
}

func (t tables) Put(key, value []byte) error { return t.batch.Set(t.scratchKey(key), value, nil) }
func (t tables) Delete(key []byte) error     { return t.batch.Delete(t.scratchKey(key), nil) }

func (t tables) DeleteRange(from, to []byte) error {
	return t.batch.DeleteRange(t.rowKey(nil, from), t.rowKey(nil, to), nil)
}
