package transport

import (
	"context"
	"io"
	"net"
	"slices"
)

// A relay only copies bytes between two connections. The ends shake hands and
// send heartbeats through it as on any link, so it vouches for nobody's liveness.

// nearby reports whether p is a server with a healthy link that is not relayed.
func (p *peer) nearby() bool {
	return p != nil && p.address != "" && !p.troubled() && p.link.via == ""
}

// relayRoute takes the nearby servers in turn. The caller holds the lock.
func (m *Mesh) relayRoute(to string, turn int) (route, bool) {
	var names []string
	for name, p := range m.peers {
		if name != to && p.nearby() {
			names = append(names, name)
		}
	}
	if len(names) == 0 {
		return route{}, false
	}
	slices.Sort(names)
	via := names[turn%len(names)]
	return route{to: to, via: via, address: m.peers[via].address}, true
}

// tunnel turns a connection to the relay into one to the route's end.
func (m *Mesh) tunnel(ctx context.Context, conn net.Conn, r route) (net.Conn, error) {
	if err := negotiate(ctx, conn, func() error { return m.askRelay(conn, r) }); err != nil {
		return nil, err
	}
	return m.secure(ctx, conn)
}

func (m *Mesh) askRelay(conn net.Conn, r route) error {
	if _, err := m.greet(conn, r.via, hello{Purpose: forRelay, Target: r.to}); err != nil {
		return err
	}
	_, err := awaitVerdict(conn)
	return err
}

func (m *Mesh) acceptRelay(ctx context.Context, conn net.Conn, h hello) (func(), error) {
	source := m.linkTo(h.Name)
	target, address := m.nearbyLink(h.Target)
	if source == nil || target == nil {
		return nil, verdict{Decline: "the relay does not hear both ends"}.tell(conn)
	}
	onward, err := m.cfg.Env.Net.Dial(ctx, address)
	if err != nil {
		return nil, verdict{Decline: err.Error()}.tell(conn)
	}
	return func() { m.splice(source.tie(conn), target.tie(onward)) }, verdict{}.tell(conn)
}

func (m *Mesh) nearbyLink(name string) (*link, string) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if p := m.peers[name]; p.nearby() {
		return p.link, p.address
	}
	return nil, ""
}

// splice copies both ways until either end closes or fails.
func (m *Mesh) splice(a, b stream) {
	forward := func(to, from stream) {
		_, _ = io.Copy(to, from) // the ends learn of a failure from the close
		to.Close()
	}
	m.goroutines.Go(func() { forward(a, b) })
	forward(b, a)
}
