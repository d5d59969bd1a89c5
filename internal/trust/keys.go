package trust

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tessel-freight/tessel/internal/wait"
)

const (
	reloadEvery = 2 * time.Second
	// handshakesPerSecond keeps a fleet that reconnects at once from taking more than about half a core.
	handshakesPerSecond = 1000
	// handshakeQueue is how long a handshake may wait its turn. Past that it is refused at once.
	handshakeQueue = 2 * time.Second
)

// Files says where a process's credential is.
type Files struct {
	Credential string
	// Revocations may be empty.
	Revocations string
	// Read returns a file's content.
	Read func(path string) ([]byte, error)
}

// Keys is a process's credential, and what it accepts of others'.
type Keys struct {
	files      Files
	current    atomic.Pointer[keyring]
	handshakes *rate.Limiter

	mu sync.Mutex
	// open holds the connections whose other end has shown a certificate.
	open map[*conn]*x509.Certificate
}

// keyring is the files as they were read once.
type keyring struct {
	source      []byte
	own         tls.Certificate
	identity    Identity
	authorities *x509.CertPool
	revoked     map[string]bool
}

// Load reads a credential.
func Load(files Files) (*Keys, error) {
	k := &Keys{files: files, handshakes: rate.NewLimiter(handshakesPerSecond, handshakesPerSecond/50), open: map[*conn]*x509.Certificate{}}
	ring, err := k.read()
	k.current.Store(ring)
	return k, err
}

// Identity says whose credential it is.
func (k *Keys) Identity() Identity { return k.current.Load().identity }

// Expires says when the credential must have been replaced.
func (k *Keys) Expires() time.Time { return k.current.Load().own.Leaf.NotAfter }

func (k *Keys) read() (*keyring, error) {
	ring := &keyring{authorities: x509.NewCertPool(), revoked: map[string]bool{}}
	var authorities []*x509.Certificate
	file, err := k.files.Read(k.files.Credential)
	if err == nil {
		ring.own, authorities, err = parseFile(file)
	}
	if err == nil {
		ring.identity, err = identityOf(ring.own.Leaf)
	}
	if err == nil {
		for _, authority := range authorities {
			ring.authorities.AddCert(authority)
		}
		// A tractor must start offline even if its credential has expired, or its clock is wrong.
		_, err = ring.own.Leaf.Verify(x509.VerifyOptions{
			Roots: ring.authorities, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}, CurrentTime: ring.own.Leaf.NotBefore,
		})
	}
	if err != nil {
		return nil, fmt.Errorf("credential %s: %w", k.files.Credential, err)
	}
	if ring.source = file; k.files.Revocations == "" {
		return ring, nil
	}
	var list *x509.RevocationList
	if file, err = k.files.Read(k.files.Revocations); err == nil {
		list, err = parseRevocations(file, authorities)
	}
	if err != nil {
		return nil, fmt.Errorf("revocations %s: %w", k.files.Revocations, err)
	}
	for _, entry := range list.RevokedCertificateEntries {
		ring.revoked[entry.SerialNumber.String()] = true
	}
	ring.source = append(ring.source, file...)
	return ring, nil
}

// Follow takes up new files as they appear, until ctx ends, and closes the
// connections of whoever is revoked or expires. Bad files change nothing.
func (k *Keys) Follow(ctx context.Context, log *slog.Logger) {
	for complaint := ""; wait.Sleep(ctx, reloadEvery); {
		if err := k.reload(log); err == nil {
			complaint = ""
		} else if err.Error() != complaint {
			complaint = err.Error()
			log.Error("keeping the earlier credential", "error", err)
		}
		k.closeUnwelcome()
	}
}

func (k *Keys) reload(log *slog.Logger) error {
	ring, err := k.read()
	switch old := k.current.Load(); {
	case err != nil:
		return err
	case ring.identity != old.identity:
		return fmt.Errorf("credential %s is now that of %v, not %v", k.files.Credential, ring.identity, old.identity)
	case !bytes.Equal(ring.source, old.source):
		k.current.Store(ring)
		log.Info("took up a new credential or list of revocations", "expires", ring.own.Leaf.NotAfter, "revoked", len(ring.revoked))
	}
	return nil
}

func (k *Keys) closeUnwelcome() {
	var unwelcome []*conn
	ring, now := k.current.Load(), time.Now()
	k.mu.Lock()
	for c, certificate := range k.open {
		if now.After(certificate.NotAfter) || len(ring.revoked) > 0 && ring.revokes(certificate) {
			unwelcome = append(unwelcome, c)
		}
	}
	k.mu.Unlock()
	for _, c := range unwelcome {
		_ = c.Close()
	}
}

func (r *keyring) revokes(certificate *x509.Certificate) bool {
	return r.revoked[certificate.SerialNumber.String()]
}
