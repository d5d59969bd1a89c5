package env

import (
	"encoding/binary"
	"runtime/debug"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// Mapped is the start of a file, in memory. A store there outlasts the process as a write does, and needs no system call.
// Flushing the file flushes it. The zero value maps nothing.
type Mapped struct{ bytes []byte }

// Map maps bytes that a file has already, if it can.
func Map(file vfs.File, size int) Mapped {
	if fd := file.Fd(); fd != vfs.InvalidFd {
		if bytes, err := unix.Mmap(int(fd), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); err == nil {
			return Mapped{bytes}
		}
	}
	return Mapped{}
}

// Store writes a little-endian number. If it returns false, as on a full or failing disk, the caller must write the file itself.
func (m Mapped) Store(offset int, value uint64) (stored bool) {
	if m.bytes == nil {
		return false
	}
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { _ = recover() }()
	binary.LittleEndian.PutUint64(m.bytes[offset:], value)
	return true
}

// Close unmaps the file.
func (m Mapped) Close() error {
	if m.bytes == nil {
		return nil
	}
	return unix.Munmap(m.bytes)
}
