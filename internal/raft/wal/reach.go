package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

// The segments alone cannot show that their end is missing, or that their last batch was once whole.
// So a file beside them says how far the log reached. It has two parts, in one sector:
//
//	flushed:u64 checksum:u32
//	previous, newest: (sequence:u64 size:u64), checksum:u32
//
// It never says more than is flushed, so it is true whenever it gets to the disk. The files
// are flushed before the newest is used, and the position before a batch with no copy counts as flushed.
//
// If the position's top bit is set, the slots of copies.go follow in the next block, and have any later position. Version 6 cannot read that.
const (
	// ReachName is that file's name.
	ReachName    = "reach"
	flushedBytes = 12
	reachBytes   = flushedBytes + 36
	hasSlots     = 1 << 63
	slotsOffset  = blockSize
)

// extent is a segment's file as it was made. The zero extent is no file.
type extent struct {
	sequence uint64
	size     int64
}

// reach is what the file says.
type reach struct {
	flushed          Position
	previous, newest extent
	slots            []slot
}

func summed(numbers ...uint64) (data []byte) {
	for _, n := range numbers {
		data = order.AppendUint64(data, n)
	}
	return order.AppendUint32(data, checksum(data))
}

func encodeFiles(previous, newest extent) []byte {
	return summed(previous.sequence, uint64(previous.size), newest.sequence, uint64(newest.size))
}

// readReach returns nil if there is no such file.
func (f folder) readReach() (*reach, error) {
	data, err := readFile(f.fs, f.path(ReachName), nil)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	unsound := fmt.Errorf("%w: %s is unsound", ErrDamaged, f.path(ReachName))
	if len(data) < reachBytes || !intact(data[:flushedBytes]) || !intact(data[flushedBytes:reachBytes]) {
		return nil, unsound
	}
	extentAt := func(at int) extent { return extent{order.Uint64(data[at:]), int64(order.Uint64(data[at+8:]))} }
	r := &reach{flushed: Position(order.Uint64(data) &^ hasSlots), previous: extentAt(flushedBytes), newest: extentAt(flushedBytes + 16)}
	if order.Uint64(data)&hasSlots == 0 {
		return r, nil
	} else if len(data) != slotsOffset+slots*slotSize {
		return nil, unsound
	}
	r.slots = slices.Collect(slices.Chunk(slot(data[slotsOffset:]), slotSize))
	return r, nil
}

// checkEnd fails if a batch may have counted at or after the end of what is left of the log.
func (r *reach) checkEnd(end Position) error {
	if end < r.flushed {
		return flushedFurther(end, r.flushed)
	}
	for _, s := range r.slots {
		if err := s.checkEnd(end); err != nil {
			return err
		}
	}
	return nil
}

func flushedFurther(end, flushed Position) error {
	return fmt.Errorf("%w: it ends at position %d, and was flushed up to %d", ErrDamaged, end, flushed)
}

// reachFile keeps the file up to date.
type reachFile struct {
	file vfs.File
	// copier is nil until the file has slots. It belongs to the goroutine that flushes batches.
	copier *copier
}

// openReach replaces the file, and opens it.
func (f folder) openReach(r reach) (*reachFile, error) {
	file, err := f.fs.Create(f.path(spareName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	_, err = file.WriteAt(append(summed(uint64(r.flushed)), encodeFiles(r.previous, r.newest)...), 0)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = f.rename(f.path(spareName), f.path(ReachName))
	}
	if err == nil {
		file, err = f.fs.OpenReadWrite(f.path(ReachName), vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return nil, err
	}
	return &reachFile{file: file}, nil
}

func (r *reachFile) setFiles(previous, newest extent) error {
	return writeFlushed(r.file, encodeFiles(previous, newest), flushedBytes)
}

func (r *reachFile) setFlushed(at Position) error {
	if r.copier != nil {
		return r.copier.fillNext(at, nil, nil) // Unlike the file's start, the slots are written past the page cache.
	}
	return writeFlushed(r.file, summed(uint64(at)), 0)
}

// addSlots extends the file where it is, since its inode shows whether the folder is a copy. It says so only once they are flushed.
func (r *reachFile) addSlots(f folder, flushed Position) error {
	direct, err := f.fs.OpenReadWrite(f.path(ReachName), env.DirectWrites)
	if err != nil {
		return err
	}
	r.copier = newCopier(direct)
	blank := make([]byte, slots*slotSize)
	fillSlot(blank, flushed, nil, nil)
	if err := writeFlushed(direct, blank, slotsOffset); err != nil {
		return err
	}
	return writeFlushed(r.file, summed(uint64(flushed|hasSlots)), 0)
}

func (r *reachFile) Close() (err error) {
	if r.copier != nil {
		err = r.copier.close()
	}
	return errors.Join(err, r.file.Close())
}
