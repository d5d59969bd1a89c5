package env

import (
	"errors"
	"io"
	"os"
	"runtime"
	"sync"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// A flush through the page cache is two system calls, and holds a thread and one of Go's processors until the
// disk answers. A direct one is a single request, whose end Go's poller hears of. See journal/cost-of-a-round.md.

const (
	blockSize = 4096
	// mostDirect bounds the buffer. A larger write is made in parts.
	mostDirect = 4 << 20
)

type disk struct{ vfs.FS }

// Disk returns the real disk.
func Disk() vfs.FS { return disk{vfs.Default} }

func (d disk) Unwrap() vfs.FS { return d.FS }

func (d disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(name, category, options...)
	if err != nil || category != DirectWrites {
		return file, err
	}
	// The flush is asked for here and not with each request, since gVisor ignores a request's flags.
	fd, err := unix.Open(name, unix.O_RDWR|unix.O_DIRECT|unix.O_DSYNC|unix.O_CLOEXEC, 0)
	if err != nil {
		return file, nil //nolint:nilerr // Not every file system has direct writes.
	}
	queue := takeQueue()
	if queue == nil {
		_ = unix.Close(fd) // Nothing was written.
		return file, nil
	}
	return &directFile{File: file, fd: fd, queue: queue, end: -1}, nil
}

// directFile flushes each write before it returns. It writes whole blocks, so it may put zeros after the data.
type directFile struct {
	vfs.File
	// fd bypasses the page cache. It is closed, and queue is nil, once the file has gone back to that.
	fd    int
	queue *writeQueue
	// end is where the last write ended. The queue's buffer begins with what that block holds before there.
	end int64
}

func (f *directFile) useCache() {
	if f.queue != nil {
		f.queue.release()
		f.queue = nil
		_ = unix.Close(f.fd) // All that it wrote is flushed.
	}
}

func (f *directFile) WriteAt(data []byte, offset int64) (written int, _ error) {
	for written < len(data) && f.queue != nil {
		n, err := f.writeBlocks(data[written:], offset+int64(written))
		if errors.Is(err, unix.EINVAL) || errors.Is(err, io.ErrShortWrite) { // The cache takes any size, or says what is wrong.
			f.useCache()
			err = nil
		}
		if written += n; err != nil {
			return written, err
		}
	}
	if written == len(data) {
		return written, nil
	}
	n, err := f.File.WriteAt(data[written:], offset+int64(written))
	return written + n, err
}

// writeBlocks writes as much of the data as the buffer holds.
func (f *directFile) writeBlocks(data []byte, offset int64) (int, error) {
	buffer, kept := f.queue.buffer, int(offset%blockSize)
	if offset != f.end && kept > 0 {
		n, err := unix.Pread(f.fd, buffer[:blockSize], offset-int64(kept))
		if err != nil {
			return 0, os.NewSyscallError("pread", err)
		}
		clear(buffer[n:blockSize])
	}
	f.end = -1
	taken := copy(buffer[kept:], data)
	filled := kept + taken
	blocks := buffer[:(filled+blockSize-1)/blockSize*blockSize]
	clear(blocks[filled:])
	if err := f.queue.write(f.fd, blocks, offset-int64(kept)); err != nil {
		return 0, err
	}
	copy(buffer, buffer[filled-filled%blockSize:filled])
	f.end = offset + int64(taken)
	return taken, nil
}

func (f *directFile) SyncData() error {
	if f.queue != nil {
		return nil
	}
	return f.File.SyncData()
}

func (f *directFile) Close() error {
	f.useCache()
	return f.File.Close()
}

// writeQueue is a context of Linux's asynchronous I/O, for one write at a time.
type writeQueue struct {
	context uintptr
	// done is an eventfd. Nobody reads it: it only wakes the poller.
	done   syscall.RawConn
	doneFd uint32
	buffer []byte
}

// spareQueues are kept for good, since the kernel takes tens of milliseconds to destroy one.
var spareQueues struct {
	sync.Mutex
	list []*writeQueue
}

// takeQueue returns nil if the kernel refuses.
func takeQueue() *writeQueue {
	spareQueues.Lock()
	defer spareQueues.Unlock()
	if last := len(spareQueues.list) - 1; last >= 0 {
		q := spareQueues.list[last]
		spareQueues.list = spareQueues.list[:last]
		return q
	}
	fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil
	}
	done, q := os.NewFile(uintptr(fd), "flushes"), &writeQueue{doneFd: uint32(fd)}
	q.done, err = done.SyscallConn()
	_, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&q.context)), 0)
	if err != nil || errno != 0 {
		_ = done.Close() // It holds no data.
		return nil
	}
	room := make([]byte, mostDirect+blockSize)
	q.buffer = room[-uintptr(unsafe.Pointer(&room[0]))%blockSize:][:mostDirect]
	return q
}

func (q *writeQueue) release() {
	spareQueues.Lock()
	defer spareQueues.Unlock()
	spareQueues.list = append(spareQueues.list, q)
}

// iocb and ioEvent are as in linux/aio_abi.h, on a little-endian machine. On another the kernel refuses the request.
type iocb struct {
	_, _                    uint64
	opcode, _               uint16
	fd                      uint32
	buffer, size, offset, _ uint64
	flags, resultFd         uint32
}

type ioEvent struct{ _, _, result, _ int64 }

// write returns once the request has ended.
func (q *writeQueue) write(fd int, blocks []byte, offset int64) error {
	const opcodeWrite, flagResultFd = 1, 1
	request := &iocb{
		opcode: opcodeWrite, fd: uint32(fd), flags: flagResultFd, resultFd: q.doneFd,
		buffer: uint64(uintptr(unsafe.Pointer(&blocks[0]))), size: uint64(len(blocks)), offset: uint64(offset),
	}
	var pinned runtime.Pinner
	pinned.Pin(request)
	defer pinned.Unpin()
	// Not a raw call, since a stalled file system would then stop the collector, and with it the process.
	if _, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, q.context, 1, uintptr(unsafe.Pointer(&request))); errno != 0 {
		return os.NewSyscallError("io_submit", errors.Join(errno, io.ErrShortWrite))
	}
	var event ioEvent
	err := q.done.Read(func(uintptr) bool {
		var noWait unix.Timespec
		n, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, q.context, 0, 1, uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&noWait)), 0)
		return errno == 0 && n == 1
	})
	switch {
	case err != nil:
		return err
	case event.result < 0:
		return os.NewSyscallError("write", syscall.Errno(-event.result))
	case event.result < int64(len(blocks)):
		return io.ErrShortWrite
	}
	return nil
}
