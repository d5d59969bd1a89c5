package pki

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/big"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const (
	reloadEvery = 2 * time.Second
	// WarnBefore is how long before its credential expires a process says so, once a day.
	WarnBefore   = 30 * 24 * time.Hour
	maxFileBytes = 16 << 20
)

// Files says where a process's credential is. The zero Files means no TLS.
type Files struct {
	Credential string
	// Revocations may be empty.
	Revocations string
}

// Keys is a process's credential, and what it accepts of others'. Nil Keys mean no TLS.
type Keys struct {
	files   Files
	env     env.Env
	current atomic.Pointer[keyring]
	// changing is held from reading current to replacing it.
	changing sync.Mutex
	// enforced is the ring by which connections were last closed. enforcing keeps it from going back.
	enforced  atomic.Pointer[keyring]
	enforcing sync.Mutex
	// filed is the list that its file last held. It belongs to takeList.
	filed []byte

	mu sync.Mutex
	// open holds the connections whose other end has proved who it is.
	open map[*Conn]*x509.Certificate
}

// keyring is the files as they were read once.
type keyring struct {
	credential, list []byte
	own              tls.Certificate
	identity         Identity
	authorities      *x509.CertPool
	revoked          map[string]bool
	// edition numbers the list of revocations.
	edition big.Int
}

// Load reads a credential, or returns nil if the files name none.
func Load(machine env.Env, files Files) (*Keys, error) {
	if files.Credential == "" {
		return nil, nil
	}
	k := &Keys{files: files, env: machine, open: map[*Conn]*x509.Certificate{}}
	credential, credentialErr := k.readFile(files.Credential)
	list, listErr := k.readFile(files.Revocations)
	if err := errors.Join(credentialErr, listErr); err != nil {
		return nil, err
	}
	ring, err := k.parse(credential, list)
	if err != nil {
		return nil, err
	}
	k.filed = list
	k.current.Store(ring)
	k.enforced.Store(ring)
	return k, nil
}

// LoadAs is Load for a process that knows who it must be.
func LoadAs(machine env.Env, files Files, want Identity) (*Keys, error) {
	k, err := Load(machine, files)
	if k != nil && !k.Identity().Is(want) {
		return nil, fmt.Errorf("credential %s is that of %v, and this process is %v", files.Credential, k.current.Load().identity, want)
	}
	return k, err
}

// Identity is who the process's own credential says that it is.
func (k *Keys) Identity() Identity { return k.current.Load().identity }

// Check reports that the process's own credential is revoked or has expired.
func (k *Keys) Check() error {
	ring := k.current.Load()
	return ring.checkStanding(ring.own.Leaf, k.env.Clock.Now())
}

// Names reports whether the process's own credential is for a host name.
func (k *Keys) Names(host string) bool {
	return k != nil && k.current.Load().own.Leaf.VerifyHostname(host) == nil
}

// readFile takes an empty path for an empty file.
func (k *Keys) readFile(path string) ([]byte, error) {
	if path == "" {
		return nil, nil
	}
	file, err := k.env.FS.Open(path)
	if err != nil {
		return nil, fmt.Errorf("reading the credential or revocations: %w", err)
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, maxFileBytes))
}

func (k *Keys) parse(credential, revocations []byte) (*keyring, error) {
	ring := &keyring{credential: credential, list: revocations, authorities: x509.NewCertPool()}
	authorities, err := ring.parseCredential()
	if err != nil {
		return nil, fmt.Errorf("credential %s: %w", k.files.Credential, err)
	}
	if k.files.Revocations == "" && revocations == nil {
		return ring, nil
	}
	list, err := parseRevocations(ring.list, authorities)
	if err != nil {
		return nil, fmt.Errorf("revocations %s: %w", k.files.Revocations, err)
	}
	ring.revoked = serialsIn(list)
	ring.edition.Set(list.Number)
	return ring, nil
}

func (r *keyring) parseCredential() (authorities []*x509.Certificate, err error) {
	if r.own, authorities, err = parseFile(r.credential); err != nil {
		return nil, err
	}
	for _, authority := range authorities {
		r.authorities.AddCert(authority)
	}
	// A tractor must start offline even if its credential has expired, or its clock is wrong.
	r.identity, err = r.check(r.own.Leaf, r.own.Leaf.NotBefore)
	return authorities, err
}

