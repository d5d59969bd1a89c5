package pki

import (
	"context"
	"crypto/subtle"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net"
	"regexp"
	"strings"
	"time"

	"golang.org/x/time/rate"
)

// A tractor's API must work offline for any time, and by any clock. So the cluster's authority has no part in it:
// callers show a token, and know the tractor by a certificate that it has signed itself.

// The files in a tractor's data folder that guard its API.
const (
	APITokenFile       = "api-token"
	APIKeyFile         = "api-key.pem"
	APICertificateFile = "api.crt"
)

const (
	// TractorName is in every tractor's own certificate, whatever its address.
	TractorName = "tractor.tessel.internal"
	// onBoardHandshakesPerSecond leaves a small processor to the tractor's work.
	onBoardHandshakesPerSecond = 100
)

// apiTokenForm is a bearer token's, as in RFC 6750.
var apiTokenForm = regexp.MustCompile(`^[A-Za-z0-9._~+/-]{20,256}=*$`)

// ParseAPIToken reads a token's file as an editor may have saved it.
func ParseAPIToken(file []byte) (string, error) {
	token := strings.TrimSpace(string(withoutMark(file)))
	if !apiTokenForm.MatchString(token) {
		return "", errors.New("an API token is one line of 20 to 256 letters, digits and characters of ._~+/-")
	}
	return token, nil
}

// NewAPIKey returns the file of a tractor's own certificate, with its secret key.
func NewAPIKey(tractor string) ([]byte, error) {
	return create(&x509.Certificate{
		Subject: pkix.Name{CommonName: tractor}, DNSNames: []string{TractorName}, BasicConstraintsValid: true,
		// RFC 5280 gives this last second to a certificate that never expires.
		NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}, nil)
}

// ParseAPIKey reads what NewAPIKey returned. Its signature shows any damage.
func ParseAPIKey(file []byte) (tls.Certificate, error) {
	own, _, err := parseFile(file)
	if err != nil {
		return own, err
	}
	return own, own.Leaf.CheckSignature(own.Leaf.SignatureAlgorithm, own.Leaf.RawTBSCertificate, own.Leaf.Signature)
}

// OnBoard is what a tractor's API asks of its callers, and shows them.
type OnBoard struct {
	token      string
	own        tls.Certificate
	handshakes *rate.Limiter
}

// NewOnBoard takes what ParseAPIToken and ParseAPIKey returned.
func NewOnBoard(token string, own tls.Certificate) *OnBoard {
	return &OnBoard{token, own, rate.NewLimiter(onBoardHandshakesPerSecond, onBoardHandshakesPerSecond)}
}

// Certificate returns the file by which callers know the tractor. It holds no secret.
func (b *OnBoard) Certificate() []byte { return encode(certificateBlock, b.own.Leaf.Raw) }

// Check judges the value of a call's Authorization header.
func (b *OnBoard) Check(authorization string) error {
	scheme, token, _ := strings.Cut(authorization, " ")
	switch {
	case !strings.EqualFold(scheme, "Bearer"):
		return fmt.Errorf("this tractor takes calls only with its API token, which is the file %s in its data folder", APITokenFile)
	case subtle.ConstantTimeCompare([]byte(strings.TrimSpace(token)), []byte(b.token)) != 1:
		return fmt.Errorf("that is not this tractor's API token, which is the file %s in its data folder", APITokenFile)
	}
	return nil
}

// Admit is the tractor's side of TLS.
func (b *OnBoard) Admit(ctx context.Context, raw net.Conn) (net.Conn, error) {
	turn, cancel := context.WithTimeout(ctx, handshakeQueue)
	defer cancel()
	if err := b.handshakes.Wait(turn); err != nil {
		return nil, err
	}
	return shakeHands(ctx, tls.Server(raw, &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{b.own}, NextProtos: apiProtocols}))
}

// GreetTractor is a caller's side of TLS, which only the tractor of a certificate's file can answer. It closes raw if that fails.
func GreetTractor(ctx context.Context, raw net.Conn, certificate []byte) (net.Conn, error) {
	certificates, err := parseCertificates(certificate)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("the tractor's certificate: %w", err), raw.Close())
	}
	trusted := x509.NewCertPool()
	trusted.AddCert(certificates[0])
	return shakeHands(ctx, tls.Client(raw, &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: trusted, ServerName: TractorName}))
}

func shakeHands(ctx context.Context, c *tls.Conn) (net.Conn, error) {
	if err := c.HandshakeContext(ctx); err != nil {
		_ = c.NetConn().Close()
		return nil, fmt.Errorf("TLS handshake: %w", err)
	}
	return abruptConn{c}, nil
}

// abruptConn closes as a Conn does.
type abruptConn struct{ *tls.Conn }

func (c abruptConn) Close() error { return c.NetConn().Close() }
