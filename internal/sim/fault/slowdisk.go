package fault

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SlowDisk is a disk whose flushes can be made to take longer.
type SlowDisk struct {
	vfs.FS
	stall atomic.Int64
}

// NewSlowDisk wraps a disk, with no stall at first.
func NewSlowDisk(inner vfs.FS) *SlowDisk { return &SlowDisk{FS: inner} }

// SetStall makes each flush that starts from now on wait this long first.
func (d *SlowDisk) SetStall(by time.Duration) { d.stall.Store(int64(by)) }

// Unwrap implements vfs.FS.
func (d *SlowDisk) Unwrap() vfs.FS { return d.FS }

// Create implements vfs.FS.
func (d *SlowDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.wrap(d.FS.Create(name, category))
}

// Open implements vfs.FS.
func (d *SlowDisk) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	return d.wrap(d.FS.Open(name, opts...))
}

// OpenReadWrite implements vfs.FS.
func (d *SlowDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return d.wrap(d.FS.OpenReadWrite(name, category, opts...))
}

// OpenDir implements vfs.FS.
func (d *SlowDisk) OpenDir(name string) (vfs.File, error) { return d.wrap(d.FS.OpenDir(name)) }

// ReuseForWrite implements vfs.FS.
func (d *SlowDisk) ReuseForWrite(oldname, newname string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.wrap(d.FS.ReuseForWrite(oldname, newname, category))
}

func (d *SlowDisk) wrap(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return slowFile{File: f, disk: d}, nil
}

type slowFile struct {
	vfs.File
	disk *SlowDisk
}

func (f slowFile) stalled(flush func() error) error {
	time.Sleep(time.Duration(f.disk.stall.Load()))
	return flush()
}

func (f slowFile) Sync() error     { return f.stalled(f.File.Sync) }
func (f slowFile) SyncData() error { return f.stalled(f.File.SyncData) }

// SyncTo never promises a full flush, which would get round the stall.
func (f slowFile) SyncTo(length int64) (bool, error) {
	_, err := f.File.SyncTo(length)
	return false, err
}
