package env

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// socket is a TCP connection whose reads and writes are not announced to Go's
// scheduler. They never block, and announcing one wakes the runtime's monitor
// thread, which then polls every 20 µs and moves the caller's work to other threads.
type socket struct {
	*net.TCPConn
	raw syscall.RawConn
}

func quiet(conn net.Conn) net.Conn {
	if tcp, ok := conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			return socket{tcp, raw}
		}
	}
	return conn
}

// mostAtOnce keeps a call short, since the collector may be waiting for it to end.
const mostAtOnce = 256 << 10

func transfer(call, fd uintptr, data []byte) (int, syscall.Errno) {
	for {
		n, _, errno := unix.RawSyscall(call, fd, uintptr(unsafe.Pointer(&data[0])), uintptr(min(len(data), mostAtOnce)))
		if errno == 0 {
			return int(n), 0
		}
		if errno != unix.EINTR {
			return 0, errno
		}
	}
}

func (s socket) Read(into []byte) (n int, _ error) {
	if len(into) == 0 {
		return s.TCPConn.Read(into)
	}
	var errno syscall.Errno
	err := s.raw.Read(func(fd uintptr) bool {
		n, errno = transfer(unix.SYS_READ, fd, into)
		return errno != unix.EAGAIN
	})
	if err == nil && errno == 0 && n == 0 {
		return 0, io.EOF
	}
	return n, s.failure("read", err, errno)
}

func (s socket) Write(data []byte) (written int, _ error) {
	var errno syscall.Errno
	err := s.raw.Write(func(fd uintptr) bool {
		for errno = 0; errno == 0 && written < len(data); {
			var n int
			n, errno = transfer(unix.SYS_WRITE, fd, data[written:])
			written += n
		}
		return errno != unix.EAGAIN
	})
	return written, s.failure("write", err, errno)
}

func (s socket) WriteNow(data []byte) (written int) {
	if len(data) > 0 {
		_ = s.raw.Write(func(fd uintptr) bool {
			written, _ = transfer(unix.SYS_WRITE, fd, data)
			return true
		})
	}
	return written
}

func (s socket) Ask(send func() bool) {
	sent := false
	// The poller forgets earlier events as a read begins, so the sending must be within that.
	_ = s.raw.Read(func(uintptr) (done bool) {
		if sent {
			return true
		}
		sent = true
		return !send()
	})
	if !sent { // It is closed or past its deadline, which send will find.
		send()
	}
}

func (s socket) Readable() bool {
	errno := unix.EINTR
	_ = s.raw.Control(func(fd uintptr) { // A socket that is closed counts as readable.
		var first byte
		_, _, errno = unix.RawSyscall6(unix.SYS_RECVFROM, fd, uintptr(unsafe.Pointer(&first)), 1, unix.MSG_PEEK|unix.MSG_DONTWAIT, 0, 0)
	})
	return errno != unix.EAGAIN
}

func (s socket) Undelivered() (bool, error) {
	queued := func() bool {
		bytes := int32(1) // A socket that is closed has no proof of delivery.
		_ = s.raw.Control(func(fd uintptr) {
			_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, fd, unix.SIOCOUTQ, uintptr(unsafe.Pointer(&bytes)))
		})
		return bytes > 0
	}
	if !queued() {
		return false, nil
	}
	// An empty write fails after a reset or the deadline. The last acknowledgement may have come just before.
	if _, err := s.TCPConn.Write(nil); err != nil && queued() {
		return true, err
	}
	return true, nil
}

// failure is the error that package net would give.
func (s socket) failure(op string, err error, errno syscall.Errno) error {
	if failed, ok := errors.AsType[*net.OpError](err); ok {
		failed.Op = op
	}
	if err != nil || errno == 0 {
		return err
	}
	return &net.OpError{Op: op, Net: "tcp", Source: s.LocalAddr(), Addr: s.RemoteAddr(), Err: os.NewSyscallError(op, errno)}
}
