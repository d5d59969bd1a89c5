package fdlimit

import (
	"container/list"
	"os"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// file is open for its user, but has a descriptor only while the cache lets it.
type file struct {
	cache    *cache
	opener   func(name string) (vfs.File, error)
	writable bool
	// name and place are guarded by the cache's lock.
	name  string
	place *list.Element

	// used says that the file was used since the cache last looked.
	used atomic.Bool
	// pinned says that opening it again would not give the same file at the same offset.
	pinned atomic.Bool
	// writes counts those that have ended, and flushed those of them that a flush has covered.
	// Only the descriptor that wrote is sure to hear that the disk failed.
	writes, flushed atomic.Uint64

	// mu is shared by the calls on inner, and held to change the rest.
	mu     sync.RWMutex
	inner  vfs.File
	closed bool
}

func (f *file) mustStayOpen() bool { return f.pinned.Load() || f.flushed.Load() != f.writes.Load() }

func (f *file) use(call func(vfs.File) error) error {
	f.used.Store(true)
	f.mu.RLock()
	if f.inner != nil {
		defer f.mu.RUnlock()
		return call(f.inner)
	}
	f.mu.RUnlock()
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed {
		return os.ErrClosed
	}
	if f.inner == nil {
		if err := f.cache.attach(f); err != nil {
			return err
		}
	}
	return call(f.inner)
}

func get[T any](f *file, call func(vfs.File) (T, error)) (result T, err error) {
	err = f.use(func(inner vfs.File) (err error) {
		result, err = call(inner)
		return err
	})
	return result, err
}

func (f *file) ReadAt(p []byte, at int64) (int, error) {
	return get(f, func(inner vfs.File) (int, error) { return inner.ReadAt(p, at) })
}

func (f *file) WriteAt(p []byte, at int64) (int, error) {
	return get(f, func(inner vfs.File) (int, error) {
		defer f.writes.Add(1)
		return inner.WriteAt(p, at)
	})
}

func (f *file) Read(p []byte) (int, error) {
	f.pinned.Store(true)
	return get(f, func(inner vfs.File) (int, error) { return inner.Read(p) })
}

func (f *file) Write(p []byte) (int, error) {
	f.pinned.Store(true)
	return get(f, func(inner vfs.File) (int, error) { return inner.Write(p) })
}

func (f *file) flush(sync func(vfs.File) error) error {
	covered := f.writes.Load()
	err := f.use(sync)
	if err == nil {
		f.flushed.Store(covered)
	}
	return err
}

func (f *file) Sync() error     { return f.flush(vfs.File.Sync) }
func (f *file) SyncData() error { return f.flush(vfs.File.SyncData) }

func (f *file) SyncTo(length int64) (bool, error) {
	return get(f, func(inner vfs.File) (bool, error) { return inner.SyncTo(length) })
}

func (f *file) Stat() (vfs.FileInfo, error) { return get(f, vfs.File.Stat) }

func (f *file) Preallocate(at, length int64) error {
	return f.use(func(inner vfs.File) error { return inner.Preallocate(at, length) })
}

func (f *file) Prefetch(at, length int64) error {
	return f.use(func(inner vfs.File) error { return inner.Prefetch(at, length) })
}

// Fd gives none, since the number could be another file's by the time that it is used.
func (*file) Fd() uintptr { return vfs.InvalidFd }

func (f *file) Close() (err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed {
		return os.ErrClosed
	}
	inner, c := f.inner, f.cache
	f.inner, f.closed = nil, true
	if inner != nil {
		err = inner.Close()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.held, f)
	c.open.Remove(f.place)
	return err
}
