package spool

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

// ErrDamaged says that something which was flushed has changed or gone.
var ErrDamaged = errors.New("the spool is damaged")

func (s *Spool) damaged(start, offset uint64) error {
	return fmt.Errorf("%w: %s, at byte %d", ErrDamaged, s.path(start), place(start, offset))
}

// Bounds is what the caller knows of a spool.
type Bounds struct {
	// It must cover the offsets from First to Flushed.
	First, Flushed uint64
	// What lies before Salvaged is known to be damaged. Open passes over it, and Read gives its whole frames.
	Salvaged uint64
}

// Open checks the spool in a folder, which must exist, and visits its frames in
// order. It drops a last frame that a crash cut short, and refuses damage that it cannot mend.
func Open(fs vfs.FS, dir string, known Bounds, visit func(Frame) error) (*Spool, error) {
	s := &Spool{fs: fs, dir: dir, salvaged: known.Salvaged, end: known.Salvaged}
	if err := s.list(); err != nil {
		return nil, err
	}
	if len(s.starts) > 0 && s.starts[0] > known.First {
		return nil, fmt.Errorf("%w: a segment before %s is missing", ErrDamaged, s.path(s.starts[0]))
	}
	for i, start := range s.starts {
		if start < s.salvaged {
			continue
		}
		if err := s.recover(i, visit); err != nil {
			return nil, err
		}
	}
	if s.end < known.Flushed {
		return nil, fmt.Errorf("%w: it ends at offset %d, and was flushed up to %d", ErrDamaged, s.end, known.Flushed)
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
	found, err := s.check(i)
	if err != nil {
		return err
	}
	s.end = s.starts[i]
	for n, frame := range found.frames {
		if err := visit(frame); err != nil {
			return err
		}
		at, mended := place(s.starts[i], frame.Offset), slices.Contains(found.mended, frame.Offset)
		switch s.end = frame.End; {
		case n == len(found.frames)-1 && (mended || i == len(s.starts)-1):
			err = s.rewrite(s.starts[i], at, withSpares(nil, at, frame))
		case mended:
			err = s.rewrite(s.starts[i], at, appendFrame(nil, frame.Offset, frame.Data))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// segment is what a sound segment holds. mended has the offsets of the frames that came from spares.
type segment struct {
	frames []Frame
	mended []uint64
}

func (s *Spool) check(i int) (found segment, _ error) {
	start, last := s.starts[i], i == len(s.starts)-1
	content, err := s.readSegment(start)
	if err != nil || last && len(content) <= segmentHeaderBytes {
		return found, err
	}
	body := content[min(segmentHeaderBytes, len(content)):]
	if !last {
		body = body[:min(uint64(len(body)), s.starts[i+1]-start)]
	}
	end := start
	found.frames = decodeFrames(start, body)
	if len(found.frames) > 0 {
		end = found.frames[len(found.frames)-1].End
	} else if err := s.checkHeader(start, content); err != nil {
		return found, err
	}
	from := func(offset uint64) []byte { return body[min(offset-start, uint64(len(body))):] }
	for last || end != s.starts[i+1] {
		switch spare, spared := findSpare(content, start, end); {
		case spared && spare.Offset == end:
			found = segment{slices.Concat(found.frames, []Frame{spare}, decodeFrames(spare.End, from(spare.End))), append(found.mended, end)}
			end = found.frames[len(found.frames)-1].End
		case spared || !last || hasLaterFrame(end, from(end), endsInSpare(content, start, end)):
			return found, s.damaged(start, end)
		default:
			return found, nil
		}
	}
	return found, nil
}

func (s *Spool) checkHeader(start uint64, content []byte) error {
	if len(content) < segmentHeaderBytes || string(content[:len(magic)]) != magic {
		return fmt.Errorf("%w: %s does not start as a segment does", ErrDamaged, s.path(start))
	}
	if found := order.Uint32(content[len(magic):]); found != format && len(wholeFrames(start, content)) == 0 {
		return fmt.Errorf("%s has format %d, and this version reads format %d", s.path(start), found, format)
	}
	return nil
}

func (s *Spool) readSegment(start uint64) (content []byte, err error) {
	file, err := s.fs.Open(s.path(start))
	if err == nil {
		content, err = io.ReadAll(file)
		err = errors.Join(err, file.Close())
	}
	return content, asDamage(err)
}

// asDamage marks an error which says that what was flushed cannot be read.
func asDamage(err error) error {
	if env.Unreadable(err) || errors.Is(err, io.EOF) || errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

// rewrite flushes a frame that was mended, or the one that may be only in the page cache. If its flush
// failed, Linux has marked the pages clean, and another flush alone would skip them.
func (s *Spool) rewrite(start uint64, at int, data []byte) error {
	file, err := s.fs.OpenReadWrite(s.path(start), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, int64(at))
	return errors.Join(err, file.Sync(), file.Close())
}

// hasLaterFrame tells damage from a torn tail: a frame is written only once the one before it is flushed.
// Padding and spares can pass for a header by chance, so where they are known to follow, only a whole frame counts.
func hasLaterFrame(offset uint64, rest []byte, onlyWhole bool) bool {
	for skip := 1; skip < len(rest); skip++ {
		at := offset + uint64(skip)
		if size, ok := frameSize(at, rest[skip:]); !ok || size == frameHeaderBytes {
			continue
		}
		if _, whole := decodeFrame(at, rest[skip:]); whole || !onlyWhole {
			return true
		}
	}
	return false
}
