package fault

import (
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// TimedDisk tells how long it takes to write and flush the files that are changed in place under a folder.
// The write counts, since a direct one is its own flush.
type TimedDisk struct {
	vfs.FS
	Under   string
	Flushed func(took time.Duration)
}

// Unwrap implements vfs.FS.
func (d TimedDisk) Unwrap() vfs.FS { return d.FS }

// OpenReadWrite implements vfs.FS.
func (d TimedDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(name, category, opts...)
	if err != nil || !strings.HasPrefix(name, d.Under) {
		return file, err
	}
	return &timedFile{File: file, flushed: d.Flushed}, nil
}

type timedFile struct {
	vfs.File
	flushed func(time.Duration)
	// writing is the time that writes have taken since the last flush.
	writing atomic.Int64
}

func (f *timedFile) WriteAt(data []byte, offset int64) (int, error) {
	began := time.Now()
	n, err := f.File.WriteAt(data, offset)
	f.writing.Add(int64(time.Since(began)))
	return n, err
}

func (f *timedFile) SyncData() error {
	began := time.Now()
	err := f.File.SyncData()
	f.flushed(time.Since(began) + time.Duration(f.writing.Swap(0)))
	return err
}
