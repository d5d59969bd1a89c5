package fault

import (
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// SmallDiskBytes is the size that a SmallDisk claims.
const SmallDiskBytes = 100 << 30

// SmallDisk is a disk that something else can fill.
type SmallDisk struct {
	vfs.FS
	inner        vfs.FS
	free         atomic.Uint64
	failsFlushes atomic.Bool
}

// NewSmallDisk wraps a disk, which is empty at first.
func NewSmallDisk(inner vfs.FS) *SmallDisk {
	d := &SmallDisk{inner: inner}
	d.FS = errorfs.Wrap(inner, errorfs.InjectorFunc(d.refuse))
	d.SetFree(SmallDiskBytes)
	return d
}

// SetFree sets the room that is left. With none, every write fails.
func (d *SmallDisk) SetFree(bytes uint64) { d.free.Store(bytes) }

// FailFlushes makes the disk take writes that it has no room for, and fail their flushes.
func (d *SmallDisk) FailFlushes() { d.failsFlushes.Store(true) }

// GetDiskUsage implements vfs.FS.
func (d *SmallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	free := d.free.Load()
	return vfs.DiskUsage{AvailBytes: free, TotalBytes: SmallDiskBytes, UsedBytes: SmallDiskBytes - free}, nil
}

// Remove implements vfs.FS. Package errorfs would hide that a file does not exist.
func (d *SmallDisk) Remove(name string) error { return d.inner.Remove(name) }

func (d *SmallDisk) refuse(op errorfs.Op) error {
	writes := op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt
	if d.failsFlushes.Load() {
		writes = op.Kind == errorfs.OpFileSyncData || op.Kind == errorfs.OpFileSync
	}
	if writes && d.free.Load() == 0 {
		return syscall.ENOSPC
	}
	return nil
}
