package seeded

import (
	"io"
	"path"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// drive is one process's disk, which can be slow and can fill up. Pebble's
// own bookkeeping is never slow: it flushes that with a mutex held, and fake
// time stands still while any goroutine waits for a mutex.
type drive struct {
	*fault.SlowDisk
	room   *fault.SmallDisk
	memory *vfs.MemFS
}

func newDrive(memory *vfs.MemFS, badSectors bool) drive {
	var platter vfs.FS = fault.Clonable{MemFS: memory}
	if badSectors {
		platter = fault.BadSectors{FS: platter}
	}
	room := fault.NewSmallDisk(platter)
	return drive{fault.NewSlowDisk(room), room, memory}
}

func (d drive) at(name string) vfs.FS {
	if path.Ext(name) == ".dbtmp" {
		return d.memory // Pebble's options, which it would wait for room for with that mutex held.
	}
	if name == storeDir || path.Dir(name) == storeDir && path.Ext(name) != ".sst" {
		return d.room
	}
	return d.SlowDisk
}

func (d drive) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.at(name).Create(name, category)
}

func (d drive) OpenDir(name string) (vfs.File, error) { return d.at(name).OpenDir(name) }

// Lock locks nothing, since no other process has this disk.
func (d drive) Lock(name string) (io.Closer, error) {
	return d.Create(name, vfs.WriteCategoryUnspecified)
}
