package fault

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// PageCache is a disk whose flushes fail as Linux's do. What a failed flush should have
// written can still be read, and later flushes succeed without it, unless it is written again.
type PageCache struct {
	*vfs.MemFS
	// Failing makes flushes of files fail.
	Failing atomic.Bool

	mu      sync.Mutex
	files   []*cachedFile
	dropped []extent
}

type extent struct {
	path     string
	from, to int64
}

// NewPageCache returns an empty disk.
func NewPageCache() *PageCache { return &PageCache{MemFS: vfs.NewCrashableMem()} }

// Create implements vfs.FS.
func (c *PageCache) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := c.MemFS.Create(path, category)
	return c.track(file, path), err
}

// OpenReadWrite implements vfs.FS.
func (c *PageCache) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.MemFS.OpenReadWrite(path, category, options...)
	return c.track(file, path), err
}

func (c *PageCache) track(file vfs.File, path string) vfs.File {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.files = append(c.files, &cachedFile{File: file, cache: c, path: path})
	return c.files[len(c.files)-1]
}

// Rename implements vfs.FS.
func (c *PageCache) Rename(from, to string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, f := range c.files {
		if f.path == from {
			f.path = to
		}
	}
	return c.MemFS.Rename(from, to)
}

// PowerCut returns what is really on the disk.
func (c *PageCache) PowerCut() (_ *vfs.MemFS, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	disk := c.CrashClone(vfs.CrashCloneCfg{})
	for _, lost := range c.dropped {
		file, failed := disk.OpenReadWrite(lost.path, vfs.WriteCategoryUnspecified)
		if failed != nil {
			return nil, failed
		}
		_, failed = file.WriteAt(make([]byte, lost.to-lost.from), lost.from)
		err = errors.Join(err, failed, file.Close())
	}
	return disk, err
}

type cachedFile struct {
	vfs.File
	cache  *PageCache
	path   string
	offset int64
	dirty  []extent
}

func (f *cachedFile) Write(data []byte) (int, error) {
	n, err := f.WriteAt(data, f.offset)
	f.offset += int64(n)
	return n, err
}

func (f *cachedFile) WriteAt(data []byte, offset int64) (int, error) {
	f.cache.mu.Lock()
	defer f.cache.mu.Unlock()
	f.dirty = append(f.dirty, extent{f.path, offset, offset + int64(len(data))})
	return f.File.WriteAt(data, offset)
}

func (f *cachedFile) SyncData() error { return f.Sync() }

func (f *cachedFile) Sync() error {
	c, dirty := f.cache, f.dirty
	c.mu.Lock()
	defer c.mu.Unlock()
	if f.dirty = nil; c.Failing.Load() {
		c.dropped = append(c.dropped, dirty...)
		return syscall.EIO
	}
	c.dropped = slices.DeleteFunc(c.dropped, func(lost extent) bool {
		return slices.ContainsFunc(dirty, func(e extent) bool { return e.path == lost.path && e.from <= lost.from && lost.to <= e.to })
	})
	return f.File.Sync()
}
