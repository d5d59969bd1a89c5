//go:build long && linux

package blackbox

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

type severance string

const (
	// reset closes connections. silent holds their bytes, and delivers them late. deaf does so only towards the first side.
	reset, silent, deaf severance = "reset", "silent", "deaf"
)

// cut parts two sets of processes.
type cut struct {
	how           severance
	these, others []string
	// felt is set once it has stopped any bytes.
	felt atomic.Bool
}

func (c *cut) stops(from, to string) bool {
	parts := func(a, b string) bool { return slices.Contains(c.these, a) && slices.Contains(c.others, b) }
	return parts(to, from) || c.how != deaf && parts(from, to)
}

// network is the proxies in front of the servers, and the cuts that they obey.
type network struct {
	mu   sync.RWMutex
	cuts []*cut
}

// sever keeps a cut in force for as long as meanwhile runs.
func (n *network) sever(c *cut, meanwhile func()) {
	n.mu.Lock()
	n.cuts = append(slices.Clone(n.cuts), c)
	n.mu.Unlock()
	meanwhile()
	n.mu.Lock()
	n.cuts = slices.DeleteFunc(slices.Clone(n.cuts), func(other *cut) bool { return other == c })
	n.mu.Unlock()
}

// between says what now happens to bytes on their way, or nothing if they pass.
func (n *network) between(from, to func() string) severance {
	n.mu.RLock()
	cuts := n.cuts
	n.mu.RUnlock()
	for _, c := range cuts {
		if c.stops(from(), to()) {
			c.felt.Store(true)
			return c.how
		}
	}
	return ""
}

// serve relays connections to a server until the listener closes. It asks who dialled only if there is a cut.
func (n *network) serve(l net.Listener, server, address string, dialler func(net.Conn) string) {
	for {
		near, err := l.Accept()
		if err != nil {
			return
		}
		far, err := net.Dial("tcp", address)
		if err != nil {
			_ = near.Close()
			continue
		}
		caller, called := sync.OnceValue(func() string { return dialler(near) }), func() string { return server }
		go relay(near, far, func() severance { return n.between(caller, called) })
		go relay(far, near, func() severance { return n.between(called, caller) })
	}
}

func relay(from, to net.Conn, state func() severance) {
	defer from.Close()
	defer to.Close()
	buf := make([]byte, 16<<10)
	for {
		n, err := from.Read(buf)
		now := state()
		for ; now == silent || now == deaf; now = state() {
			time.Sleep(20 * time.Millisecond)
		}
		if err != nil || now == reset {
			return
		}
		if _, err := to.Write(buf[:n]); err != nil {
			return
		}
	}
}
