package store

import "github.com/cockroachdb/pebble/v2/vfs"

// pebbleFS lets Pebble change nothing once the store has failed. Pebble expects a failed write to end the process. If it goes on,
// it deletes tables that the manifest may name, and repeats a flush for ever. So such a write fails the store, and Pebble is told that all is well.
type pebbleFS struct {
	vfs.FS
	store *Store
}

func (d pebbleFS) Remove(name string) error {
	if err := d.store.failure(); err != nil {
		return err
	}
	return d.FS.Remove(name)
}

func (d pebbleFS) Unwrap() vfs.FS { return d.FS }

// attempt reports whether a change was made.
func (s *Store) attempt(change func() error) bool {
	if s.failed.Load() {
		return false
	}
	err := change()
	if err != nil {
		_ = s.fail(err) // Each caller of Pebble asks for the failure afterwards.
	}
	return err == nil
}

func (d pebbleFS) create(open func() (vfs.File, error)) (file vfs.File, _ error) {
	if !d.store.attempt(func() (err error) {
		file, err = open()
		return err
	}) {
		file = vfs.NewMemFile(nil)
	}
	return pebbleFile{file, d.store}, nil
}

func (d pebbleFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.create(func() (vfs.File, error) { return d.FS.Create(name, category) })
}

func (d pebbleFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.create(func() (vfs.File, error) { return d.FS.ReuseForWrite(from, to, category) })
}

func (d pebbleFS) OpenDir(name string) (vfs.File, error) {
	dir, err := d.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return pebbleFile{dir, d.store}, nil
}

func (d pebbleFS) Rename(from, to string) error {
	d.store.attempt(func() error { return d.FS.Rename(from, to) })
	return nil
}

type pebbleFile struct {
	vfs.File
	store *Store
}

func (f pebbleFile) Write(data []byte) (int, error) {
	f.store.attempt(func() error {
		_, err := f.File.Write(data)
		return err
	})
	return len(data), nil
}

func (f pebbleFile) Sync() error {
	f.store.attempt(f.File.Sync)
	return nil
}

func (f pebbleFile) SyncData() error {
	f.store.attempt(f.File.SyncData)
	return nil
}

func (f pebbleFile) SyncTo(length int64) (full bool, _ error) {
	f.store.attempt(func() (err error) {
		full, err = f.File.SyncTo(length)
		return err
	})
	return full, nil
}
