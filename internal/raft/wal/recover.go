package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// readAhead is how many segments are read at once. The log is written past the page cache, so even a mere restart gets it from the disk.
const readAhead = 4

// recovery reads a log's segments in order.
type recovery struct {
	*segments
	replay func(Ref, []byte) error
	// end is the position after the last whole batch, once there has been one.
	end     Position
	started bool
	// empty lists the segments that hold no whole batch.
	empty     []uint64
	lastBatch []byte
	// sizes has every segment's, and needsReach says that one of them was made beside that file.
	sizes      map[uint64]int64
	needsReach bool
	// known is nil if the log has no such file.
	known *reach
	// copies are those that are whole, and mends those that a segment lacked.
	copies []batchCopy
	mends  []mend
}

type mend struct {
	*segment
	copy batchCopy
}

func recoverSegments(config Config, replay func(Ref, []byte) error) (*segments, Position, error) {
	r := recovery{replay: replay, sizes: map[uint64]int64{}, segments: &segments{
		folder:     folder{config.FS, config.Dir},
		fullSize:   max(config.SegmentSize, minSegmentSize),
		tasks:      syncx.NewBell(),
		generation: 1,
	}}
	err := r.readAll()
	if err == nil {
		err = r.startSegment()
	}
	if err != nil {
		return nil, 0, errors.Join(err, r.close())
	}
	return r.segments, r.end, nil
}

func (r *recovery) readAll() error {
	if err := env.MakeDir(r.fs, r.dir, 0o750); err != nil {
		return err
	}
	names, err := r.fs.List(r.dir)
	if err != nil {
		return err
	}
	if err := r.readCopies(); err != nil {
		return err
	}
	slices.Sort(names)
	var loads []*segmentLoad
	for _, name := range names {
		var sequence uint64
		if _, err := fmt.Sscanf(name, segmentPattern, &sequence); err == nil && r.pathOf(sequence) == r.path(name) {
			loads = append(loads, &segmentLoad{sequence: sequence, done: make(chan struct{})})
		}
	}
	var loaders sync.WaitGroup
	defer loaders.Wait()
	for _, l := range loads[:min(readAhead, len(loads))] {
		loaders.Go(func() { l.run(r.segments, nil) })
	}
	for i, l := range loads {
		r.lastSequence = l.sequence
		if err := r.readSegment(l); err != nil {
			return fmt.Errorf("%s: %w", r.pathOf(l.sequence), err)
		}
		if next := i + readAhead; next < len(loads) {
			loaders.Go(func() { loads[next].run(r.segments, l.data) })
		}
	}
	return r.checkEnd()
}

func (r *recovery) readCopies() (err error) {
	if r.known, err = r.readReach(); r.known == nil {
		return err
	}
	for _, s := range r.known.slots {
		if c, ok := s.whole(); ok {
			r.copies = append(r.copies, c)
		}
	}
	return nil
}

// segmentLoad brings a segment's file into memory.
type segmentLoad struct {
	sequence uint64
	done     chan struct{}
	data     []byte
	err      error
}

func (l *segmentLoad) run(from *segments, spare []byte) {
	defer close(l.done)
	l.data, l.err = readFile(from.fs, from.pathOf(l.sequence), spare)
}

func readFile(fs vfs.FS, path string, spare []byte) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := slices.Grow(spare[:0], int(info.Size()))[:info.Size()]
	_, err = io.ReadFull(file, data)
	return data, err
}

// checkEnd fails if the log is known to have gone further than what is left of it.
func (r *recovery) checkEnd() error {
	known := r.known
	if known == nil && r.needsReach {
		return fmt.Errorf("%w: %s is missing", ErrDamaged, r.path(ReachName))
	} else if known == nil {
		return nil
	}
	if err := known.checkEnd(r.end); err != nil {
		return err
	}
	needed := []extent{known.newest}
	// Once the newest is in use the previous may be trimmed, and the positions show any gap.
	if slices.Contains(r.empty, known.newest.sequence) {
		needed = append(needed, known.previous)
	}
	for _, file := range needed {
		if r.sizes[file.sequence] < file.size {
			return fmt.Errorf("%w: %s is missing or cut short", ErrDamaged, r.pathOf(file.sequence))
		}
	}
	return nil
}

