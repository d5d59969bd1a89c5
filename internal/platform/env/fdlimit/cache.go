package fdlimit

import (
	"container/list"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// busyPause is how long a read waits before it looks again for an idle descriptor.
const busyPause = time.Millisecond

// Files returns a disk that keeps at most so many existing files open, however many its users
// hold. It closes idle ones, and opens them again when they are used. Zero is no limit.
//
// The store's files grow in number with its history, and the log's while it waits for a
// follower. New files are few, and are not counted. Nor does a write ever wait for a descriptor.
func Files(inner vfs.FS, most int) vfs.FS {
	if most == 0 {
		return inner
	}
	return &cache{FS: inner, most: most, held: map[*file]struct{}{}}
}

type cache struct {
	vfs.FS
	most int

	// mu comes after a file's own lock. It is held while a file is opened or renamed, so that names stay true.
	mu   sync.Mutex
	held map[*file]struct{}
	// open has the files with a descriptor, the next to be looked at first.
	open list.List
}

func (c *cache) Unwrap() vfs.FS { return c.FS }

func (c *cache) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return c.hold(&file{cache: c, name: name, opener: func(name string) (vfs.File, error) { return c.FS.Open(name, options...) }})
}

func (c *cache) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	again := false
	return c.hold(&file{cache: c, name: name, writable: true, opener: func(name string) (vfs.File, error) {
		if again { // A file that has vanished must not come back empty.
			if _, err := c.Stat(name); err != nil {
				return nil, err
			}
		}
		again = true
		return c.FS.OpenReadWrite(name, category, options...)
	}})
}

func (c *cache) hold(f *file) (vfs.File, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := c.attach(f); err != nil {
		return nil, err
	}
	return f, nil
}

// attach gives a descriptor to a file whose lock the caller holds.
func (c *cache) attach(f *file) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.open.Len() >= c.most {
		freed, busy := c.closeOne()
		if freed {
			continue
		}
		if !busy || f.writable {
			break
		}
		c.mu.Unlock()
		time.Sleep(busyPause)
		c.mu.Lock()
	}
	inner, err := f.opener(f.name)
	if err != nil {
		return err
	}
	f.inner, f.place, c.held[f] = inner, c.open.PushBack(f), struct{}{}
	return nil
}

// closeOne frees the descriptor of a file that has not been used lately. busy says that one may soon be free.
func (c *cache) closeOne() (freed, busy bool) {
	for range 2 * c.open.Len() {
		f := c.open.Front().Value.(*file)
		c.open.MoveToBack(f.place)
		if f.used.Swap(false) || f.mustStayOpen() {
			busy = busy || !f.mustStayOpen()
			continue
		}
		if !f.mu.TryLock() {
			busy = true
			continue
		}
		freed = !f.mustStayOpen()
		if freed {
			_ = f.inner.Close() // It has nothing to write.
			c.open.Remove(f.place)
			f.inner = nil
		}
		f.mu.Unlock()
		if freed {
			break
		}
	}
	return freed, busy
}

// within gives the held files at or under a path.
func (c *cache) within(path string) (files []*file) {
	for f := range c.held {
		if rest, under := strings.CutPrefix(f.name, path); under && (rest == "" || rest[0] == '/') {
			files = append(files, f)
		}
	}
	return files
}

// orphan keeps the files at or under a path readable, though their names are about to go.
func (c *cache) orphan(path string) {
	c.mu.Lock()
	files := c.within(path)
	c.mu.Unlock()
	for _, f := range files {
		f.pinned.Store(true)
		_ = f.use(func(vfs.File) error { return nil }) // Its next user meets the same error.
	}
}

func (c *cache) Remove(name string) error {
	c.orphan(name)
	return c.FS.Remove(name)
}

func (c *cache) RemoveAll(name string) error {
	c.orphan(name)
	return c.FS.RemoveAll(name)
}

func (c *cache) Rename(from, to string) error {
	c.orphan(to)
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.FS.Rename(from, to); err != nil {
		return err
	}
	for _, f := range c.within(from) {
		f.name = to + f.name[len(from):]
	}
	return nil
}

func (c *cache) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	c.orphan(name)
	return c.FS.Create(name, category)
}

func (c *cache) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	c.orphan(from)
	c.orphan(to)
	return c.FS.ReuseForWrite(from, to, category)
}
