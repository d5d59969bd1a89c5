package diskhealth

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

// markUnreadable marks the error of a read, since a failed write gives the same EIO and is no damage.
func markUnreadable(err error) error {
	if env.Unreadable(err) {
		return fmt.Errorf("%w: %w", env.ErrUnreadable, err)
	}
	return err
}

// Open implements vfs.FS.
func (d *FS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	return marking(d.FS.Open(name, opts...))
}

// List implements vfs.FS.
func (d *FS) List(dir string) ([]string, error) {
	names, err := d.FS.List(dir)
	return names, markUnreadable(err)
}

// Stat implements vfs.FS.
func (d *FS) Stat(name string) (vfs.FileInfo, error) {
	info, err := d.FS.Stat(name)
	return info, markUnreadable(err)
}

type markingFile struct{ vfs.File }

func marking(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, markUnreadable(err)
	}
	return markingFile{file}, nil
}

func (f markingFile) Read(into []byte) (int, error) {
	n, err := f.File.Read(into)
	return n, markUnreadable(err)
}

func (f markingFile) ReadAt(into []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(into, offset)
	return n, markUnreadable(err)
}

func (f markingFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return info, markUnreadable(err)
}
