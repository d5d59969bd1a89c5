package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/prometheus/procfs/blockdevice"
	"golang.org/x/sys/unix"
)

const (
	// diskReserve is the free space at which a run is stopped.
	diskReserve = 4 << 30
	sectorBytes = 512
)

// writtenBytes flushes the temporary folder's disk, and says how much has been
// written to it since boot, or 0 if the kernel does not tell. The counts for
// each process are no use: they charge a whole cached folio for one changed byte.
func writtenBytes() int64 {
	dir, err := os.Open(os.TempDir())
	if err != nil {
		return 0
	}
	defer dir.Close()
	var folder unix.Stat_t
	kernel, err := blockdevice.NewDefaultFS()
	if err != nil || unix.Syncfs(int(dir.Fd())) != nil || unix.Fstat(int(dir.Fd()), &folder) != nil {
		return 0
	}
	disks, _ := kernel.ProcDiskstats() // None is listed after a failure.
	for _, disk := range disks {
		if unix.Mkdev(disk.MajorNumber, disk.MinorNumber) == folder.Dev {
			return int64(disk.WriteSectors) * sectorBytes
		}
	}
	return 0
}

// watchDisk stops a run before it fills the disk.
func watchDisk(ctx context.Context, stop context.CancelCauseFunc) {
	for ticks := time.Tick(time.Second); ; {
		var disk unix.Statfs_t
		if unix.Statfs(os.TempDir(), &disk) == nil && disk.Bavail*uint64(disk.Bsize) < diskReserve {
			stop(fmt.Errorf("under %d GiB is free in %s; shorten --peak or set TMPDIR", diskReserve>>30, os.TempDir()))
		}
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}
