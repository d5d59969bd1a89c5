package shard

import (
	"bytes"
	"errors"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// A row about a key is in its own table, in a live generation or in a sealed one. The newest counts, and an empty one stands for none.
// Applying reads no file. A command brings the leader's word on the sealed rows that it needs, or else it says what it lacks and changes nothing.

// SealedKeys is what a [Reader] also is if it reads sealed generations. Its errors say that some file cannot be read now.
type SealedKeys interface {
	// SealedRow returns the newest value of a row, or nil.
	SealedRow(key []byte) ([]byte, error)
	// ScanSealed visits the rows from one key up to another of the same [StemOf], in each generation until visit returns false.
	ScanSealed(from, to []byte, visit func(key, value []byte) bool) error
}

// StemOf returns the start of a row's key by which it is found in the sealed generations. whole says that claims look it up.
func StemOf(key []byte) (stem []byte, whole bool) {
	if table(key[0]) == keyedTable {
		return key[:bytes.IndexByte(key, 0)+1], false
	}
	return key, true
}

// place appends the key under which a row is written now.
func (g *KeyGenerations) place(room, key rowKey) rowKey {
	if g.Open == 0 {
		return append(room, key...)
	}
	return room.inGeneration(g.Open, key)
}

func (k rowKey) inGeneration(generation uint64, key rowKey) rowKey {
	return append(k.tag(byte(generationTable)).number(generation), key...)
}

// ownTable is a row's table, whether or not it is in a generation.
func ownTable(key []byte) table {
	if table(key[0]) == generationTable && len(key) > MaxGroupBytes {
		return table(key[MaxGroupBytes])
	}
	return table(key[0])
}

// keyRows is how the registry reaches its rows.
type keyRows struct {
	rows    rowStore
	history *history
	filter  *keyFilter
}

// expect is a hint that a claim's rows will be looked up shortly.
func (k keyRows) expect(key, subject, id string) {
	g := &k.history.keys
	if k.filter.covers(g.Open) {
		k.filter.expect(bitsOf(keyRoom().owner(key)))
		return
	}
	k.rows.expect(g.place(keyRoom(), keyRoom().denied(key, subject, id)))
	k.rows.expect(g.place(keyRoom(), keyRoom().owner(key)))
}

func (k keyRows) live(key rowKey) (value []byte, found bool) {
	return k.history.keys.live(k.rows.rowReader, k.filter, key)
}

// live reads an owner's or a denial's row. filter may be nil.
func (g *KeyGenerations) live(rows *rowReader, filter *keyFilter, key rowKey) (value []byte, found bool) {
	bits := bitsOf(key)
	for generation := g.Open; generation > g.Sealed && !found; generation-- {
		if !filter.lacks(generation, bits) {
			value, found = rows.get(keyRoom().inGeneration(generation, key))
		}
	}
	if !found && (g.Open == 0 || g.Sheds()) {
		return rows.get(key)
	}
	return value, found
}

func (k keyRows) excerpt(key rowKey) *pb.Excerpt {
	for _, e := range k.history.excerpts {
		if e.First == k.history.keys.SealedID && bytes.Equal(e.Row, key) {
			return e
		}
	}
	return nil
}

// require reports whether a row can be read. If not, the command lacks it.
func (k keyRows) require(key rowKey) bool {
	if k.history.keys.Sealed == 0 || k.excerpt(key) != nil {
		return true
	}
	_, found := k.live(key)
	if !found {
		k.history.lacks = append(k.history.lacks, &pb.Excerpt{Row: slices.Clone(key), First: k.history.keys.SealedID})
	}
	return found
}

// read is for a row that was required, or that the leader has found in no sealed generation.
func (k keyRows) read(key rowKey) *tesselv1.KeyVerdict {
	value, found := k.live(key)
	if !found {
		value = k.excerpt(key).GetEntry()
	}
	if len(value) == 0 {
		return nil
	}
	return decode[tesselv1.KeyVerdict](value)
}

func (k keyRows) write(key rowKey, row *tesselv1.KeyVerdict) {
	g := &k.history.keys
	if g.Sheds() { // The old row would later be shed over this one.
		if _, found := k.rows.get(key); found {
			k.rows.remove(key)
		}
	}
	g.count()
	k.filter.add(g.Open, bitsOf(key))
	k.rows.write(g.place(keyRoom(), key), row)
}

func (k keyRows) remove(key rowKey) {
	if k.history.keys.Open == 0 {
		k.rows.remove(key)
	} else {
		k.write(key, new(tesselv1.KeyVerdict))
	}
}

func (g *KeyGenerations) count() {
	if g.Open > 0 {
		g.Rows++
	}
}

var errNoSealedKeys = errors.New("these tables read no sealed keys")

func (r *rowReader) sealedKeys() SealedKeys {
	files, ok := r.tables.(SealedKeys)
	if !ok {
		mustReadKeys(errNoSealedKeys)
	}
	return files
}

func mustReadKeys(err error) {
	if err != nil {
		must(&SealedError{Keys: true, Cause: err})
	}
}

// sealedRow is Excerpt for a row.
func (r *rowReader) sealedRow(key []byte) *pb.Excerpt {
	value, err := r.sealedKeys().SealedRow(key)
	mustReadKeys(err)
	return &pb.Excerpt{Row: key, First: r.keyGenerations().SealedID, Entry: value}
}

// scanKeyed is scan for the commitments under one idempotency key, in every generation.
func (r *rowReader) scanKeyed(from, to rowKey, visit func(key, value []byte) bool) {
	const atOnce = limits.PageItems + 1
	for g := r.keyGenerations(); ; {
		first := firstRows{most: atOnce, values: map[string][]byte{}}
		if g.Open == 0 || g.Sheds() {
			r.scan(from, to, first.add)
		}
		for generation := g.Open; generation > g.Sealed; generation-- {
			r.scan(keyRoom().inGeneration(generation, from), keyRoom().inGeneration(generation, to), func(key, value []byte) bool {
				return first.add(key[MaxGroupBytes:], value)
			})
		}
		if g.Sealed > 0 {
			mustReadKeys(r.sealedKeys().ScanSealed(from, to, first.add))
		}
		for _, key := range first.keys {
			if !visit([]byte(key), first.values[key]) {
				return
			}
		}
		if len(first.keys) < atOnce {
			return
		}
		from = rowKey(first.keys[atOnce-1]).next()
	}
}

// firstRows keeps the few rows with the lowest keys, in order.
type firstRows struct {
	most   int
	keys   []string
	values map[string][]byte
}

// add reports whether a row with a higher key may still be wanted.
func (f *firstRows) add(key, value []byte) bool {
	at, had := slices.BinarySearch(f.keys, string(key))
	if had || at == f.most {
		return had
	}
	if len(f.keys) == f.most {
		delete(f.values, f.keys[f.most-1])
		f.keys = f.keys[:f.most-1]
	}
	f.keys, f.values[string(key)] = slices.Insert(f.keys, at, string(key)), bytes.Clone(value)
	return true
}
