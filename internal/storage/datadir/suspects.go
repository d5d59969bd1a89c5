package datadir

import (
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	suspectsFile = "suspects"
	// The file has a slot for each digest that is marked, and zeros in the rest.
	suspectSlots, slotBytes = 1024, 4
)

// Suspects names the work that is under way and may end the process, by digests other than 0.
// Like a trial's mark, it is never flushed.
type Suspects struct {
	// Left has those that the last process left marked, in order.
	Left []uint32

	file vfs.File
	// free has the offsets of the slots that are not in use.
	free chan int64
}

// OpenSuspects reads and clears what the last process left.
func (f *Folder) OpenSuspects() (*Suspects, error) {
	file, err := f.fs.OpenReadWrite(f.Path(suspectsFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	s, slots := &Suspects{file: file, free: make(chan int64, suspectSlots)}, make([]byte, suspectSlots*slotBytes)
	_, _ = file.ReadAt(slots, 0) // A new file is empty.
	for at := 0; at < len(slots); at += slotBytes {
		if digest := binary.LittleEndian.Uint32(slots[at:]); digest != 0 {
			s.Left = append(s.Left, digest)
		}
		s.free <- int64(at)
	}
	slices.Sort(s.Left)
	clear(slots)
	_, _ = file.WriteAt(slots, 0) // A mark that stays costs only a trial.
	return s, nil
}

// Mark returns nil if there is no room, or the disk fails.
func (s *Suspects) Mark(digest uint32) (unmark func()) {
	select {
	case at := <-s.free:
		unmark = func() {
			_ = s.write(at, 0)
			s.free <- at
		}
		if s.write(at, digest) == nil {
			return unmark
		}
		unmark()
	default:
	}
	return nil
}

func (s *Suspects) write(at int64, digest uint32) error {
	_, err := s.file.WriteAt(binary.LittleEndian.AppendUint32(nil, digest), at)
	return err
}

// Close closes the file.
func (s *Suspects) Close() error { return s.file.Close() }
