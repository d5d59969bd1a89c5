package dedup

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sort"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/storage/datadir"
)

const (
	suffix    = ".marks"
	markBytes = 16
	// A block is its file's number and its own, its marks, and a checksum. Only the last of a file is short.
	blockMarks    = 255
	headerBytes   = 12
	checksumBytes = 4
	blockBytes    = headerBytes + blockMarks*markBytes + checksumBytes
)

var order = binary.LittleEndian

// file is marks in the order of their fingerprints, one for each. It never changes.
type file struct {
	number uint64
	marks  int
	// begun is when its oldest marks were added, and written its newest.
	begun, written time.Duration
	// firsts has the first fingerprint of each block.
	firsts []uint64
	handle vfs.File
}

func (f *file) name() string { return fmt.Sprintf("%016x%s", f.number, suffix) }

func (f *file) expired(now time.Duration) bool { return now-f.written > limits.RequestMemory }

type buffer [blockBytes]byte

// block is encoded marks.
type block []byte

func (b block) len() int { return len(b) / markBytes }

func (b block) at(i int) Mark {
	return Mark{order.Uint64(b[i*markBytes:]), order.Uint64(b[i*markBytes+8:])}
}

func (f *file) read(index int, into *buffer) (block, error) {
	if f.handle == nil {
		return nil, fs.ErrClosed
	}
	end := headerBytes + min(blockMarks, f.marks-index*blockMarks)*markBytes
	data := into[:end+checksumBytes]
	n, err := f.handle.ReadAt(data, int64(index)*blockBytes)
	if n < len(data) || order.Uint64(data) != f.number || order.Uint32(data[8:]) != uint32(index) || order.Uint32(data[end:]) != chain.Checksum(data[:end]) {
		return nil, errors.Join(fmt.Errorf("%s, block %d: %w", f.name(), index, datadir.ErrDamaged), err)
	}
	return data[headerBytes:end], nil
}

func (f *file) open(disk vfs.FS, dir string) (err error) {
	if f.handle, err = disk.Open(disk.PathJoin(dir, f.name())); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s is missing: %w", f.name(), datadir.ErrDamaged)
	} else if err != nil {
		return err
	}
	for index, into := 0, new(buffer); index*blockMarks < f.marks; index++ {
		b, err := f.read(index, into)
		if err != nil {
			return errors.Join(err, f.handle.Close())
		}
		f.firsts = append(f.firsts, b.at(0).Fingerprint)
	}
	return nil
}

// has says yes if it cannot read the block.
func (f *file) has(m Mark, into *buffer) bool {
	index, found := slices.BinarySearch(f.firsts, m.Fingerprint)
	if !found {
		index--
	}
	if index < 0 {
		return false
	}
	b, err := f.read(index, into)
	if err != nil {
		return true
	}
	i, found := sort.Find(b.len(), func(i int) int { return cmp.Compare(m.Fingerprint, b.at(i).Fingerprint) })
	return found && b.at(i).Sequence >= m.Sequence
}

// write makes the file from the marks of an earlier one, which may be nil, and some more. It holds a block at a time.
func (f *file) write(disk vfs.FS, dir string, earlier *file, more []Mark) error {
	out, err := disk.Create(disk.PathJoin(dir, f.name()), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	w := &writer{file: f, out: out}
	slices.SortFunc(more, func(a, b Mark) int { return cmp.Compare(a.Fingerprint, b.Fingerprint) })
	for index, into := 0, new(buffer); earlier != nil && index < len(earlier.firsts) && w.err == nil; index++ {
		var b block
		b, w.err = earlier.read(index, into)
		for i := range b.len() {
			for ; len(more) > 0 && more[0].Fingerprint < b.at(i).Fingerprint; more = more[1:] {
				w.add(more[0])
			}
			w.add(b.at(i))
		}
	}
	for _, m := range more {
		w.add(m)
	}
	w.endBlock()
	if err := errors.Join(w.err, out.Sync(), out.Close(), env.SyncDir(disk, dir)); err != nil {
		return err
	}
	return f.open(disk, dir)
}

type writer struct {
	file    *file
	out     vfs.File
	block   []Mark
	encoded buffer
	err     error
}

// add takes marks in order, and keeps the highest sequence of each fingerprint.
func (w *writer) add(m Mark) {
	if last := len(w.block) - 1; last >= 0 && w.block[last].Fingerprint == m.Fingerprint {
		w.block[last].Sequence = max(w.block[last].Sequence, m.Sequence)
		return
	}
	if len(w.block) == blockMarks {
		w.endBlock()
	}
	w.block = append(w.block, m)
}

func (w *writer) endBlock() {
	data := order.AppendUint32(order.AppendUint64(w.encoded[:0], w.file.number), uint32(w.file.marks/blockMarks))
	for _, m := range w.block {
		data = order.AppendUint64(order.AppendUint64(data, m.Fingerprint), m.Sequence)
	}
	if w.err == nil {
		_, w.err = w.out.Write(order.AppendUint32(data, chain.Checksum(data)))
	}
	w.file.marks, w.block = w.file.marks+len(w.block), w.block[:0]
}
