package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The segments alone cannot show that their end is missing, or that their last batch was once whole.
// So a file beside them says how far the log reached. It has two parts, in one sector:
//
//	flushed:u64 checksum:u32
//	previous, newest: (sequence:u64 size:u64), checksum:u32
//
// It never says more than is flushed, so it is true whenever it gets to the disk. The files
// are flushed before the newest is used, and the position before a batch counts as flushed.
const (
	// ReachName is that file's name.
	ReachName    = "reach"
	flushedBytes = 12
	reachBytes   = flushedBytes + 36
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
	file, err := f.fs.Open(f.path(ReachName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	if err != nil {
		return nil, err
	}
	if len(data) != reachBytes || !intact(data[:flushedBytes]) || !intact(data[flushedBytes:]) {
		return nil, fmt.Errorf("%w: %s is unsound", ErrDamaged, f.path(ReachName))
	}
	extentAt := func(at int) extent { return extent{order.Uint64(data[at:]), int64(order.Uint64(data[at+8:]))} }
	return &reach{Position(order.Uint64(data)), extentAt(flushedBytes), extentAt(flushedBytes + 16)}, nil
}

// reachFile keeps the file up to date.
type reachFile struct{ vfs.File }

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
	return &reachFile{file}, nil
}

func (r *reachFile) setFiles(previous, newest extent) error {
	return writeFlushed(r.File, encodeFiles(previous, newest), flushedBytes)
}

func (r *reachFile) setFlushed(at Position) error {
	return writeFlushed(r.File, summed(uint64(at)), 0)
}
