package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"math/big"
	"slices"
	"strings"
	"time"
)

const (
	certificateBlock = "CERTIFICATE"
	keyBlock         = "PRIVATE KEY"
	revocationsBlock = "X509 CRL"
)

// parseFile reads a certificate with its key, and the authorities that follow it.
func parseFile(file []byte) (own tls.Certificate, authorities []*x509.Certificate, err error) {
	certificates, err := parseCertificates(file)
	if err != nil {
		return own, nil, err
	}
	own, err = tls.X509KeyPair(encode(certificateBlock, certificates[0].Raw), file)
	own.Leaf = certificates[0]
	return own, certificates[1:], err
}

func parseCertificates(file []byte) (certificates []*x509.Certificate, _ error) {
	for block, rest := pem.Decode(withoutMark(file)); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == certificateBlock {
			certificate, err := x509.ParseCertificate(block.Bytes)
			if err != nil {
				return nil, err
			}
			certificates = append(certificates, certificate)
		}
	}
	if len(certificates) == 0 {
		return nil, errors.New("it holds no certificate in PEM form")
	}
	return certificates, nil
}

func parseRevocations(file []byte, authorities []*x509.Certificate) (*x509.RevocationList, error) {
	block, _ := pem.Decode(withoutMark(file))
	if block == nil || block.Type != revocationsBlock {
		return nil, errors.New("it is not a list of revocations in PEM form")
	}
	list, err := x509.ParseRevocationList(block.Bytes)
	if err != nil {
		return nil, err
	}
	if list.Number == nil || !slices.ContainsFunc(authorities, func(a *x509.Certificate) bool { return list.CheckSignatureFrom(a) == nil }) {
		return nil, errForeignList
	}
	return list, nil
}

// Summary is what a credential says in public.
type Summary struct {
	Identity
	Cluster, Serial string
	Expires         time.Time
	// Hosts are a server's names and addresses.
	Hosts []string
	// Certificate holds no secret, and is enough to revoke the credential.
	Certificate []byte
}

// Summarize reads a credential or its certificate, without checking who signed it.
func Summarize(file []byte) (Summary, error) {
	certificates, err := parseCertificates(file)
	if err != nil {
		return Summary{}, err
	}
	leaf := certificates[0]
	s := Summary{
		Cluster: strings.Join(leaf.Subject.Organization, " "), Serial: serialOf(leaf.SerialNumber), Expires: leaf.NotAfter,
		Hosts: leaf.DNSNames, Certificate: encode(certificateBlock, leaf.Raw),
	}
	for _, ip := range leaf.IPAddresses {
		s.Hosts = append(s.Hosts, ip.String())
	}
	s.Identity, err = identityOf(leaf)
	return s, err
}

func serialOf(number *big.Int) string { return number.Text(16) }

func serialsIn(list *x509.RevocationList) map[string]bool {
	serials := map[string]bool{}
	for _, entry := range list.RevokedCertificateEntries {
		serials[serialOf(entry.SerialNumber)] = true
	}
	return serials
}

// withoutMark drops the byte order mark that some editors add, which would hide the first block.
func withoutMark(file []byte) []byte { return bytes.TrimPrefix(file, []byte("\uFEFF")) }

var errForeignList = errors.New("the list of revocations is not signed by this cluster's authority")
