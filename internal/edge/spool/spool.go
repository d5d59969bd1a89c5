// Package spool is a tractor's log on its own disk: checksummed frames in
// segment files, each frame flushed before the next is written. A frame is
// addressed by its offset, which counts bytes since the spool was made.
package spool

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

// segmentBytes ends a segment. It is also how much may linger after it was trimmed.
const segmentBytes = 1 << 20

// ErrTrimmed says that an offset is no longer in the spool.
var ErrTrimmed = errors.New("that part of the spool was trimmed")

// Frame is what one Append wrote.
type Frame struct {
	Data []byte
	// End is the offset of the next frame.
	Offset, End uint64
}

// Spool is safe for one writer, which calls Append, AppendSafe, Trim and Salvage, beside any number of readers.
type Spool struct {
	fs  vfs.FS
	dir string

	mu sync.Mutex
	// starts holds the offset of each segment. The last is that of file.
	starts []uint64
	end    uint64
	file   vfs.File
	// last is the newest frame, which is what a tractor that is online reads.
	last Frame
	// safe has the frame of this segment that keeps its spare, if any does.
	safe []Frame
	// salvaged is as in Bounds. whole holds the frames of the segment at wholeOf, which lies before it.
	salvaged, wholeOf uint64
	whole             []Frame
}

// Span returns the offsets between which frames can be read.
func (s *Spool) Span() (start, end uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.starts[0], s.end
}

// Append writes a frame and flushes it. It keeps data, which must not change. After an error it may be given only the same data again.
func (s *Spool) Append(data []byte) (Frame, error) { return s.append(data, s.safe) }

func (s *Spool) append(data []byte, safe []Frame) (Frame, error) {
	if s.end-s.starts[len(s.starts)-1] >= segmentBytes {
		if err := s.beginSegment(); err != nil {
			return Frame{}, err
		}
		safe = nil
	}
	frame := Frame{data, s.end, s.end + Size(len(data))}
	at := place(s.starts[len(s.starts)-1], s.end)
	buffer := buffers.Get().(*[]byte)
	out := withSpares((*buffer)[:0], at, frame, safe...)
	_, err := s.file.WriteAt(out, int64(at))
	if buffers.Put(buffer); err != nil {
		return Frame{}, err
	}
	if err := s.file.SyncData(); err != nil {
		return Frame{}, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.end, s.last = frame.End, frame
	return frame, nil
}

func (s *Spool) path(start uint64) string {
	return s.fs.PathJoin(s.dir, fmt.Sprintf("%016x%s", start, suffix))
}

func (s *Spool) beginSegment() error {
	file, err := s.fs.Create(s.path(s.end), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(segmentHeader())
	if err = errors.Join(err, file.Sync(), env.SyncDir(s.fs, s.dir)); err != nil {
		return errors.Join(err, file.Close())
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.file != nil {
		err = s.file.Close()
	}
	s.file, s.starts, s.safe = file, slices.Compact(append(s.starts, s.end)), nil
	return err
}

// Read returns frames from an offset: at least one unless that is the end, and more while they fit in limit.
// In a part that was salvaged there may be a gap before any of them.
func (s *Spool) Read(offset uint64, limit int) (frames []Frame, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if offset < s.starts[0] {
		return nil, ErrTrimmed
	}
	if offset >= s.end {
		return nil, nil
	}
	if offset == s.last.Offset && s.last.End == s.end {
		return []Frame{s.last}, nil
	}
	if offset < s.salvaged {
		return s.readSalvaged(offset, limit)
	}
	i := s.segmentOf(offset)
	start, end, file := s.starts[i], s.end, s.file
	if i+1 < len(s.starts) {
		if file, err = s.fs.Open(s.path(start)); err != nil {
			return nil, asDamage(err)
		}
		defer file.Close()
		end = s.starts[i+1]
	}
	for size := min(end-offset, max(uint64(limit), frameHeaderBytes)); ; {
		data := make([]byte, size)
		if n, err := file.ReadAt(data, int64(place(start, offset))); n < len(data) {
			return nil, fmt.Errorf("reading %s: %w", s.path(start), asDamage(err))
		}
		if frames = decodeFrames(offset, data); len(frames) > 0 {
			return frames, nil
		}
		whole, ok := frameSize(offset, data)
		if !ok || whole <= size || whole > end-offset {
			return nil, s.damaged(start, offset)
		}
		size = whole
	}
}

func (s *Spool) segmentOf(offset uint64) int {
	i, found := slices.BinarySearch(s.starts, offset)
	if !found {
		i--
	}
	return i
}

// Trim deletes the segments that end at or before an offset.
func (s *Spool) Trim(offset uint64) error {
	for len(s.starts) > 1 && s.starts[1] <= offset {
		s.mu.Lock()
		oldest := s.starts[0]
		s.starts = s.starts[1:]
		s.mu.Unlock()
		// One at a time, so that a power cut leaves no hole between segments.
		if err := s.fs.Remove(s.path(oldest)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
		if err := env.SyncDir(s.fs, s.dir); err != nil {
			return err
		}
	}
	return nil
}

// Close closes the spool, once its users have stopped.
func (s *Spool) Close() error { return s.file.Close() }
