package fault

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// LossyDisk is the real disk, with a log of how to undo whatever is not yet
// flushed. After a kill, restart as it is to keep everything, or call
// LoseUnflushed first to keep only what a power cut is sure to leave.
//
// Data is safe once its file is flushed, and a new, changed or removed name
// once its folder is. Removing or renaming a whole folder is safe at once.
type LossyDisk struct {
	vfs.FS
	undoDir string

	mu      sync.Mutex // held across each change and its undo record
	serial  uint64
	batches []*batch // oldest first
}

// NewLossyDisk counts what is on disk now as flushed. It keeps its log in
// undoDir, which must be on the data's file system but outside the data's folder.
func NewLossyDisk(undoDir string) (*LossyDisk, error) {
	undoDir, err := filepath.Abs(undoDir)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(undoDir, 0o700); err != nil {
		return nil, err
	}
	return &LossyDisk{FS: vfs.Default, undoDir: undoDir}, clearUndoDir(undoDir)
}

// Unwrap implements vfs.FS.
func (d *LossyDisk) Unwrap() vfs.FS { return d.FS }

// Create implements vfs.FS.
func (d *LossyDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.openToWrite(name, func() (vfs.File, error) { return d.FS.Create(name, category) }, name)
}

// OpenReadWrite implements vfs.FS.
func (d *LossyDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return d.openToWrite(name, func() (vfs.File, error) { return d.FS.OpenReadWrite(name, category, opts...) }, name)
}

// ReuseForWrite implements vfs.FS.
func (d *LossyDisk) ReuseForWrite(oldname, newname string, category vfs.DiskWriteCategory) (vfs.File, error) {
	reuse := func() (vfs.File, error) { return d.FS.ReuseForWrite(oldname, newname, category) }
	return d.openToWrite(newname, reuse, oldname, newname)
}

// Open implements vfs.FS.
func (d *LossyDisk) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	return d.openToRead(name, func() (vfs.File, error) { return d.FS.Open(name, opts...) })
}

// OpenDir implements vfs.FS.
func (d *LossyDisk) OpenDir(name string) (vfs.File, error) {
	return d.openToRead(name, func() (vfs.File, error) { return d.FS.OpenDir(name) })
}

// Link implements vfs.FS.
func (d *LossyDisk) Link(oldname, newname string) error {
	return d.changeNames(func() error { return d.FS.Link(oldname, newname) }, newname)
}

// Rename implements vfs.FS.
func (d *LossyDisk) Rename(oldname, newname string) error {
	return d.move(func() error { return d.FS.Rename(oldname, newname) }, oldname, newname)
}

// Remove implements vfs.FS.
func (d *LossyDisk) Remove(name string) error {
	return d.move(func() error { return d.FS.Remove(name) }, name)
}

// RemoveAll implements vfs.FS.
func (d *LossyDisk) RemoveAll(name string) error {
	if _, err := os.Lstat(name); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return d.move(func() error { return d.FS.RemoveAll(name) }, name)
}

// MkdirAll implements vfs.FS.
func (d *LossyDisk) MkdirAll(dir string, perm os.FileMode) error {
	dir = filepath.Clean(dir)
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return d.FS.MkdirAll(dir, perm)
	}
	if err := d.MkdirAll(filepath.Dir(dir), perm); err != nil {
		return err
	}
	return d.changeNames(func() error { return d.FS.MkdirAll(dir, perm) }, dir)
}

func (d *LossyDisk) changeNames(change func() error, names ...string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, name := range names {
		if isFolder(name) {
			continue
		}
		if err := d.saveName(name); err != nil {
			return err
		}
	}
	return change()
}

// move renames or removes the first name. The names inside a folder become
// safe first, since their undo records would point to where it used to be.
func (d *LossyDisk) move(change func() error, names ...string) error {
	if !isFolder(names[0]) {
		return d.changeNames(change, names...)
	}
	err := filepath.Walk(names[0], func(_ string, info fs.FileInfo, err error) error {
		if err != nil || !info.IsDir() {
			return err
		}
		return d.flush(info, func() error { return nil })
	})
	if err != nil {
		return err
	}
	return change()
}

func isFolder(name string) bool {
	info, err := os.Lstat(name)
	return err == nil && info.IsDir()
}
