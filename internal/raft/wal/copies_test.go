package wal

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// image is the contents of a log's files.
type image map[string][]byte

func imageOf(t *testing.T, fs vfs.FS) image {
	names, err := fs.List(dir)
	require.NoError(t, err)
	files := image{}
	for _, name := range names {
		files[name], err = readFile(fs, fs.PathJoin(dir, name), nil)
		require.NoError(t, err)
	}
	return files
}

func (files image) disk(t *testing.T) vfs.FS {
	fs := vfs.NewMem()
	require.NoError(t, fs.MkdirAll(dir, 0o700))
	for name, data := range files {
		file, err := fs.Create(fs.PathJoin(dir, name), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		require.NoError(t, errors.Join(writeFlushed(file, data, 0), file.Close()))
	}
	return fs
}

// fate is what became of some sectors of a write.
type fate int

const (
	written fate = iota
	unwritten
	zeroed
	fates
)

// stretch is some sectors of a file, which share a fate.
type stretch struct {
	file     string
	from, to int
}

// eachFate yields every way to give so many stretches their fates.
func eachFate(stretches int) func(func([]fate) bool) {
	return func(yield func([]fate) bool) {
		for given := make([]fate, stretches); yield(given); {
			i := slices.IndexFunc(given, func(f fate) bool { return f < fates-1 })
			if i < 0 {
				return
			}
			clear(given[:i])
			given[i]++
		}
	}
}

func all(given []fate, want fate) bool {
	return !slices.ContainsFunc(given, func(f fate) bool { return f != want })
}

// lastWrite is a log before and after its last batch.
type lastWrite struct {
	before, after image
	records       []record
	// batch and copy are where that batch went, and other is the slot that it did not go to.
	batch, copy, other stretch
}

func writeLast(t *testing.T, earlier []int, size int) (w lastWrite) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		o := mustOpen(t, fs)
		for _, size := range earlier {
			o.commit(size)
			synctest.Wait()
		}
		at := o.End()
		w.before = imageOf(t, fs)
		o.commit(size)
		require.NoError(t, o.Close())
		s, turn := o.segments.used[len(o.segments.used)-1], int(o.segments.reach.copier.turn)
		w.batch = stretch{fs.PathBase(o.segments.pathOf(s.sequence)), int(s.offset(at)) / sectorSize, int(s.offset(o.End())-1)/sectorSize + 1}
		slotAt := func(turn, sectors int) stretch {
			first := (slotsOffset + turn*slotSize) / sectorSize
			return stretch{ReachName, first, first + sectors}
		}
		w.copy, w.other = slotAt(turn, sectorsOf(offsetSize+int(o.End()-at))), slotAt(1-turn, blockSectors)
		w.after, w.records = imageOf(t, fs), o.records
	})
	return w
}

// cutAt divides a stretch after so many sectors each.
func (s stretch) cutAt(sectors ...int) (parts []stretch) {
	from := s.from
	for _, n := range sectors {
		parts, from = append(parts, stretch{s.file, from, s.from + n}), s.from+n
	}
	return append(parts, stretch{s.file, from, s.to})
}

func (w lastWrite) suffer(stretches []stretch, given []fate) image {
	files := maps.Clone(w.after)
	files[w.batch.file], files[ReachName] = bytes.Clone(files[w.batch.file]), bytes.Clone(files[ReachName])
	for i, s := range stretches {
		switch sectors := files[s.file][s.from*sectorSize : s.to*sectorSize]; given[i] {
		case unwritten:
			copy(sectors, w.before[s.file][s.from*sectorSize:])
		case zeroed:
			clear(sectors)
		}
	}
	return files
}

