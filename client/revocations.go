package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/internal/pki"
)

// errExpired is no denial, since the server may have a new credential for the next connection.
var errExpired = errors.New("the credential that the server connected with has expired")

// revocations is the newest list of revoked credentials that a server has passed on.
// The cluster's authority signs and numbers each list, so any server may be its bearer.
type revocations struct {
	mu   sync.Mutex
	list []byte
	// open holds each link's TLS connection.
	open map[*link]net.Conn
}

// watch ends a link if its server's credential is revoked or expires, now or later.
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
	expiry := time.AfterFunc(time.Until(pki.Expiry(conn)), func() { l.end(errExpired) })
	context.AfterFunc(l.ctx, func() {
		expiry.Stop()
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
