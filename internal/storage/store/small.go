package store

import (
	"bytes"
	"maps"
	"slices"
	"sort"
	"strings"

	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/storage/store/memtable"
)

// smallTableBytes bounds a table that is kept in memory too.
const smallTableBytes = 32 << 10

// smallTables has a copy of each of a shard's tables on disk that is small, by its letter. It never changes. Those are mostly
// queues, which are read for every item and would each time cost a search of Pebble for rows that are not there.
type smallTables map[byte]*smallTable

// smallTable has each row's key and then its value in one stretch of bytes.
type smallTable struct {
	bytes []byte
	rows  []smallRow
}

type smallRow struct{ key, value, end uint32 }

// mayBeSmall leaves out the tables that cannot be scanned, and those that are kept in runs.
func mayBeSmall(letter byte) bool {
	return shard.Scanned([]byte{letter}) && strings.IndexByte(shard.LastingTables, letter) < 0
}

// reread returns the copies with some tables read again. Those that take over most bytes are nil.
func (s smallTables) reread(from shard.RowReader, letters []byte, most int) (smallTables, error) {
	next := make(smallTables, len(s))
	maps.Copy(next, s)
	for _, letter := range letters {
		t := new(smallTable)
		if err := from.Scan([]byte{letter}, []byte{letter + 1}, func(key, value []byte) bool {
			if len(t.bytes)+len(key)+len(value) > most {
				t = nil
				return false
			}
			t.add(key, value)
			return true
		}); err != nil {
			return nil, err
		}
		next[letter] = t
	}
	return next, nil
}

// loadSmall reads a shard's small tables from the database.
func (d *disk) loadSmall() (smallTables, error) {
	var letters []byte
	for letter := byte('A'); letter <= 'z'; letter++ {
		if mayBeSmall(letter) {
			letters = append(letters, letter)
		}
	}
	return smallTables{}.reread(d, letters, d.store.bounds.smallTable)
}

// small returns the small tables as a checkpoint leaves them. A large table is tried again only once it has shrunk.
func (w *saver) small(view memtable.View) (smallTables, error) {
	var letters []byte
	for letter, growth := range w.growth {
		if mayBeSmall(letter) && (w.old.small[letter] != nil || growth < 0) {
			letters = append(letters, letter)
		}
	}
	slices.Sort(letters)
	return w.old.small.reread(view.Over(w.old), letters, w.old.store.bounds.smallTable)
}

// holding returns the copy of the table that has all rows from one key up to another, or nil.
func (s smallTables) holding(from, to []byte) *smallTable {
	if !memtable.InOneTable(from, to) {
		return nil
	}
	return s[from[0]]
}

func (t *smallTable) add(key, value []byte) {
	at := len(t.bytes)
	t.bytes = append(append(t.bytes, key...), value...)
	t.rows = append(t.rows, smallRow{uint32(at), uint32(at + len(key)), uint32(len(t.bytes))})
}

func (t *smallTable) key(row smallRow) []byte { return t.bytes[row.key:row.value:row.value] }

// from returns the rows from a key on.
func (t *smallTable) from(key []byte) []smallRow {
	return t.rows[sort.Search(len(t.rows), func(i int) bool { return bytes.Compare(t.key(t.rows[i]), key) >= 0 }):]
}

func (t *smallTable) get(key []byte) (value []byte, found bool) {
	if rows := t.from(key); len(rows) > 0 && bytes.Equal(t.key(rows[0]), key) {
		return bytes.Clone(t.bytes[rows[0].value:rows[0].end]), true
	}
	return nil, false
}

func (t *smallTable) scan(from, to []byte, visit func(key, value []byte) bool) {
	for _, row := range t.from(from) {
		if key := t.key(row); bytes.Compare(key, to) >= 0 || !visit(key, t.bytes[row.value:row.end:row.end]) {
			return
		}
	}
}
