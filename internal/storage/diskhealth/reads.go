package diskhealth

import (
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

// A fault of a cable or a controller may pass, and damage costs the whole store. So a read has several tries.
const (
	readTries = 3
	readPause = 20 * time.Millisecond
)

// read marks the error of a read, since a failed write gives the same EIO and is no damage.
func read[T any](attempt func() (T, error)) (T, error) {
	for try := 1; ; try++ {
		got, err := attempt()
		if err == nil || !env.Unreadable(err) {
			return got, err
		}
		if try == readTries {
			return got, fmt.Errorf("%w: %w", env.ErrUnreadable, err)
		}
		time.Sleep(readPause)
	}
}

// Open implements vfs.FS.
func (d *FS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	return marking(func() (vfs.File, error) { return d.FS.Open(name, opts...) })
}

// List implements vfs.FS.
func (d *FS) List(dir string) ([]string, error) {
	return read(func() ([]string, error) { return d.FS.List(dir) })
}

// Stat implements vfs.FS.
func (d *FS) Stat(name string) (vfs.FileInfo, error) {
	return read(func() (vfs.FileInfo, error) { return d.FS.Stat(name) })
}

type markingFile struct{ vfs.File }

func marking(open func() (vfs.File, error)) (vfs.File, error) {
	file, err := read(open)
	if err != nil {
		return nil, err
	}
	return markingFile{file}, nil
}

func (f markingFile) Read(into []byte) (done int, _ error) {
	return read(func() (int, error) {
		n, err := f.File.Read(into[done:])
		done += n
		return done, err
	})
}

func (f markingFile) ReadAt(into []byte, offset int64) (int, error) {
	return read(func() (int, error) { return f.File.ReadAt(into, offset) })
}

func (f markingFile) Stat() (vfs.FileInfo, error) { return read(f.File.Stat) }
