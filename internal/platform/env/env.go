// Package env names the machine that a process runs on: its disk, network and
// clocks. Everything else reaches them through an Env, so that a simulation can
// stand in for the machine while the product holds no fault hooks.
package env

import (
	"context"
	"net"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Env is one machine.
type Env struct {
	// Machine names one boot of this machine. A reboot changes it, and no clone of the disk has it.
	Machine string
	// Hardware names the computer across reboots, by what no copy of its disk would carry. It is empty if nothing does.
	Hardware string
	// OpenFiles is how many file descriptors the process may have. Zero is no limit.
	OpenFiles int
	// CPUTime is how much the process has used, divided by the cores that it may use. It is nil where that is not known.
	CPUTime func() time.Duration
	// Cores is nil in a simulation, whose machines share one process.
	Cores Cores
	// Crowded reports whether other processes have lately used most of the cores that this one may. It may be nil.
	Crowded func() bool
	// Origin tells a file from every copy of it, also after a reboot. It gives "" if it cannot, and is nil for a disk in memory.
	Origin func(path string) string
	FS     vfs.FS
	Net    Network
	Clock  Clock
}

// Network opens TCP connections.
type Network interface {
	Listen(address string) (net.Listener, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// WriteNow writes as much as a connection takes without waiting, which may be nothing. That spares
// a small message the way through a writer's goroutine. The caller must have no Write under way, and leaves errors to the next.
func WriteNow(conn net.Conn, data []byte) (written int) {
	if eager, ok := conn.(interface{ WriteNow([]byte) int }); ok {
		return eager.WriteNow(data)
	}
	return 0
}

// Readable reports whether a read would return at once, with data, the stream's end or an error. It takes nothing,
// and is false where that cannot be known. The caller must have no Read under way.
func Readable(conn net.Conn) bool {
	peeker, peeks := conn.(interface{ Readable() bool })
	return peeks && peeker.Readable()
}

// Ask calls send, and if that returns true it then waits until something comes, or the connection fails. That spares
// the read that would find nothing. It may miss what came before send, so send must first see that nothing is Readable.
// It may also return early, and so the caller reads as usual.
func Ask(conn net.Conn, send func() (awaitsReply bool)) {
	if asker, asks := conn.(interface{ Ask(func() bool) }); asks {
		asker.Ask(send)
	} else {
		send()
	}
}

// Unread is Readable for the socket under any wrappers that have a NetConn method. It tells a reader that is late from a peer that is silent.
func Unread(conn net.Conn) bool {
	if wrapper, wraps := conn.(interface{ NetConn() net.Conn }); wraps {
		return Unread(wrapper.NetConn())
	}
	return Readable(conn)
}

// Undelivered reports whether the other end has yet to acknowledge something that was written, and gives
// an error if it never will. It is false where that cannot be known. The caller must have no Write under way.
func Undelivered(conn net.Conn) (bool, error) {
	if sender, knows := conn.(interface{ Undelivered() (bool, error) }); knows {
		return sender.Undelivered()
	}
	return false, nil
}

// Clock tells the two kinds of time. Sleeping and timers use package time.
type Clock interface {
	// Now is the wall clock. It may jump either way, so it dates entries and
	// fires timers but never measures a span.
	Now() time.Time
	// Uptime only rises, and keeps counting while the machine is suspended.
	Uptime() time.Duration
}

// Real returns the machine that this process is running on.
func Real() Env {
	return Env{Machine: machine(), Hardware: hardware(), OpenFiles: openFiles(), CPUTime: cpuTime, Cores: cores, Crowded: crowding(), Origin: origin, FS: Disk(), Net: tcp{}, Clock: systemClock{}}
}

type tcp struct{}

func (tcp) Listen(address string) (net.Listener, error) {
	l, err := new(net.ListenConfig).Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	return listener{l}, nil
}

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return quiet(conn), err
}

type systemClock struct{}

func (systemClock) Now() time.Time { return time.Now().Round(0) }
