//go:build long

package test

import (
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// proxy is a link to the broker that can be cut.
type proxy struct {
	address string
	// flow is locked during a cut, which holds what is sent, as a lost radio link does.
	flow sync.RWMutex

	mu    sync.Mutex
	conns []net.Conn
}

func newProxy(t testing.TB, to string) *proxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	p := &proxy{address: listener.Addr().String()}
	t.Cleanup(func() { _ = listener.Close(); p.reset() })
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", to)
			if err != nil {
				_ = near.Close()
				continue
			}
			p.mu.Lock()
			p.conns = append(p.conns, near, far)
			p.mu.Unlock()
			go p.copy(near, far)
			go p.copy(far, near)
		}
	}()
	return p
}

func (p *proxy) copy(to, from net.Conn) {
	defer to.Close()
	for buffer := make([]byte, 32<<10); ; {
		n, err := from.Read(buffer)
		p.flow.RLock()
		if err == nil {
			_, err = to.Write(buffer[:n])
		}
		p.flow.RUnlock()
		if err != nil {
			return
		}
	}
}

// cut holds all traffic while during runs. What was held then arrives late, or is lost with its connection.
func (p *proxy) cut(lose bool, during func()) {
	p.flow.Lock()
	defer p.flow.Unlock()
	if during(); lose {
		p.reset()
	}
}

func (p *proxy) reset() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, conn := range p.conns {
		_ = conn.Close()
	}
	p.conns = nil
}
