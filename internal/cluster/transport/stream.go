package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// ErrSilent is why Dial fails for a peer that is not heard.
var ErrSilent = errors.New("the peer is silent")

// stream is a connection that is closed when the link beside it ends, so that
// nobody waits for ever on a peer that is gone.
type stream struct {
	net.Conn
	untie func() bool
}

func (l *link) tie(conn net.Conn) stream {
	return stream{Conn: conn, untie: context.AfterFunc(l.ctx, func() { conn.Close() })}
}

func (s stream) Close() error {
	s.untie()
	return s.Conn.Close()
}

// Dial opens a connection of its own to a server named in SetPeers, for a bulk
// copy. It fails if the server is or falls silent. Reads and writes fail once
// the link to the server is lost or replaced; ctx bounds only the opening.
func (m *Mesh) Dial(ctx context.Context, to string) (io.ReadWriteCloser, error) {
	for {
		l, r, err := m.streamRoute(to)
		if l != nil {
			var conn net.Conn
			if conn, err = m.openStream(ctx, l, r); err == nil {
				return l.tie(conn), nil
			}
			if errors.Is(err, errDeclined) || l.ctx.Err() != nil {
				err = nil // the link is changing
			}
		}
		if err == nil && !syncx.Sleep(ctx, fastDialGap) {
			err = ctx.Err()
		}
		if err != nil {
			return nil, fmt.Errorf("open a stream to %q: %w", to, err)
		}
	}
}

// streamRoute returns the link to a server and the route that it takes. With
// neither a link nor an error, a link may yet come.
func (m *Mesh) streamRoute(to string) (*link, route, error) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	p := m.peers[to]
	switch {
	case m.ctx.Err() != nil:
		return nil, route{}, net.ErrClosed
	case p == nil || p.address == "":
		return nil, route{}, errors.New("it is not a known server")
	case p.Silent:
		return nil, route{}, ErrSilent
	case p.link == nil || p.link.via == "":
		return p.link, route{to: to, address: p.address}, nil
	}
	relay := m.peers[p.link.via]
	if relay == nil || relay.address == "" {
		return nil, route{}, fmt.Errorf("its relay %q is not a known server", p.link.via)
	}
	return p.link, route{to: to, via: relay.Name, address: relay.address}, nil
}

func (m *Mesh) openStream(ctx context.Context, l *link, r route) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(l.ctx, cancel)()
	return m.connect(ctx, r, forStream, func(conn net.Conn, _ hello) error {
		_, err := awaitVerdict(conn)
		return err
	})
}

func (m *Mesh) acceptStream(conn net.Conn, h hello) (func(), error) {
	var v verdict
	l := m.linkTo(h.Name)
	switch {
	case m.onStream == nil:
		v.Refusal = fmt.Sprintf("%q takes no streams", m.cfg.Name)
	case h.rank != Server:
		v.Refusal = "only a server of the site may open a stream"
	case l == nil || l.boot != h.Boot:
		v.Decline = "there is no link yet"
	}
	if err := v.tell(conn); err != nil {
		return nil, err
	}
	return func() { m.onStream(h.Name, l.tie(conn)) }, nil
}
