package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"

	"github.com/tessel-freight/tessel/internal/pki"
)

// Rank is what a peer's credential proves it to be, from most trusted to least. Without TLS every peer is a Server.
type Rank uint8

// The ranks. A Guest is a server of another site.
const (
	Server Rank = iota
	Guest
	Worker
)

// secure starts TLS towards a server, if this mesh uses it. Through a relay it is
// started twice, so that the ends prove themselves to each other and the relay reads nothing.
func (m *Mesh) secure(ctx context.Context, conn net.Conn) (net.Conn, error) {
	if m.cfg.Keys == nil {
		return conn, nil
	}
	conn, err := m.cfg.Keys.Greet(ctx, tap(conn))
	if errors.Is(err, pki.ErrRejected) {
		err = fmt.Errorf("%w: %w", errRefused, err)
	}
	return conn, err
}

// demandProof is the listener's side of secure. It reads nothing more from one who is not a server or worker.
func (m *Mesh) demandProof(ctx context.Context, raw net.Conn) (net.Conn, error) {
	if m.door == nil {
		return raw, nil
	}
	conn, err := m.door.Admit(ctx, tap(raw))
	if err != nil {
		return nil, explainHandshake(err)
	}
	if _, _, err := m.provedName(conn); err != nil {
		_ = conn.Close()
		return nil, err
	}
	return conn, nil
}

// provedName returns the only name that the other end may use.
func (m *Mesh) provedName(conn *pki.Conn) (string, Rank, error) {
	switch id, err := conn.Peer(); {
	case err != nil:
		return "", Worker, fmt.Errorf("%w: %w", errRefused, err)
	case id.Site == m.cfg.Site && id.Role == pki.Server:
		return id.Name, Server, nil
	case id.Site == m.cfg.Site && id.Role == pki.Worker:
		return id.Name, Worker, nil
	case id.Role == pki.Server:
		return id.Site + "." + id.Name, Guest, nil
	default:
		return "", Worker, fmt.Errorf("%w: %v may not join site %s", errRefused, id, m.cfg.Site)
	}
}

// checkProof holds a hello to its sender's credential.
func (m *Mesh) checkProof(conn net.Conn, h *hello) error {
	if m.cfg.Keys == nil {
		return nil
	}
	name, rank, err := m.provedName(conn.(*pki.Conn))
	if h.rank = rank; err == nil && name != h.Name {
		return fmt.Errorf("%w: the other end calls itself %q, and has the credential of %q", errRefused, h.Name, name)
	}
	return err
}

func explainHandshake(err error) error {
	if _, plain := errors.AsType[tls.RecordHeaderError](err); plain {
		return fmt.Errorf("%w: the other end does not use TLS, so it needs a credential", errRefused)
	}
	return err
}
