// Package ca keeps a cluster's folder: its authority, a record of the
// credentials that it has issued, its list of revocations, and the servers' files.
package ca

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/platform/atomicfile"
)

// The files of a cluster's folder.
const (
	AuthorityFile   = "authority.pem"
	CertificateFile = "ca.crt"
	RevocationsFile = pki.RevocationsFile
	OperatorFile    = "operator.pem"
	// issuedDir has the certificate of every credential, so that one can be revoked after it is lost.
	issuedDir = "issued"

	// DefaultLife is how long a credential lasts.
	DefaultLife = 730 * 24 * time.Hour

	secret fs.FileMode = 0o600
	public fs.FileMode = 0o644
)

// Issuer is an open folder.
type Issuer struct {
	Dir       string
	authority *pki.Authority
}

// Create makes a new authority in a folder that is new or empty.
func Create(dir, cluster string) (*Issuer, error) {
	if entries, _ := os.ReadDir(filepath.Clean(dir)); len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty, and nothing in it will be overwritten", filepath.Clean(dir))
	}
	file, err := pki.NewAuthority(cluster, time.Now())
	if err == nil {
		err = atomicfile.MakeDir(filepath.Join(dir, issuedDir))
	}
	if err == nil {
		err = writeNew(filepath.Join(dir, AuthorityFile), file, secret)
	}
	if err != nil {
		return nil, err
	}
	i, err := Open(dir)
	if err != nil {
		return nil, err
	}
	list, err := i.authority.Revoke(nil, time.Now())
	if err != nil {
		return nil, err
	}
	return i, errors.Join(writeNew(i.Path(RevocationsFile), list, public), writeNew(i.Path(CertificateFile), i.authority.Certificate(), public))
}

// Open reads a folder's authority.
func Open(dir string) (*Issuer, error) {
	i := &Issuer{Dir: dir}
	file, err := os.ReadFile(i.Path(AuthorityFile))
	if err == nil {
		i.authority, err = pki.ParseAuthority(file)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not a cluster's folder: %w", dir, err)
	}
	return i, nil
}

// Path is that of a file in the folder.
func (i *Issuer) Path(parts ...string) string { return filepath.Join(i.Dir, filepath.Join(parts...)) }

// Issue writes a credential to a new file.
func (i *Issuer) Issue(path string, id pki.Identity, hosts []string, life time.Duration) (pki.Summary, error) {
	file, err := i.authority.Issue(id, hosts, time.Now(), life)
	if err != nil {
		return pki.Summary{}, err
	}
	summary, err := pki.Summarize(file)
	if err != nil {
		return summary, err
	}
	// The record comes first, so that there is no credential that cannot be revoked.
	record := i.Path(issuedDir, summary.Serial+".crt")
	if err := writeNew(record, summary.Certificate, public); err != nil {
		return summary, err
	}
	if err := writeNew(path, file, secret); err != nil {
		return summary, errors.Join(err, os.Remove(record))
	}
	return summary, nil
}

// Record is a credential that was issued.
type Record struct {
	pki.Summary
	Revoked bool
}

// Issued lists every credential that the authority has issued.
func (i *Issuer) Issued() (records []Record, _ error) {
	list, err := os.ReadFile(i.Path(RevocationsFile))
	if err != nil {
		return nil, err
	}
	revoked, err := i.authority.Revoked(list)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", i.Path(RevocationsFile), err)
	}
	entries, err := os.ReadDir(i.Path(issuedDir))
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".crt" {
			continue
		}
		summary, err := Read(i.Path(issuedDir, entry.Name()))
		if err != nil {
			return nil, err
		}
		records = append(records, Record{summary, revoked[summary.Serial]})
	}
	return records, err
}

// Read says what a credential's file holds.
func Read(path string) (pki.Summary, error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return pki.Summary{}, err
	}
	summary, err := pki.Summarize(file)
	if err != nil {
		return summary, fmt.Errorf("%s: %w", path, err)
	}
	return summary, nil
}

// Revoke adds credentials to the list of revocations, and to its copies in the servers' folders.
func (i *Issuer) Revoke(credentials []pki.Summary) error {
	lock, err := vfs.Default.Lock(i.Path("revocations.lock"))
	if err != nil {
		return fmt.Errorf("another revocation is under way in %s, or it cannot be locked: %w", i.Dir, err)
	}
	defer lock.Close()
	list, err := os.ReadFile(i.Path(RevocationsFile))
	if err != nil || len(list) == 0 {
		return errors.Join(errors.New("without the present list, a new one would lose its revocations"), err)
	}
	var certificates [][]byte
	for _, credential := range credentials {
		certificates = append(certificates, credential.Certificate)
	}
	if list, err = i.authority.Revoke(list, time.Now(), certificates...); err != nil {
		return err
	}
	copies, err := fs.Glob(os.DirFS(i.Dir), "*/*/"+RevocationsFile)
	for _, path := range append([]string{RevocationsFile}, copies...) {
		err = errors.Join(err, atomicfile.Replace(i.Path(path), public, atomicfile.Bytes(list)))
	}
	return err
}

func writeNew(path string, content []byte, mode fs.FileMode) error {
	return atomicfile.Create(path, mode, atomicfile.Bytes(content))
}
