package client

import (
	"context"
	"net"
	"os"
	"path/filepath"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

func (s *settings) loadKeys() (*pki.Keys, error) {
	if s.credential == "" {
		return nil, nil
	}
	keys, err := pki.Load(env.Real(), pki.Files{Credential: s.credential})
	if err != nil {
		return nil, err
	}
	// The file may be absent, or another cluster's.
	if list, err := os.ReadFile(filepath.Join(filepath.Dir(s.credential), pki.RevocationsFile)); err == nil {
		keys.Learn(list)
	}
	return keys, nil
}

// open connects a link to its server, with TLS if there is a credential.
func (c *Client) open(ctx context.Context, l *link) (net.Conn, error) {
	keys, err := c.loadKeys()
	if err != nil {
		return nil, err
	}
	conn, err := c.dial(ctx, l.server.address)
	if err != nil {
		return nil, err
	}
	conn = env.HeardConn{Conn: countedConn{conn, &l.inflow}, Heard: &l.heard}
	if c.apiCertificate != "" {
		return c.greetTractor(ctx, conn)
	}
	conn, err = keys.Greet(ctx, conn)
	if err != nil || keys == nil {
		return conn, err
	}
	return conn, c.revoked.watch(keys, l, conn)
}

func (c *Client) learnRevocations(list []byte) error {
	keys, err := c.loadKeys()
	if keys != nil {
		c.revoked.learn(keys, list)
	}
	return err
}

func deniesAccess(refused *tesselv1.Refusal) bool {
	return refusal.Is(refused, refusal.Unauthenticated) || refusal.Is(refused, refusal.Forbidden)
}

// denial returns a server's refusal of this client's credential, or this client's of an old server, once every given
// server has been tried and none has a link that works, or that may work again.
func (c *Client) denial() (denied *tesselv1.Refusal) {
	for _, s := range c.servers {
		if s.given() && !s.tried || s.link != nil && s.link.routes != nil {
			return nil
		}
		if s.denied != nil {
			denied = s.denied
		}
	}
	return denied
}
