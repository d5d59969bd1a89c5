package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"math/big"
	"net"
	"slices"
	"time"
)

const (
	authorityLife = 30 * 365 * 24 * time.Hour
	// backdate lets a machine whose clock is behind accept a new certificate.
	backdate = 24 * time.Hour
	// serverName is in every server's certificate, for callers that check a name and dial an address that it does not list.
	serverName = "server.tessel.internal"
)

// Authority issues and revokes a cluster's credentials.
type Authority struct {
	certificate *x509.Certificate
	key         crypto.Signer
}

// NewAuthority returns the file of a new authority, which holds its secret key.
func NewAuthority(cluster string, now time.Time) ([]byte, error) {
	return create(&x509.Certificate{
		Subject:   pkix.Name{CommonName: "Tessel authority", Organization: []string{cluster}},
		NotBefore: now.Add(-backdate), NotAfter: now.Add(authorityLife),
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
		KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
	}, nil)
}

// ParseAuthority reads what NewAuthority returned.
func ParseAuthority(file []byte) (*Authority, error) {
	own, _, err := parseFile(file)
	if err != nil {
		return nil, err
	}
	key, signs := own.PrivateKey.(crypto.Signer)
	if !own.Leaf.IsCA || !signs {
		return nil, errors.New("it is a credential, not an authority")
	}
	return &Authority{own.Leaf, key}, nil
}

// Certificate returns the authority's public certificate.
func (a *Authority) Certificate() []byte { return encode(certificateBlock, a.certificate.Raw) }

// Issue returns a credential's file: its certificate, its secret key and the
// authority's certificate. hosts are the names and addresses at which callers
// that are not written in Go reach a server.
func (a *Authority) Issue(id Identity, hosts []string, now time.Time, life time.Duration) ([]byte, error) {
	if err := id.Check(); err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: id.Name, OrganizationalUnit: []string{string(id.Role)}, Organization: a.certificate.Subject.Organization},
		NotBefore: now.Add(-backdate), NotAfter: now.Add(life),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	template.URIs = append(template.URIs, id.uri())
	if id.Role == Server {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		template.DNSNames = []string{serverName}
		for _, host := range hosts {
			if ip := net.ParseIP(host); ip != nil {
				template.IPAddresses = append(template.IPAddresses, ip)
			} else {
				template.DNSNames = append(template.DNSNames, host)
			}
		}
	}
	file, err := create(template, a)
	if err != nil {
		return nil, err
	}
	return append(file, a.Certificate()...), nil
}

// Revoke returns a list of revocations with the certificates of some credentials added. list may be empty.
func (a *Authority) Revoke(list []byte, now time.Time, credentials ...[]byte) ([]byte, error) {
	next := &x509.RevocationList{Number: big.NewInt(1), ThisUpdate: now.Add(-backdate), NextUpdate: now.Add(authorityLife)}
	if len(list) > 0 {
		earlier, err := parseRevocations(list, []*x509.Certificate{a.certificate})
		if err != nil {
			return nil, err
		}
		next.Number.Add(next.Number, earlier.Number)
		next.RevokedCertificateEntries = earlier.RevokedCertificateEntries
	}
	for _, credential := range credentials {
		certificates, err := parseCertificates(credential)
		if err != nil {
			return nil, err
		}
		leaf := certificates[0]
		if leaf.IsCA || leaf.CheckSignatureFrom(a.certificate) != nil {
			return nil, errors.New("it is not a credential of this authority")
		}
		if !slices.ContainsFunc(next.RevokedCertificateEntries, func(e x509.RevocationListEntry) bool { return e.SerialNumber.Cmp(leaf.SerialNumber) == 0 }) {
			next.RevokedCertificateEntries = append(next.RevokedCertificateEntries, x509.RevocationListEntry{SerialNumber: leaf.SerialNumber, RevocationTime: now})
		}
	}
	der, err := x509.CreateRevocationList(rand.Reader, next, a.certificate, a.key)
	return encode(revocationsBlock, der), err
}

// Revoked returns the serials in a list of revocations.
func (a *Authority) Revoked(list []byte) (map[string]bool, error) {
	parsed, err := parseRevocations(list, []*x509.Certificate{a.certificate})
	if err != nil {
		return nil, err
	}
	return serialsIn(parsed), nil
}

// create makes a key and its certificate, which signs itself if there is no issuer.
func create(template *x509.Certificate, issuer *Authority) ([]byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	if issuer == nil {
		issuer = &Authority{template, key}
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer.certificate, key.Public(), issuer.key)
	if err != nil {
		return nil, err
	}
	secret, err := x509.MarshalPKCS8PrivateKey(key)
	return append(encode(certificateBlock, certificate), encode(keyBlock, secret)...), err
}

func encode(blockType string, der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: der})
}
