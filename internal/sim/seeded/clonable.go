package seeded

import (
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// cloning keeps a crash clone away from the calls in which vfs.MemFS takes its clone lock twice, and would deadlock with it.
var cloning sync.Mutex

// clonable is a MemFS that may be cloned at any moment, under cloning.
type clonable struct{ *vfs.MemFS }

func (d clonable) Link(from, to string) error {
	cloning.Lock()
	defer cloning.Unlock()
	return d.MemFS.Link(from, to)
}

func (d clonable) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	cloning.Lock()
	defer cloning.Unlock()
	return d.MemFS.ReuseForWrite(from, to, category)
}