// check says whose a certificate is, if it is good at some time.
func (r *keyring) check(certificate *x509.Certificate, now time.Time) (Identity, error) {
	if err := r.checkStanding(certificate, now); err != nil {
		return Identity{}, err
	}
	options := x509.VerifyOptions{Roots: r.authorities, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}, CurrentTime: now}
	if _, err := certificate.Verify(options); err != nil {
		return Identity{}, fmt.Errorf("the credential of %.64q is not good in this cluster: %w", certificate.Subject.CommonName, err)
	}
	return identityOf(certificate)
}

// checkStanding looks at what can change while a connection is open.
func (r *keyring) checkStanding(certificate *x509.Certificate, now time.Time) error {
	switch name := certificate.Subject.CommonName; {
	case now.After(certificate.NotAfter):
		return fmt.Errorf("the credential of %.64q expired at %s", name, certificate.NotAfter.Format(time.RFC3339))
	case len(r.revoked) > 0 && r.revoked[serialOf(certificate.SerialNumber)]:
		return fmt.Errorf("the credential of %.64q is revoked", name)
	}
	return nil
}

// Follow takes up new files as they appear, until ctx ends, and closes the connections of whoever is revoked or expires.
// Each file has a task of its own, so that one that is bad, or whose read hangs, holds up nothing else.
func (k *Keys) Follow(ctx context.Context, log *slog.Logger) {
	if k == nil {
		return
	}
	var readers sync.WaitGroup
	defer readers.Wait()
	readers.Go(func() { k.followFile(ctx, log, k.files.Credential, k.takeCredential) })
	readers.Go(func() { k.followFile(ctx, log, k.files.Revocations, k.takeList) })
	var warned time.Time
	for syncx.Sleep(ctx, reloadEvery) {
		now, expiry := k.env.Clock.Now(), k.current.Load().own.Leaf.NotAfter
		if expiry.Sub(now) < WarnBefore && now.Sub(warned) > 24*time.Hour {
			warned = now
			log.Warn("this process's credential must be replaced", "expires", expiry)
		}
		k.closeUnwelcome()
	}
}

func (k *Keys) followFile(ctx context.Context, log *slog.Logger, path string, take func(*slog.Logger, []byte) error) {
	var complaint string
	for path != "" && syncx.Sleep(ctx, reloadEvery) {
		before := k.current.Load()
		file, err := k.readFile(path)
		if err == nil {
			err = take(log, file)
		}
		if err == nil {
			complaint = ""
		} else if err.Error() != complaint {
			complaint = err.Error()
			log.Error("keeping the earlier credential or revocations", "error", err)
		}
		if k.current.Load() != before {
			k.closeUnwelcome()
		}
	}
}

func (k *Keys) takeCredential(log *slog.Logger, credential []byte) error {
	k.changing.Lock()
	defer k.changing.Unlock()
	err := k.adopt(log, credential, k.current.Load().list)
	if errors.Is(err, errForeignList) && k.files.Revocations == "" {
		return k.adopt(log, credential, nil) // What was learnt goes with its authority.
	}
	return err
}

func (k *Keys) takeList(log *slog.Logger, list []byte) error {
	if bytes.Equal(list, k.filed) {
		return nil
	}
	k.changing.Lock()
	defer k.changing.Unlock()
	err := k.adopt(log, k.current.Load().credential, list)
	if err == nil {
		k.filed = list
	}
	return err
}

func (k *Keys) adopt(log *slog.Logger, credential, list []byte) error {
	old := k.current.Load()
	if bytes.Equal(credential, old.credential) && bytes.Equal(list, old.list) {
		return nil
	}
	ring, err := k.parse(credential, list)
	switch {
	case err != nil:
		return err
	case !ring.identity.Is(old.identity):
		return fmt.Errorf("credential %s is now that of %v, not %v", k.files.Credential, ring.identity, old.identity)
	case ring.edition.Cmp(&old.edition) < 0:
		return errors.New("the list of revocations is older than the one in use")
	}
	k.current.Store(ring)
	log.Info("took up a new credential or list of revocations", "expires", ring.own.Leaf.NotAfter, "revoked", len(ring.revoked))
	return nil
}

func (k *Keys) closeUnwelcome() {
	k.enforcing.Lock()
	defer k.enforcing.Unlock()
	var unwelcome []*Conn
	ring, now := k.current.Load(), k.env.Clock.Now()
	k.mu.Lock()
	for c, certificate := range k.open {
		// A server holds a tractor to the reach that it showed when it connected.
		if ring.checkStanding(certificate, now) != nil || c.shownReach != ring.identity.SendTo {
			unwelcome = append(unwelcome, c)
		}
	}
	k.mu.Unlock()
	for _, c := range unwelcome {
		_ = c.Close()
	}
	k.enforced.Store(ring)
}