// startSegment leaves the old segments as they are, so that the remains of a
// torn batch never mix with new ones.
func (r *recovery) startSegment() error {
	for _, m := range r.mends {
		if slices.Contains(r.used, m.segment) {
			if err := writeFlushed(m.file, m.copy.batch, int64(m.copy.offset)); err != nil {
				return err
			}
		}
	}
	err := r.rewriteLastBatch()
	if err != nil {
		return err
	}
	if len(r.used) > 0 {
		last := r.used[len(r.used)-1]
		r.newest = extent{last.sequence, last.size}
	}
	if r.reach, err = r.openReach(reach{flushed: r.end, newest: r.newest}); err != nil {
		return err
	}
	for _, sequence := range r.empty {
		if err := r.remove(r.pathOf(sequence)); err != nil {
			return err
		}
	}
	s, err := r.prepare(nil, minSegmentSize)
	if err != nil {
		return err
	}
	s.first, r.opened = r.end, r.end
	r.used = append(r.used, s)
	return nil
}

// rewriteLastBatch flushes the one batch that may be only in the page cache. If its
// flush failed, Linux has marked the pages clean, and another flush alone would skip them.
func (r *recovery) rewriteLastBatch() error {
	if len(r.used) == 0 {
		return nil
	}
	s := r.used[len(r.used)-1]
	return writeFlushed(s.file, r.lastBatch, s.offset(r.end-Position(len(r.lastBatch))))
}

func (r *recovery) readSegment(l *segmentLoad) error {
	if <-l.done; l.err != nil {
		return l.err
	}
	sequence := l.sequence
	file, err := r.fs.OpenReadWrite(r.pathOf(sequence), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	s := &segment{sequence: sequence, file: file, size: int64(len(l.data))}
	length, err := r.readBatches(s, l.data)
	if err != nil || length == 0 {
		r.empty = append(r.empty, sequence)
		return errors.Join(err, file.Close())
	}
	s.first = r.end - Position(length)
	r.used = append(r.used, s)
	return nil
}

// readBatches replays a segment, and returns the length of its whole batches.
func (r *recovery) readBatches(s *segment, data []byte) (_ int, err error) {
	var made uint32
	if s.salt, made, err = parseSegmentHeader(data); err != nil {
		return 0, err
	}
	r.sizes[s.sequence], r.needsReach = s.size, r.needsReach || made > 1
	for _, c := range r.copies {
		var mended bool
		if data, mended = c.mend(data, s.salt); mended {
			r.mends = append(r.mends, mend{s, c})
		}
	}
	data = data[segmentHeaderSize:]
	var last []byte
	for length := 0; ; {
		rest := data[length:]
		header, ok := parseBatchHeader(rest, s.salt)
		// Nothing is ever written after a segment that has no whole batch.
		if ok && len(r.empty) > 0 {
			return 0, fmt.Errorf("%w: %s has lost its batches", ErrDamaged, r.pathOf(r.empty[0]))
		}
		if ok && r.started && header.position != r.end {
			return 0, fmt.Errorf("%w: it breaks off at position %d and resumes at %d", ErrDamaged, r.end, header.position)
		}
		if !ok || !header.whole(rest) {
			if batchFollows(rest, s.salt) {
				return 0, fmt.Errorf("%w: bad batch at offset %d", ErrDamaged, segmentHeaderSize+length)
			}
			if length > 0 {
				r.lastBatch = append(r.lastBatch[:0], last...)
			}
			return length, nil
		}
		if err := r.replayBatch(header.position, rest[:header.length]); err != nil {
			return 0, err
		}
		last, length = rest[:header.length], length+header.length
	}
}

func (r *recovery) replayBatch(at Position, batch []byte) error {
	for offset := batchHeaderSize; offset < len(batch); {
		data, err := parseRecord(batch[offset:])
		if err == nil {
			err = r.replay(Ref{At: at + Position(offset), Size: uint32(len(data))}, data)
		}
		if err != nil {
			return err
		}
		offset += recordHeaderSize + len(data)
	}
	r.end, r.started = at+Position(len(batch)), true
	return nil
}

// batchFollows reports whether a batch begins anywhere after the start of
// data. If so, the batch at the start had been flushed.
func batchFollows(data []byte, s salt) bool {
	for len(data) > 0 {
		i := bytes.Index(data[1:], s[:])
		if i < 0 {
			break
		}
		data = data[1+i:]
		if _, ok := parseBatchHeader(data, s); ok {
			return true
		}
	}
	return false
}
