package wal

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// folder changes a directory's entries durably.
type folder struct {
	fs  vfs.FS
	dir string
}

func (f folder) path(name string) string { return f.fs.PathJoin(f.dir, name) }

func (f folder) sync() error {
	dir, err := f.fs.OpenDir(f.dir)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// create makes the folder, and flushes each one on the way to it.
func (f folder) create() error {
	if err := f.fs.MkdirAll(f.dir, 0o750); err != nil {
		return err
	}
	for parent := f.fs.PathDir(f.dir); parent != f.dir; parent = f.fs.PathDir(f.dir) {
		f.dir = parent
		// A folder that we may not read is not one that we made.
		if err := f.sync(); err != nil && !errors.Is(err, fs.ErrPermission) {
			return err
		}
	}
	return nil
}

func (f folder) rename(from, to string) error {
	if err := f.fs.Rename(from, to); err != nil {
		return err
	}
	return f.sync()
}

func (f folder) remove(path string) error {
	if err := f.fs.Remove(path); err != nil {
		return err
	}
	return f.sync()
}

// SetAside moves a closed log to another name in the same parent folder, so
// that the next Open starts an empty one.
func SetAside(fs vfs.FS, dir, name string) error {
	parent := folder{fs, fs.PathDir(dir)}
	return parent.rename(dir, parent.path(name))
}
