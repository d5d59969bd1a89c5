package spool

import (
	"cmp"
	"errors"
	"io"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

// Damage is what Survey found.
type Damage struct {
	// All of the spool lies between these offsets. With End as Bounds.Salvaged, it opens.
	Start, End uint64
	// Files names the damaged segments.
	Files []string
}

// Survey looks over a damaged spool. It is salvaged where it lies, so that takes no room on the disk.
func Survey(fs vfs.FS, dir string) (found Damage, err error) {
	s := &Spool{fs: fs, dir: dir}
	if err := s.list(); err != nil {
		return found, err
	}
	for i, start := range s.starts {
		if _, err := s.check(i); errors.Is(err, ErrDamaged) {
			found.Files = append(found.Files, fs.PathBase(s.path(start)))
		} else if err != nil {
			return found, err
		}
		content, err := s.readAround(start)
		if err != nil {
			return found, err
		}
		found.Start, found.End = s.starts[0], max(found.End, start+uint64(len(content))+1)
	}
	return found, nil
}

// Salvage has Read pass over the damage in all that an open spool holds. It returns the new Bounds.Salvaged, and the file that has an offset.
func (s *Spool) Salvage(damagedAt uint64) (salvaged uint64, file string, err error) {
	if err := s.beginSegment(); err != nil {
		return 0, "", err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.salvaged = s.end
	return s.end, s.fs.PathBase(s.path(s.starts[max(s.segmentOf(damagedAt), 0)])), nil
}

// readSalvaged is Read for the part that was salvaged. A frame with no data stands for the rest of a segment that has no more.
func (s *Spool) readSalvaged(offset uint64, limit int) ([]Frame, error) {
	i := s.segmentOf(offset)
	if start := s.starts[i]; s.whole == nil || s.wholeOf != start {
		content, err := s.readAround(start)
		if err != nil {
			return nil, err
		}
		s.whole, s.wholeOf = wholeFrames(start, content), start
	}
	first, _ := slices.BinarySearchFunc(s.whole, offset, func(f Frame, offset uint64) int { return cmp.Compare(f.Offset, offset) })
	frames := s.whole[first:]
	if len(frames) == 0 || frames[0].End > s.starts[i+1] {
		s.whole = nil
		return []Frame{{Offset: offset, End: s.starts[i+1]}}, nil
	}
	count := 1
	for count < len(frames) && frames[count].End <= min(offset+uint64(limit), s.starts[i+1]) {
		count++
	}
	return frames[:count:count], nil
}

// wholeFrames looks for a frame at every byte that is not part of one.
func wholeFrames(start uint64, content []byte) (whole []Frame) {
	end := start
	addSpares := func(before uint64) {
		for spare, found := findSpare(content, start, end); found && spare.End <= before; spare, found = findSpare(content, start, end) {
			whole, end = append(whole, spare), spare.End
		}
	}
	for at := segmentHeaderBytes; at < len(content); at++ {
		if frames := decodeFrames(start+uint64(at-segmentHeaderBytes), content[at:]); len(frames) > 0 {
			addSpares(frames[0].Offset)
			whole, end = append(whole, frames...), frames[len(frames)-1].End
			at = place(start, end) - 1
		}
	}
	addSpares(math.MaxUint64)
	return whole
}

// readAround reads a segment, with zeros for the blocks that the disk cannot read.
func (s *Spool) readAround(start uint64) ([]byte, error) {
	content, err := s.readSegment(start)
	if !errors.Is(err, ErrDamaged) {
		return content, err
	}
	content, err = s.readBlocks(start)
	if errors.Is(asDamage(err), ErrDamaged) {
		return nil, nil
	}
	return content, err
}

func (s *Spool) readBlocks(start uint64) ([]byte, error) {
	file, err := s.fs.Open(s.path(start))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	content := make([]byte, info.Size())
	for at := 0; at < len(content); at += blockBytes {
		if _, err := file.ReadAt(content[at:min(at+blockBytes, len(content))], int64(at)); err != nil && !errors.Is(err, io.EOF) && !env.Unreadable(err) {
			return nil, err
		}
	}
	return content, nil
}
