package wal

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const (
	minSegmentSize = 64 << 10
	// zeroChunk bounds the dirty data that preparing a segment puts in the way of a flush.
	zeroChunk = 128 << 10
	// zeroPause leaves the disk to flushes between chunks, while there is time.
	zeroPause = time.Millisecond
	// zeroPiece bounds one write. Linux caches it as one unit, all of whose blocks each later flush looks at.
	zeroPiece = 32 << 10
	// maxRecyclable is how many trimmed segments wait to be used again.
	maxRecyclable = 4

	segmentPattern = "%016x.wal"
	// spareName holds a file while it is made into a segment.
	spareName = "spare.tmp"
)

type segment struct {
	sequence uint64
	file     vfs.File
	// direct is a second handle, until the segment is full. What is written through it is not cached.
	direct vfs.File
	salt   salt
	size   int64
	// first is the position of the first batch.
	first Position
	// generation is the log's when the file was made of zeros, or 0 if an earlier process made it.
	generation int
}

// closeDirect may be repeated.
func (s *segment) closeDirect() error {
	direct := s.direct
	if s.direct = nil; direct == nil {
		return nil
	}
	return direct.Close()
}

func (s *segment) offset(at Position) int64 { return segmentHeaderSize + int64(at-s.first) }

// segments is the log's files. A goroutine of its own prepares the next one
// and removes old ones, so that a flush never waits for the folder.
type segments struct {
	folder
	fullSize     int64
	lastSequence uint64
	tasks        syncx.Bell
	reach        *reachFile
	// newest is the last file that reach was told of, and opened is where the log ended at the start.
	newest extent
	opened Position

	mu sync.Mutex
	// used is in order of position. The last one is being written.
	used    []*segment
	next    *segment
	trimmed Position
	// generation counts from 1, and rises with each renewal.
	generation int
	// ample says that more than a quarter of the last used segment is free.
	ample bool
}

func (ss *segments) pathOf(sequence uint64) string {
	return ss.path(fmt.Sprintf(segmentPattern, sequence))
}

// roomFor returns the segment to write a batch to. While the next one is not
// ready the current one grows, which is slower but better than waiting.
func (ss *segments) roomFor(b batch) *segment {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	current := ss.used[len(ss.used)-1]
	if (current.offset(b.end()) > current.size || ss.outdated(current)) && b.at > current.first && ss.next != nil {
		_ = current.closeDirect() // All that it wrote is flushed.
		current, ss.next = ss.next, nil
		current.first = b.at
		ss.used = append(ss.used, current)
	}
	ss.ample = current.offset(b.end()) < current.size/4*3
	if ss.next == nil && (current.offset(b.end()) > current.size/2 || ss.outdated(current)) {
		ss.tasks.Ring()
	}
	return current
}

func (ss *segments) trim(before Position) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if before > ss.trimmed {
		ss.trimmed = before
		ss.tasks.Ring()
	}
}

// holding returns the index of the segment that holds a position, or -1.
func (ss *segments) holding(at Position) int {
	return sort.Search(len(ss.used), func(i int) bool { return ss.used[i].first > at }) - 1
}

func (ss *segments) read(into []byte, at Position) error {
	ss.mu.Lock()
	i := ss.holding(at)
	if i < 0 || at < ss.trimmed {
		ss.mu.Unlock()
		return errors.New("the record was trimmed")
	}
	s := ss.used[i]
	ss.mu.Unlock()
	_, err := s.file.ReadAt(into, s.offset(at))
	return err
}

func (ss *segments) keep() error {
	for range ss.tasks {
		if err := errors.Join(ss.removeSurplus(), ss.prepareNext()); err != nil {
			return err
		}
	}
	return nil
}

// takeTrimmed takes the oldest segment out of the log, if it is trimmed and
// wanted. Only ever taking the oldest keeps the files free of gaps.
func (ss *segments) takeTrimmed(wanted func(oldest *segment, trimmed int) bool) *segment {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	oldest, trimmed := ss.used[0], ss.holding(ss.trimmed)
	if trimmed <= 0 || !wanted(oldest, trimmed) {
		return nil
	}
	ss.used = slices.Delete(ss.used, 0, 1)
	return oldest
}

