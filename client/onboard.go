package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/pki"
)

// WithAPIToken calls a tractor with the token in a file, such as api-token in its data folder. The file is read for each
// new connection, so the tractor may make it later. The token goes beyond loopback only with WithAPICertificate. An empty path means none.
func WithAPIToken(path string) Option {
	return func(s *settings) { s.apiToken = path }
}

// WithAPICertificate connects with TLS, and only to the tractor whose api.crt is at a path. An empty path means none.
func WithAPICertificate(path string) Option {
	return func(s *settings) { s.apiCertificate = path }
}

func (s *settings) checkOnBoard() error {
	if s.credential != "" && s.apiCertificate != "" {
		return errors.New("a client has a credential for servers, or a tractor's certificate, and not both")
	}
	return nil
}

func (s *settings) greetTractor(ctx context.Context, raw net.Conn) (net.Conn, error) {
	certificate, err := os.ReadFile(s.apiCertificate)
	if err != nil {
		return nil, errors.Join(err, raw.Close())
	}
	return pki.GreetTractor(ctx, raw, certificate)
}

// bearer gives each call of one link its token. If that cannot be read the calls go without, since a server needs none.
type bearer struct{ token func() (string, error) }

// bearerFor returns nil if an address is to get no token.
func (s *settings) bearerFor(address string) *bearer {
	if s.apiToken == "" || s.apiCertificate == "" && !apiwire.IsLoopback(address) {
		return nil
	}
	return &bearer{sync.OnceValues(func() (string, error) {
		file, err := os.ReadFile(s.apiToken)
		if err != nil {
			return "", err
		}
		token, err := pki.ParseAPIToken(file)
		if err != nil {
			return "", fmt.Errorf("%s: %w", s.apiToken, err)
		}
		return token, nil
	})}
}

func (b *bearer) GetRequestMetadata(context.Context, ...string) (headers map[string]string, _ error) {
	if token, err := b.token(); err == nil {
		headers = map[string]string{"authorization": "Bearer " + token}
	}
	return headers, nil
}

// RequireTransportSecurity is false because gRPC does not see the TLS, which the dialler does.
func (*bearer) RequireTransportSecurity() bool { return false }

// explain adds to a refusal why no token was sent. b may be nil.
func (b *bearer) explain(refused *tesselv1.Refusal) *tesselv1.Refusal {
	if b == nil || !refusal.Is(refused, refusal.Unauthenticated) {
		return refused
	}
	if _, err := b.token(); err != nil {
		return refusal.New(refusal.Unauthenticated, "%s; none was sent: %v", refused.Reason, err)
	}
	return refused
}
