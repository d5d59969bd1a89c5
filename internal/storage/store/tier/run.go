// Package tier keeps the rows that pile up as a shard ages: request ids, claimed keys and commitments.
//
// Each checkpoint writes a group's new rows as a sorted run, and runs of like size are merged eight at
// a time. A run is a range of Pebble's keys of its own, with a block of rows in each value, so Pebble
// never merges it. A filter in memory says which runs cannot have a key. A new key therefore costs
// no read, and a row is rewritten only once each time that its group grows eightfold.
package tier

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/storage/store/bloom"
)

// The parts of a run, whose keys are its prefix, one of these, and more.
const (
	blockPart  = 'b' // a block's last key → the block
	filterPart = 'f' // an offset → the filter from there on
	headerPart = 'h' // → the length of its group's name, the keys in its filter, the size of its blocks, the size of its filter, and how many of its keys are deleted, if any
)

const (
	blockBytes       = 8 << 10
	filterPieceBytes = 256 << 10
	idBytes          = 8
	headerFields     = 4
	keysPerLine      = 24
)

func hashOf(key []byte) uint64 { return xxhash.Sum64(key) }

var errDamaged = fmt.Errorf("%w: a sorted run of rows cannot be read", shard.ErrDamaged)

// Run is some rows of one group, in order. It never changes.
type Run struct {
	// prefix is its area, its group's name filled up with zeros, and its id.
	prefix []byte
	// keys counts those in the filter, and bytes is the size of the blocks.
	keys, bytes int64
	// deleted counts those of the keys that are deleted.
	deleted int64
	filter  bloom.Filter
}

func groupPrefix(area []byte, group string) []byte {
	return append(append(slices.Clip(area), group...), make([]byte, shard.MaxGroupBytes-len(group))...)
}

func (r *Run) id() uint64 { return binary.BigEndian.Uint64(r.prefix[len(r.prefix)-idBytes:]) }

func (r *Run) key(part byte, rest []byte) []byte { return slices.Concat(r.prefix, []byte{part}, rest) }

// Row is a key and its value, or the word that it was deleted.
type Row struct {
	Key, Value []byte
	Deleted    bool
}

// Writer makes a run.
type Writer struct {
	run       *Run
	nameBytes int
	set       func(key, value []byte)

	block, last, key []byte
	// hashes wait for their lines of the filter to reach the processor's cache.
	hashes []uint64
}

const waitingHashes = 32

// newWriter starts a run whose filter takes at most so many keys. set is to store it.
func newWriter(prefix []byte, group string, keys int64, set func(key, value []byte)) *Writer {
	return &Writer{run: &Run{prefix: prefix, filter: bloom.New(keys, keysPerLine)}, nameBytes: len(group), set: set, block: make([]byte, 0, blockBytes)}
}

// Add takes rows in the order of their keys. In a block each has three varints: how much of the last key it
// shares, the length of the rest, and the value's length plus one, or 0 if it is deleted. That rest and the value follow.
func (w *Writer) Add(row Row) {
	if len(w.block)+len(row.Key)+len(row.Value) > blockBytes {
		w.endBlock()
	}
	shared, size := sharedBytes(w.last, row.Key), len(row.Value)+1
	if row.Deleted {
		size = 0
	}
	w.block = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(w.block, uint64(shared)), uint64(len(row.Key)-shared)), uint64(size))
	w.block = append(append(w.block, row.Key[shared:]...), row.Value...)
	w.last = append(w.last[:0], row.Key...)
	if shard.LookedUp(row.Key) {
		if w.run.keys++; row.Deleted {
			w.run.deleted++
		}
		hash := hashOf(row.Key)
		w.run.filter.Expect(hash)
		if w.hashes = append(w.hashes, hash); len(w.hashes) == waitingHashes {
			w.fillFilter()
		}
	}
}

