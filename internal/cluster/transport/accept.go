package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// maxInbound bounds the accepted connections that are being served at once.
const maxInbound = 8192

func (m *Mesh) accept() {
	slots := make(chan struct{}, cmp.Or(m.cfg.MaxInbound, maxInbound))
	for {
		conn, err := m.cfg.Listener.Accept()
		if err != nil {
			if m.ctx.Err() != nil || errors.Is(err, net.ErrClosed) {
				return
			}
			m.warn("cannot accept peers", "reason", err)
			syncx.Sleep(m.ctx, fastDialGap)
			continue
		}
		select {
		case slots <- struct{}{}:
			m.goroutines.Go(func() {
				m.serve(conn)
				<-slots
			})
		default:
			conn.Close()
			m.warn("refused a connection over the limit", "limit", cap(slots))
		}
	}
}

func (m *Mesh) serve(raw net.Conn) {
	ctx, cancel := context.WithTimeout(m.ctx, handshakeTimeout)
	conn, err := m.demandProof(ctx, raw)
	if err != nil {
		cancel()
		m.report(err)
		return
	}
	var run func() // once set, it must be called: it cleans up after a failure too
	err = negotiate(ctx, conn, func() error {
		h, err := m.welcome(conn)
		if err != nil {
			return err
		}
		switch h.Purpose {
		case forLink:
			run, err = m.agreeOnLink(conn, h)
		case forStream:
			run, err = m.acceptStream(conn, h)
		case forRelay:
			run, err = m.acceptRelay(ctx, conn, h)
		default:
			err = fmt.Errorf("%w: unknown purpose %q", errProtocol, h.Purpose)
		}
		return err
	})
	cancel()
	m.report(err)
	if run != nil {
		run()
	}
}
