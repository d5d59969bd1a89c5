//go:build long && linux

package blackbox

import (
	"net"
	"sync/atomic"
	"time"
)

type linkState int32

const (
	linked linkState = iota
	// reset closes connections. silent holds their bytes, and delivers them late. deaf does so only towards the tractor.
	reset
	silent
	deaf
)

// radio is all of one tractor's proxies, which are cut together.
type radio struct{ state atomic.Int32 }

func (r *radio) set(s linkState) { r.state.Store(int32(s)) }

func (r *radio) get() linkState { return linkState(r.state.Load()) }

// serve relays connections to a server until the listener closes.
func (r *radio) serve(l net.Listener, server string) {
	for {
		near, err := l.Accept()
		if err != nil {
			return
		}
		far, err := net.Dial("tcp", server)
		if err != nil {
			_ = near.Close()
			continue
		}
		go r.relay(near, far, false)
		go r.relay(far, near, true)
	}
}

func (r *radio) relay(from, to net.Conn, toTractor bool) {
	defer from.Close()
	defer to.Close()
	buf := make([]byte, 16<<10)
	for {
		n, err := from.Read(buf)
		for r.get() == silent || r.get() == deaf && toTractor {
			time.Sleep(20 * time.Millisecond)
		}
		if err != nil || r.get() == reset {
			return
		}
		if _, err := to.Write(buf[:n]); err != nil {
			return
		}
	}
}
