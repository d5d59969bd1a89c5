package seeded

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

// freezer comes as close to SIGSTOP as goroutines can. While it is frozen a
// process sends and hears nothing, and its clocks stand still; they
// leap when it wakes. Its timers do go on firing.
type freezer struct {
	clock  env.Clock
	frozen atomic.Pointer[frost]
}

// frost is one freeze.
type frost struct {
	now    time.Time
	uptime time.Duration
	thawed chan struct{}
}

// set is not called concurrently.
func (f *freezer) set(frozen bool) {
	if frozen {
		f.frozen.CompareAndSwap(nil, &frost{f.clock.Now(), f.clock.Uptime(), make(chan struct{})})
	} else if was := f.frozen.Swap(nil); was != nil {
		close(was.thawed)
	}
}

// AwaitThaw implements outside.Freezable.
func (f *freezer) AwaitThaw() {
	if now := f.frozen.Load(); now != nil {
		<-now.thawed
	}
}

func (f *freezer) Now() time.Time {
	if now := f.frozen.Load(); now != nil {
		return now.now
	}
	return f.clock.Now()
}

func (f *freezer) Uptime() time.Duration {
	if now := f.frozen.Load(); now != nil {
		return now.uptime
	}
	return f.clock.Uptime()
}

// wrap gives a machine the freezer's clock, and a network that it can stop.
func (f *freezer) wrap(machine env.Env) env.Env {
	machine.Clock, machine.Net = f, freezingNetwork{machine.Net, f}
	return machine
}

type freezingNetwork struct {
	inner env.Network
	*freezer
}

func (n freezingNetwork) Listen(address string) (net.Listener, error) {
	listener, err := n.inner.Listen(address)
	if err != nil {
		return nil, err
	}
	return freezingListener{listener, n.freezer}, nil
}

func (n freezingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	n.AwaitThaw()
	return n.hold(n.inner.Dial(ctx, address))
}

func (f *freezer) hold(conn net.Conn, err error) (net.Conn, error) {
	if f.AwaitThaw(); err != nil {
		return nil, err
	}
	return freezingConn{conn, f}, nil
}

type freezingListener struct {
	net.Listener
	*freezer
}

func (l freezingListener) Accept() (net.Conn, error) { return l.hold(l.Listener.Accept()) }

type freezingConn struct {
	net.Conn
	*freezer
}

func (c freezingConn) Read(into []byte) (int, error) {
	defer c.AwaitThaw()
	return c.Conn.Read(into)
}

func (c freezingConn) Write(data []byte) (int, error) {
	c.AwaitThaw()
	return c.Conn.Write(data)
}
