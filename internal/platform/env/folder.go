package env

import (
	"errors"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SyncDir makes the names in a folder survive a power cut.
func SyncDir(disk vfs.FS, dir string) error {
	file, err := disk.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// MakeDir makes a folder, if need be, and flushes each one on the way to it.
// One that exists may have been made a moment ago, by an operator or a start that crashed.
func MakeDir(disk vfs.FS, dir string, mode fs.FileMode) error {
	if err := disk.MkdirAll(dir, mode); err != nil {
		return err
	}
	return SyncParents(disk, dir)
}

// SyncParents makes a folder's name durable, and those of the folders above it.
func SyncParents(disk vfs.FS, dir string) error {
	for parent := disk.PathDir(dir); parent != dir; dir, parent = parent, disk.PathDir(parent) {
		// Nothing was lately made in a folder that may not be read, or on a read-only file system.
		err := SyncDir(disk, parent)
		if err != nil && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EINVAL) && !errors.Is(err, syscall.EROFS) {
			return err
		}
	}
	return nil
}
