// Package diskhealth watches a server's disk for stalls and for lack of room, and
// keeps a full disk from breaking what is being written to it. It tells a failed read from a failed write.
package diskhealth

import (
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

const (
	// ballastFile holds blocks that are given back when the disk is really full,
	// so that the server can still start, vote and serve reads.
	ballastFile  = "ballast"
	ballastBytes = 32 << 20
	retryEvery   = 100 * time.Millisecond
)

var errRetired = fmt.Errorf("the lifetime that used this disk has ended: %w", syscall.EBADF)

// FS is a data folder's disk, on which a write that finds no room can wait for
// some. A flush is never repeated, since the kernel may have dropped its data.
type FS struct {
	vfs.FS
	dir   string
	calls *calls

	patient atomic.Bool
	// retired holds the reason to refuse every change.
	retired atomic.Pointer[error]
	// refusals counts the times that the disk had no room.
	refusals atomic.Uint64
}

// NewFS wraps the disk that holds a data folder. It is not patient at first.
func NewFS(inner vfs.FS, dir string) *FS {
	counted := countedFS{inner, new(calls)}
	return &FS{FS: counted, dir: dir, calls: counted.calls}
}

// SetPatient makes writes wait for room, until undo is called.
func (d *FS) SetPatient() (undo func()) {
	d.patient.Store(true)
	return func() { d.patient.Store(false) }
}

// Retire refuses all later changes, so that a straggler cannot touch the files of the next lifetime.
func (d *FS) Retire() { d.retired.CompareAndSwap(nil, &errRetired) }

// Unwrap implements vfs.FS.
func (d *FS) Unwrap() vfs.FS { return d.FS }

// change repeats a change to the disk while there is no room for it.
func (d *FS) change(attempt func() error) error {
	for d.retired.Load() == nil {
		err := attempt()
		if !NoRoom(err) {
			return err
		}
		d.refusals.Add(1)
		if d.FS.Remove(d.PathJoin(d.dir, ballastFile)) == nil {
			continue
		}
		if !d.patient.Load() {
			return err
		}
		time.Sleep(retryEvery)
	}
	return d.fail(*d.retired.Load())
}

// NoRoom reports whether an error comes from a full disk or quota.
func NoRoom(err error) bool { return env.NoRoom(err) }

func (d *FS) makeBallast() error {
	file, err := d.FS.OpenReadWrite(d.PathJoin(d.dir, ballastFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Preallocate(0, ballastBytes), file.Close())
}

func (d *FS) open(attempt func() (vfs.File, error)) (vfs.File, error) {
	f := patientFile{disk: d}
	if err := d.change(func() (err error) {
		f.File, err = attempt()
		return err
	}); err != nil {
		return nil, err
	}
	return f, nil
}

// Create implements vfs.FS.
func (d *FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.open(func() (vfs.File, error) { return d.FS.Create(name, category) })
}

// OpenReadWrite implements vfs.FS.
func (d *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return d.open(func() (vfs.File, error) {
		return marking(func() (vfs.File, error) { return d.FS.OpenReadWrite(name, category, opts...) })
	})
}

// ReuseForWrite implements vfs.FS.
func (d *FS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.open(func() (vfs.File, error) { return d.FS.ReuseForWrite(from, to, category) })
}

// Link implements vfs.FS.
func (d *FS) Link(from, to string) error {
	return d.change(func() error { return d.FS.Link(from, to) })
}

// Rename implements vfs.FS.
func (d *FS) Rename(from, to string) error {
	return d.change(func() error { return d.FS.Rename(from, to) })
}

// Remove implements vfs.FS.
func (d *FS) Remove(name string) error {
	return d.change(func() error { return d.FS.Remove(name) })
}

type patientFile struct {
	vfs.File
	disk *FS
}

func (f patientFile) Write(data []byte) (written int, err error) {
	err = f.disk.change(func() error {
		n, err := f.File.Write(data[written:])
		written += n
		return err
	})
	return written, err
}

func (f patientFile) WriteAt(data []byte, offset int64) (written int, err error) {
	err = f.disk.change(func() error {
		n, err := f.File.WriteAt(data[written:], offset+int64(written))
		written += n
		return err
	})
	return written, err
}

func (f patientFile) Sync() error     { return f.disk.fail(f.File.Sync()) }
func (f patientFile) SyncData() error { return f.disk.fail(f.File.SyncData()) }

// fail retires the disk after a failed flush, so that nothing is deleted on the
// strength of it. The pause slows Pebble, which tries again at once and for ever.
func (d *FS) fail(err error) error {
	if err != nil {
		d.retired.CompareAndSwap(nil, new(err))
		time.Sleep(retryEvery)
	}
	return err
}
