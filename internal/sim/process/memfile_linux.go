package process

import (
	"os"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// quietDisk is a disk in memory, whose appends and flushes never block and so are
// not announced to Go's scheduler. Each announcement wakes the runtime's monitor thread.
type quietDisk struct{ vfs.FS }

// quietIfInMemory leaves a real disk as it is.
func quietIfInMemory(disk vfs.FS, dir string) vfs.FS {
	var found unix.Statfs_t
	if unix.Statfs(dir, &found) != nil || found.Type != unix.TMPFS_MAGIC {
		return disk
	}
	return quietDisk{disk}
}

func (d quietDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return quietFile{file, file.Fd()}, nil
}

type quietFile struct {
	vfs.File
	fd uintptr
}

// Write leaves any trouble to the ordinary call.
func (f quietFile) Write(data []byte) (int, error) {
	n, _, errno := unix.RawSyscall(unix.SYS_WRITE, f.fd, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)))
	if errno != 0 {
		n = 0
	}
	if int(n) == len(data) {
		return len(data), nil
	}
	rest, err := f.File.Write(data[n:])
	return int(n) + rest, err
}

func (f quietFile) SyncData() error {
	if _, _, errno := unix.RawSyscall(unix.SYS_FDATASYNC, f.fd, 0, 0); errno != 0 {
		return os.NewSyscallError("fdatasync", errno)
	}
	return nil
}
