package spool

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrDamaged says that something which was flushed has changed or gone.
var ErrDamaged = errors.New("the spool is damaged")

func (s *Spool) damaged(start, offset uint64) error {
	return fmt.Errorf("%w: %s, at byte %d", ErrDamaged, s.path(start), segmentHeaderBytes+offset-start)
}

// Open checks the spool in a folder, which must exist, and visits its frames in
// order. It drops a last frame that a crash cut short, and refuses other damage.
// The caller knows that the spool must cover the offsets from first to flushed.
func Open(fs vfs.FS, dir string, first, flushed uint64, visit func(Frame) error) (*Spool, error) {
	s := &Spool{fs: fs, dir: dir}
	if err := s.list(); err != nil {
		return nil, err
	}
	if len(s.starts) > 0 && s.starts[0] > first {
		return nil, fmt.Errorf("%w: a segment before %s is missing", ErrDamaged, s.path(s.starts[0]))
	}
	for i := range s.starts {
		if err := s.recover(i, visit); err != nil {
			return nil, err
		}
	}
	if s.end < flushed {
		return nil, fmt.Errorf("%w: it ends at offset %d, and was flushed up to %d", ErrDamaged, s.end, flushed)
	}
	// A new segment leaves any torn frame behind, past the end of its own.
	return s, s.beginSegment()
}

func (s *Spool) list() error {
	names, err := s.fs.List(s.dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		number, isSegment := strings.CutSuffix(name, suffix)
		if start, err := strconv.ParseUint(number, 16, 64); isSegment && err == nil {
			s.starts = append(s.starts, start)
		}
	}
	slices.Sort(s.starts)
	return nil
}

func (s *Spool) recover(i int, visit func(Frame) error) error {
	start, last := s.starts[i], i == len(s.starts)-1
	s.end = start
	content, err := s.readSegment(start)
	if err != nil {
		return err
	}
	if last && len(content) <= segmentHeaderBytes {
		return nil
	}
	if len(content) < segmentHeaderBytes || string(content[:len(magic)]) != magic {
		return fmt.Errorf("%w: %s does not start as a segment does", ErrDamaged, s.path(start))
	}
	if found := order.Uint32(content[len(magic):]); found != format {
		return fmt.Errorf("%s has format %d, and this version reads format %d", s.path(start), found, format)
	}
	body := content[segmentHeaderBytes:]
	if !last {
		body = body[:min(uint64(len(body)), s.starts[i+1]-start)]
	}
	frames := decodeFrames(start, body)
	for _, frame := range frames {
		if err := visit(frame); err != nil {
			return err
		}
		s.end = frame.End
	}
	if last && hasLaterFrame(s.end, body[s.end-start:]) || !last && s.end != s.starts[i+1] {
		return s.damaged(start, s.end)
	}
	if last && len(frames) > 0 {
		return s.rewrite(start, frames[len(frames)-1])
	}
	return nil
}

func (s *Spool) readSegment(start uint64) ([]byte, error) {
	file, err := s.fs.Open(s.path(start))
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	return content, errors.Join(err, file.Close())
}

// rewrite flushes the one frame that may be only in the page cache. If its flush
// failed, Linux has marked the pages clean, and another flush alone would skip them.
func (s *Spool) rewrite(start uint64, frame Frame) error {
	file, err := s.fs.OpenReadWrite(s.path(start), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(encodeFrame(frame.Offset, frame.Data), int64(segmentHeaderBytes+frame.Offset-start))
	return errors.Join(err, file.Sync(), file.Close())
}

// hasLaterFrame tells damage from a torn tail: a frame is written only once the one before it is flushed.
func hasLaterFrame(offset uint64, rest []byte) bool {
	for skip := 1; skip < len(rest); skip++ {
		if _, ok := frameSize(offset+uint64(skip), rest[skip:]); ok {
			return true
		}
	}
	return false
}
