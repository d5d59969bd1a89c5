package fault

import (
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// cloning keeps clones away from the calls in which vfs.MemFS takes its clone lock twice, and would deadlock with one.
var cloning sync.RWMutex

// Clonable is a disk that may be given to CrashClone while it is in use. It must be inside every other wrapper.
type Clonable struct{ *vfs.MemFS }

// CrashClone returns what a power cut would leave of a disk, which may be in use as a Clonable.
func CrashClone(disk *vfs.MemFS, cfg vfs.CrashCloneCfg) *vfs.MemFS {
	cloning.RLock()
	defer cloning.RUnlock()
	return disk.CrashClone(cfg)
}

// Link implements vfs.FS.
func (d Clonable) Link(from, to string) error {
	cloning.Lock()
	defer cloning.Unlock()
	return d.MemFS.Link(from, to)
}

// ReuseForWrite implements vfs.FS.
func (d Clonable) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	cloning.Lock()
	defer cloning.Unlock()
	return d.MemFS.ReuseForWrite(from, to, category)
}

// Lock implements vfs.FS.
func (d Clonable) Lock(name string) (io.Closer, error) {
	cloning.Lock()
	defer cloning.Unlock()
	return d.MemFS.Lock(name)
}
