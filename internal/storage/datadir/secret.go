package datadir

import (
	"errors"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

// secretDrafts is closed to other users, so none can open a new file before it has its mode.
const secretDrafts = "secrets.new"

// WriteSecret is Write for a file that only this user may read, whatever the folder's own mode is.
func (f *Folder) WriteSecret(name string, data []byte) error {
	drafts := f.Path(secretDrafts)
	if err := f.fs.MkdirAll(drafts, 0o700); err != nil {
		return err
	}
	draft := f.fs.PathJoin(drafts, name)
	file, err := f.fs.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if fd := file.Fd(); fd != vfs.InvalidFd {
		_ = syscall.Fchmod(int(fd), 0o600) // It fails where files have no modes, as on FAT.
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := f.fs.Rename(draft, f.Path(name)); err != nil {
		return err
	}
	return errors.Join(f.fs.RemoveAll(drafts), env.SyncDir(f.fs, f.dir))
}