func sharedBytes(a, b []byte) (n int) {
	for most := min(len(a), len(b)); n+8 <= most && binary.LittleEndian.Uint64(a[n:]) == binary.LittleEndian.Uint64(b[n:]); {
		n += 8
	}
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}

func (w *Writer) fillFilter() {
	for _, hash := range w.hashes {
		w.run.filter.Add(hash)
	}
	w.hashes = w.hashes[:0]
}

func (w *Writer) endBlock() {
	if len(w.block) > 0 {
		w.key = append(append(append(w.key[:0], w.run.prefix...), blockPart), w.last...)
		w.set(w.key, w.block)
		w.run.bytes += int64(len(w.block))
		w.block, w.last = w.block[:0], w.last[:0]
	}
}

// Finish stores the rest of the run.
func (w *Writer) Finish() *Run {
	w.endBlock()
	w.fillFilter()
	r := w.run
	for at := 0; at < len(r.filter); at += filterPieceBytes {
		w.set(r.key(filterPart, binary.BigEndian.AppendUint64(nil, uint64(at))), r.filter[at:min(at+filterPieceBytes, len(r.filter))])
	}
	header, _ := binary.Append(nil, binary.BigEndian, [headerFields]int64{int64(w.nameBytes), r.keys, r.bytes, int64(len(r.filter))})
	if r.deleted > 0 { // Version 4 reads only the fields before.
		header = binary.AppendVarint(header, r.deleted)
	}
	w.set(r.key(headerPart, nil), header)
	return r
}

// readRun reads the header and filter of the run that an iterator is in, and leaves it at the run's last key.
func readRun(iter *pebble.Iterator, areaBytes int) (group string, _ *Run, _ error) {
	prefixBytes := areaBytes + shard.MaxGroupBytes + idBytes
	if len(iter.Key()) <= prefixBytes {
		return "", nil, errDamaged
	}
	r := &Run{prefix: bytes.Clone(iter.Key()[:prefixBytes])}
	pieces, last := r.key(filterPart, nil), r.key(headerPart, nil)
	for iter.SeekGE(pieces); iter.Valid() && bytes.HasPrefix(iter.Key(), pieces); iter.Next() {
		r.filter = append(r.filter, iter.Value()...)
	}
	if err := iter.Error(); err != nil {
		return "", nil, err
	}
	var header [headerFields]int64
	if !iter.Valid() || !bytes.Equal(iter.Key(), last) {
		return "", nil, errDamaged
	}
	size, err := binary.Decode(iter.Value(), binary.BigEndian, &header)
	if err != nil || header[0] < 1 || header[0] > shard.MaxGroupBytes || header[3] != int64(len(r.filter)) || !r.filter.IsWhole() {
		return "", nil, errDamaged
	}
	r.deleted, _ = binary.Varint(iter.Value()[size:])
	r.keys, r.bytes, r.filter = header[1], header[2], slices.Clone(r.filter)
	return string(r.prefix[areaBytes:][:header[0]]), r, nil
}

// block reads a block's rows. The key is its own, and the value points into the block.
type block struct {
	Row
	rest []byte
}

func (b *block) start(rows []byte) { b.Key, b.rest = b.Key[:0], rows }

// next moves to the next row, if rest is not empty.
func (b *block) next() error {
	var sizes [3]uint64
	for i := range sizes {
		size, n := binary.Uvarint(b.rest)
		if n <= 0 {
			return errDamaged
		}
		sizes[i], b.rest = size, b.rest[n:]
	}
	shared, keyBytes, valueBytes, left := sizes[0], sizes[1], max(sizes[2], 1)-1, uint64(len(b.rest))
	if shared > uint64(len(b.Key)) || keyBytes > left || valueBytes > left-keyBytes {
		return errDamaged
	}
	b.Key, b.Value, b.Deleted = append(b.Key[:shared], b.rest[:keyBytes]...), b.rest[keyBytes:][:valueBytes], sizes[2] == 0
	b.rest = b.rest[keyBytes+valueBytes:]
	return nil
}
