package datadir

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	suspectsFile = "suspects"
	// The file has a slot for each digest that is marked, and zeros in the rest.
	suspectSlots, slotBytes = 1024, 4
	// Up to keptSlots more have what earlier processes left, the newest first, until one has lasted for keptFor.
	// Otherwise a death for any other reason would clear them.
	keptSlots, keptFor = 32, time.Minute
)

// Suspects names the work that is under way and may end the process, by digests other than 0.
// Like a trial's mark, it is never flushed.
type Suspects struct {
	// Left has those that recent processes left marked, in order.
	Left []uint32

	file vfs.File
	// free has the offsets of the slots that are not in use.
	free chan int64
	// expiry clears the kept slots.
	expiry   *time.Timer
	expiring sync.WaitGroup
}

// OpenSuspects reads what recent processes left.
func (f *Folder) OpenSuspects() (*Suspects, error) {
	file, err := f.fs.OpenReadWrite(f.Path(suspectsFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	s, slots := &Suspects{file: file, free: make(chan int64, suspectSlots)}, make([]byte, (suspectSlots+keptSlots)*slotBytes)
	_, _ = file.ReadAt(slots, 0) // A new file is empty.
	for at := 0; at < len(slots); at += slotBytes {
		if digest := binary.LittleEndian.Uint32(slots[at:]); digest != 0 && !slices.Contains(s.Left, digest) {
			s.Left = append(s.Left, digest)
		}
	}
	for slot := range int64(suspectSlots) {
		s.free <- slot * slotBytes
	}
	clear(slots)
	for i, digest := range s.Left[:min(len(s.Left), keptSlots)] {
		binary.LittleEndian.PutUint32(slots[(suspectSlots+i)*slotBytes:], digest)
	}
	slices.Sort(s.Left)
	_, _ = file.WriteAt(slots, 0) // A mark that stays costs only a trial.
	s.expiring.Add(1)
	s.expiry = time.AfterFunc(keptFor, func() {
		defer s.expiring.Done()
		if len(s.Left) > 0 {
			_, _ = file.WriteAt(make([]byte, keptSlots*slotBytes), suspectSlots*slotBytes)
		}
	})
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
func (s *Suspects) Close() error {
	if s.expiry.Stop() {
		s.expiring.Done()
	}
	s.expiring.Wait()
	return s.file.Close()
}
