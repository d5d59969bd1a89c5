package fault

import (
	"errors"
	"io/fs"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// lossyFile is an open file or folder of a LossyDisk.
type lossyFile struct {
	vfs.File
	disk     *LossyDisk
	identity fs.FileInfo
	kept     string // a link that outlives renames; empty if not open for writing
	position int64
}

func (d *LossyDisk) openToRead(name string, open func() (vfs.File, error)) (vfs.File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.track(name, "", open)
}

func (d *LossyDisk) openToWrite(name string, open func() (vfs.File, error), changes ...string) (f vfs.File, err error) {
	err = d.changeNames(func() (err error) {
		f, err = d.track(name, d.newName(keptSuffix), open)
		return err
	}, changes...)
	return f, err
}

// track is called under the lock, so that name is still the file that was opened.
func (d *LossyDisk) track(name, kept string, open func() (vfs.File, error)) (vfs.File, error) {
	inner, err := open()
	if err != nil {
		return nil, err
	}
	identity, err := os.Stat(name)
	if err == nil && kept != "" {
		err = os.Link(name, kept)
	}
	if err != nil {
		return nil, errors.Join(err, inner.Close())
	}
	return &lossyFile{File: inner, disk: d, identity: identity, kept: kept}, nil
}

func (f *lossyFile) Read(p []byte) (int, error) {
	n, err := f.File.Read(p)
	f.position += int64(n)
	return n, err
}

func (f *lossyFile) Write(p []byte) (int, error) {
	n, err := f.change(f.position, len(p), func() (int, error) { return f.File.Write(p) })
	f.position += int64(n)
	return n, err
}

func (f *lossyFile) WriteAt(p []byte, offset int64) (int, error) {
	return f.change(offset, len(p), func() (int, error) { return f.File.WriteAt(p, offset) })
}

func (f *lossyFile) change(offset int64, length int, write func() (int, error)) (int, error) {
	if f.kept == "" {
		return 0, fs.ErrPermission
	}
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if err := f.disk.saveData(f, offset, length); err != nil {
		return 0, err
	}
	return write()
}

func (f *lossyFile) Sync() error     { return f.disk.flush(f.identity, f.File.Sync) }
func (f *lossyFile) SyncData() error { return f.disk.flush(f.identity, f.File.SyncData) }

// SyncTo makes nothing safe, as its contract allows.
func (f *lossyFile) SyncTo(length int64) (bool, error) {
	_, err := f.File.SyncTo(length)
	return false, err
}

func (f *lossyFile) Close() error {
	if err := f.File.Close(); err != nil || f.kept == "" {
		return err
	}
	return os.Remove(f.kept)
}