func (ss *segments) recyclable(s *segment, _ int) bool {
	return s.size >= ss.fullSize && s.size <= 2*ss.fullSize && !ss.outdated(s)
}

func (ss *segments) removeSurplus() error {
	for {
		s := ss.takeTrimmed(func(s *segment, n int) bool { return n > maxRecyclable || !ss.recyclable(s, n) })
		if s == nil {
			return nil
		}
		if err := errors.Join(s.file.Close(), ss.remove(ss.pathOf(s.sequence))); err != nil {
			return err
		}
	}
}

func (ss *segments) prepareNext() error {
	ss.mu.Lock()
	ready, first := ss.next != nil, ss.used[len(ss.used)-1].first
	// A restart abandons the rest of a segment, so they grow only with what this run has written.
	size := min(int64(first-ss.used[0].first)/4, int64(first-ss.opened), ss.fullSize)
	ss.mu.Unlock()
	if ready {
		return nil
	}
	next, err := ss.prepare(ss.takeTrimmed(ss.recyclable), size)
	ss.mu.Lock()
	defer ss.mu.Unlock()
	ss.next = next
	return err
}

// prepare makes a segment out of an old one, or else out of zeros. Either way
// its blocks exist already, so a flush has no metadata to write. It gets its
// name last, so a segment with a bad header is always damage.
func (ss *segments) prepare(old *segment, size int64) (*segment, error) {
	spare := ss.path(spareName)
	ss.mu.Lock()
	s := &segment{size: max(size, minSegmentSize), generation: ss.generation}
	ss.mu.Unlock()
	var err error
	if old != nil {
		s.size, s.generation = old.size, old.generation
		err = errors.Join(old.file.Close(), ss.rename(ss.pathOf(old.sequence), spare))
	} else {
		err = ss.writeZeros(spare, s.size)
	}
	if err != nil {
		return nil, err
	}
	if s.file, err = ss.fs.OpenReadWrite(spare, vfs.WriteCategoryUnspecified); err != nil {
		return nil, err
	}
	ss.lastSequence++
	s.sequence = ss.lastSequence
	rand.Read(s.salt[:])
	if err = writeFlushed(s.file, segmentHeader(s.salt), 0); err == nil {
		err = ss.rename(spare, ss.pathOf(s.sequence))
	}
	if err == nil {
		previous := ss.newest
		ss.newest = extent{s.sequence, s.size}
		err = ss.reach.setFiles(previous, ss.newest)
	}
	if err == nil {
		s.direct, err = ss.fs.OpenReadWrite(ss.pathOf(s.sequence), env.DirectWrites)
	}
	if err != nil {
		return nil, errors.Join(err, s.file.Close())
	}
	return s, nil
}

func (ss *segments) writeZeros(path string, size int64) error {
	file, err := ss.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	zeros := make([]byte, zeroPiece)
	for at := int64(0); at < size && err == nil; at += zeroPiece {
		_, err = file.WriteAt(zeros[:min(size-at, zeroPiece)], at)
		if end := at + zeroPiece; err == nil && end < size && end%zeroChunk == 0 {
			_, err = file.SyncTo(end)
			ss.pauseIfAmple()
		}
	}
	if err == nil {
		err = file.SyncData()
	}
	return errors.Join(err, file.Close())
}

func (ss *segments) pauseIfAmple() {
	ss.mu.Lock()
	ample := ss.ample
	ss.mu.Unlock()
	if ample {
		time.Sleep(zeroPause)
	}
}

func writeFlushed(file vfs.File, data []byte, offset int64) error {
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	return file.SyncData()
}

func (ss *segments) close() error {
	var err error
	if ss.reach != nil {
		err = ss.reach.Close()
	}
	for _, s := range append(ss.used, ss.next) {
		if s != nil {
			err = errors.Join(err, s.closeDirect(), s.file.Close())
		}
	}
	return err
}