// The first, middle and last sectors of a batch and of its copy are each written, unwritten or destroyed, and so is the other slot.
func TestEveryTornAndDamagedLastWriteIsMendedOrNoticed(t *testing.T) {
	for name, c := range map[string]struct {
		earlier []int
		size    int
	}{
		"the first of a run":      {nil, 1200},
		"over a longer copy":      {[]int{9000, 700}, 1200},
		"over a shorter copy":     {[]int{10, 700}, 9000},
		"after one with no copy":  {[]int{10, 10, maxCopied, 10_000, 3000}, 1200},
		"the first in a segment":  {[]int{40_000, 20_000}, 9000},
		"straight after no copy ": {[]int{10, maxCopied}, 1200},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := writeLast(t, c.earlier, c.size)
			stretches := slices.Concat(w.batch.cutAt(1, w.batch.to-w.batch.from-1), w.copy.cutAt(1, min(blockSectors, w.copy.to-w.copy.from-1)), []stretch{w.other})
			for given := range eachFate(len(stretches)) {
				if given[6] != unwritten { // It was not being written.
					w.check(t, w.suffer(stretches, given), given[:3], given[3:6], given[6])
				}
			}
		})
	}
}

func (w lastWrite) check(t *testing.T, files image, batch, copied []fate, other fate) {
	story, fs := fmt.Sprint(batch, copied, other), files.disk(t)
	o, err := open(fs)
	if err != nil {
		require.ErrorIs(t, err, ErrDamaged, story)
		require.Contains(t, slices.Concat(batch, copied, []fate{other}), zeroed, "a mere power cut: %s", story)
		// A batch's first sector also holds what came before it.
		mendable := other == written && (all(batch, written) && !all(copied[:2], zeroed) || all(copied, written) && batch[0] != zeroed)
		require.False(t, mendable, story)
		return
	}
	require.NoError(t, o.Close())
	// Only an unwritten sector of the copy excuses the batch. One of the batch itself may be a write that the disk lost.
	mayHaveCounted := !slices.Contains(copied, unwritten)
	if !mayHaveCounted && len(o.records) < len(w.records) {
		requireSame(t, w.records[:len(w.records)-1], o.records)
	} else {
		requireSame(t, w.records, o.records)
	}
	again := mustOpen(t, fs) // That start has blanked the slots.
	require.NoError(t, again.Close())
	requireSame(t, o.records, again.records)
}

func TestASlotClearsABatchOnlyByASectorThatItWouldHaveWritten(t *testing.T) {
	const at = 1000
	before, after := make(slot, 2*blockSize), make(slot, 2*blockSize)
	fillSlot(before, at-1, nil, make([]byte, 5000))
	copy(after, before)
	fillSlot(after[:blockSize], at, nil, make([]byte, 1200))
	for given := range eachFate(blockSectors) {
		s := slices.Clone(after)
		for i, f := range given {
			switch f {
			case unwritten:
				copy(s[i*sectorSize:][:sectorSize], before[i*sectorSize:])
			case zeroed:
				s[i*sectorSize+i*71] ^= 1 << i
			}
		}
		require.Equal(t, slices.Contains(given, unwritten), s.checkEnd(at) == nil, "%v", given)
	}
}

func TestSlotsThatAreCutOffAreDamage(t *testing.T) {
	w := writeLast(t, nil, 10)
	for _, size := range []int{0, reachBytes, slotsOffset, slotsOffset + slotSize, len(w.after[ReachName]) - 1} {
		files := maps.Clone(w.after)
		files[ReachName] = files[ReachName][:size]
		_, err := open(files.disk(t))
		require.ErrorIs(t, err, ErrDamaged, size)
	}
}

func TestASmallBatchWaitsForOneFlushOnceVersion6IsLeftBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var finished atomic.Bool
		disk := fault.NewSlowDisk(vfs.NewMem())
		o, err := openWith(Config{FS: disk, KeepsFormat6: func() bool { return !finished.Load() }})
		require.NoError(t, err)
		disk.SetStall(time.Second)
		flushes := func(size int) int {
			began := time.Now()
			o.commit(size)
			return int(time.Since(began) / time.Second)
		}
		require.Equal(t, 2, flushes(10))
		require.Equal(t, slices.Concat(summed(uint64(o.End())), encodeFiles(extent{}, o.segments.newest)), imageOf(t, disk)[ReachName], "as version 6 has it")

		finished.Store(true)
		o.commit(10)
		largest := maxCopied - batchHeaderSize - recordHeaderSize
		require.Equal(t, []int{1, 1, 2, 1}, []int{flushes(10), flushes(largest), flushes(largest + 1), flushes(10)})
		require.NoError(t, o.Close())
		again := mustOpen(t, disk)
		require.NoError(t, again.Close())
		requireSame(t, o.records, again.records)
	})
}
