package spool

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Salvaged is the stretch of a spool that Salvage wrote.
type Salvaged struct {
	Start, End uint64
	// Replaced names the earlier files, oldest first. They must leave the folder before it is opened.
	Replaced []string
}

// Salvage copies the whole frames of a damaged spool to new segments after the old ones,
// which it leaves as they are. rewrite gives the frames that stand for each, and is
// told if it does not follow the one before.
func Salvage(fs vfs.FS, dir string, rewrite func(data []byte, afterGap bool) [][]byte) (result Salvaged, err error) {
	old := &Spool{fs: fs, dir: dir}
	if err := old.list(); err != nil {
		return result, err
	}
	for _, start := range old.starts {
		info, err := fs.Stat(old.path(start))
		if err != nil {
			return result, err
		}
		result.Start = max(result.Start, start+uint64(info.Size())+1)
		result.Replaced = append(result.Replaced, fs.PathBase(old.path(start)))
	}
	next := &Spool{fs: fs, dir: dir, end: result.Start}
	if err := next.beginSegment(); err != nil {
		return result, err
	}
	err = old.visitWhole(func(frame Frame, afterGap bool) error {
		for _, data := range rewrite(frame.Data, afterGap) {
			if _, err := next.Append(data); err != nil {
				return err
			}
		}
		return nil
	})
	result.End = next.end
	return result, errors.Join(err, next.Close())
}

// visitWhole looks for a frame at every byte that is not part of one.
func (s *Spool) visitWhole(visit func(_ Frame, afterGap bool) error) error {
	var expected uint64
	for _, start := range s.starts {
		content, err := s.readSegment(start)
		if err != nil {
			return err
		}
		for at := segmentHeaderBytes; at < len(content); {
			frames := decodeFrames(start+uint64(at-segmentHeaderBytes), content[at:])
			if len(frames) == 0 {
				at++
			}
			for _, frame := range frames {
				if err := visit(frame, frame.Offset != expected); err != nil {
					return err
				}
				expected, at = frame.End, at+int(frame.End-frame.Offset)
			}
		}
	}
	return nil
}
