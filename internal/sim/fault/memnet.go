package fault

import (
	"context"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

const firstEphemeralPort = 32768

// MemNetwork is a network of named machines in memory, whose addresses are
// "name:port". Make it inside the synctest bubble that uses it.
type MemNetwork struct {
	Cuts
	seed             uint64
	fastest, slowest time.Duration

	mu    sync.Mutex
	hosts map[string]*host
	dials map[path]uint64
}

// NewMemNetwork returns a network in which each write takes from fastest to
// slowest to arrive. The seed fixes the latencies of each connection.
func NewMemNetwork(seed uint64, fastest, slowest time.Duration) *MemNetwork {
	return &MemNetwork{
		seed: seed, fastest: fastest, slowest: max(fastest, slowest),
		hosts: map[string]*host{}, dials: map[path]uint64{},
	}
}

// host is one lifetime of a machine. MemNetwork.mu guards it.
type host struct {
	network   *MemNetwork
	name      string
	lastPort  int
	listeners map[string]*memListener // by port
	conns     map[*memConn]struct{}
}

// Boot returns the network of the named machine, and starts it if it is not running.
func (n *MemNetwork) Boot(name string) env.Network {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.hosts[name] == nil {
		n.hosts[name] = &host{
			network: n, name: name, lastPort: firstEphemeralPort,
			listeners: map[string]*memListener{}, conns: map[*memConn]struct{}{},
		}
		n.setPower(name, true)
	}
	return n.hosts[name]
}

// Kill ends a machine's process: its peers see their connections close, and
// dials are refused. The env.Network that it had fails from now on.
func (n *MemNetwork) Kill(name string) { n.crash(name, false) }

// PowerOff is like Kill, but what the machine had in flight is lost, and its
// peers see nothing and their dials hang until it boots again.
func (n *MemNetwork) PowerOff(name string) {
	n.setPower(name, false)
	n.crash(name, true)
}

func (n *MemNetwork) crash(name string, lose bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	h := n.hosts[name]
	if h == nil {
		return
	}
	delete(n.hosts, name)
	for c := range h.conns {
		c.shut(lose)
	}
	for _, l := range h.listeners {
		l.shut()
	}
}

func (h *host) running() bool { return h.network.hosts[h.name] == h }

func (h *host) freePort() string {
	h.lastPort++
	return strconv.Itoa(h.lastPort)
}

func (h *host) Listen(address string) (net.Listener, error) {
	name, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	h.network.mu.Lock()
	defer h.network.mu.Unlock()
	if port == "0" {
		port = h.freePort()
	}
	switch {
	case !h.running():
		err = syscall.ENETDOWN
	case name != "" && name != h.name:
		err = syscall.EADDRNOTAVAIL
	case h.listeners[port] != nil:
		err = syscall.EADDRINUSE
	default:
		h.listeners[port] = &memListener{host: h, port: port}
		return h.listeners[port], nil
	}
	return nil, &net.OpError{Op: "listen", Net: "tcp", Addr: memAddr(address), Err: err}
}

func (h *host) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := h.dial(ctx, address)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: memAddr(address), Err: err}
	}
	return conn, nil
}

func (h *host) dial(ctx context.Context, address string) (*memConn, error) {
	name, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	n, p := h.network, path{h.name, name}
	if err := n.awaitDial(ctx, p, n.fastest+n.slowest); err != nil {
		return nil, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if !h.running() {
		return nil, syscall.ENETDOWN
	}
	far := n.hosts[name]
	if far == nil || far.listeners[port] == nil {
		return nil, syscall.ECONNREFUSED
	}
	there, back := n.newPipe(p), n.newPipe(p.reverse())
	local, remote := memAddr(net.JoinHostPort(h.name, h.freePort())), memAddr(address)
	far.listeners[port].offer(far.newConn(there, back, remote, local))
	return h.newConn(back, there, local, remote), nil
}

// newPipe gives each pipe its own random source, so that one connection's
// traffic does not change another's latencies.
func (n *MemNetwork) newPipe(p path) *pipe {
	n.dials[p]++
	id := fnv.New64a()
	fmt.Fprintln(id, p.from, p.to, n.dials[p])
	random := rand.New(rand.NewPCG(n.seed, id.Sum64()))
	return &pipe{cuts: &n.Cuts, path: p, latency: func() time.Duration {
		return n.fastest + time.Duration(random.Int64N(int64(n.slowest-n.fastest)+1))
	}}
}
