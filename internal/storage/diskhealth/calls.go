package diskhealth

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// calls counts a disk's calls under way, in two sets. New calls join one while the other empties, so no call reads a clock.
type calls struct {
	sets [2]atomic.Int64
	open atomic.Uint32
}

// begin returns the set that the call must leave.
func (c *calls) begin() *atomic.Int64 {
	set := &c.sets[c.open.Load()]
	set.Add(1)
	return set
}

// lingering reports whether a call is still under way from before it last said no. It has one caller.
func (c *calls) lingering() bool {
	closed := 1 - c.open.Load()
	if c.sets[closed].Load() > 0 {
		return true
	}
	c.open.Store(closed)
	return false
}

// countedFS counts each call that may wait for the disk.
type countedFS struct {
	vfs.FS
	calls *calls
}

func (d countedFS) Unwrap() vfs.FS { return d.FS }

func (d countedFS) counted(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return countedFile{file, d.calls}, nil
}

func (d countedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer d.calls.begin().Add(-1)
	return d.counted(d.FS.Create(name, category))
}

func (d countedFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	defer d.calls.begin().Add(-1)
	return d.counted(d.FS.Open(name, opts...))
}

func (d countedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	defer d.calls.begin().Add(-1)
	return d.counted(d.FS.OpenReadWrite(name, category, opts...))
}

func (d countedFS) OpenDir(name string) (vfs.File, error) {
	defer d.calls.begin().Add(-1)
	return d.counted(d.FS.OpenDir(name))
}

func (d countedFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer d.calls.begin().Add(-1)
	return d.counted(d.FS.ReuseForWrite(from, to, category))
}

func (d countedFS) Link(from, to string) error {
	defer d.calls.begin().Add(-1)
	return d.FS.Link(from, to)
}

func (d countedFS) Rename(from, to string) error {
	defer d.calls.begin().Add(-1)
	return d.FS.Rename(from, to)
}

func (d countedFS) Remove(name string) error {
	defer d.calls.begin().Add(-1)
	return d.FS.Remove(name)
}

func (d countedFS) List(dir string) ([]string, error) {
	defer d.calls.begin().Add(-1)
	return d.FS.List(dir)
}

func (d countedFS) Stat(name string) (vfs.FileInfo, error) {
	defer d.calls.begin().Add(-1)
	return d.FS.Stat(name)
}

type countedFile struct {
	vfs.File
	calls *calls
}

func (f countedFile) Read(into []byte) (int, error) {
	defer f.calls.begin().Add(-1)
	return f.File.Read(into)
}

func (f countedFile) ReadAt(into []byte, offset int64) (int, error) {
	defer f.calls.begin().Add(-1)
	return f.File.ReadAt(into, offset)
}

func (f countedFile) Write(data []byte) (int, error) {
	defer f.calls.begin().Add(-1)
	return f.File.Write(data)
}

func (f countedFile) WriteAt(data []byte, offset int64) (int, error) {
	defer f.calls.begin().Add(-1)
	return f.File.WriteAt(data, offset)
}

func (f countedFile) Preallocate(offset, length int64) error {
	defer f.calls.begin().Add(-1)
	return f.File.Preallocate(offset, length)
}

func (f countedFile) Stat() (vfs.FileInfo, error) {
	defer f.calls.begin().Add(-1)
	return f.File.Stat()
}

func (f countedFile) Sync() error {
	defer f.calls.begin().Add(-1)
	return f.File.Sync()
}

func (f countedFile) SyncData() error {
	defer f.calls.begin().Add(-1)
	return f.File.SyncData()
}

func (f countedFile) SyncTo(length int64) (bool, error) {
	defer f.calls.begin().Add(-1)
	return f.File.SyncTo(length)
}

func (f countedFile) Close() error {
	defer f.calls.begin().Add(-1)
	return f.File.Close()
}
