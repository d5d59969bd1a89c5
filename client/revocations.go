package client

import (
	"context"
	"fmt"
	"net"
	"sync"

	"github.com/tessel-freight/tessel/internal/pki"
)

// revocations is the newest list of revoked credentials that a server has passed on.
// The cluster's authority signs and numbers each list, so any server may be its bearer.
type revocations struct {
	mu   sync.Mutex
	list []byte
	// open holds each link's TLS connection.
	open map[*link]net.Conn
}

// watch ends a link if its server is revoked, now or later.
func (r *revocations) watch(keys *pki.Keys, l *link, conn net.Conn) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	keys.Learn(r.list)
	if err := keys.Rejects(conn); err != nil {
		_ = conn.Close()
		return fmt.Errorf("%w: %w", pki.ErrRejected, err)
	}
	if r.open == nil {
		r.open = map[*link]net.Conn{}
	}
	r.open[l] = conn
	context.AfterFunc(l.ctx, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.open, l)
	})
	return nil
}

// learn keeps a list if it is genuine and the newest, and ends the links to revoked servers.
func (r *revocations) learn(keys *pki.Keys, list []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	keys.Learn(r.list)
	keys.Learn(list)
	r.list = keys.Revocations()
	for l, conn := range r.open {
		if err := keys.Rejects(conn); err != nil {
			l.end(fmt.Errorf("%w: %w", pki.ErrRejected, err))
		}
	}
}
