package wal

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

// folder changes a directory's entries durably.
type folder struct {
	fs  vfs.FS
	dir string
}

func (f folder) path(name string) string { return f.fs.PathJoin(f.dir, name) }

func (f folder) sync() error { return env.SyncDir(f.fs, f.dir) }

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
