// Package pkitest issues credentials for tests.
package pkitest

import (
	"io"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

// Life is how long the credentials last.
const Life = 90 * 24 * time.Hour

// Authority is a cluster's, with its list of revocations.
type Authority struct {
	*pki.Authority
	t    testing.TB
	list []byte
}

// New makes an authority. In a synctest bubble, its credentials are good only in that bubble.
func New(t testing.TB) *Authority {
	file, err := pki.NewAuthority("test", time.Now())
	require.NoError(t, err)
	a := &Authority{t: t}
	a.Authority, err = pki.ParseAuthority(file)
	require.NoError(t, err)
	a.Revoke()
	return a
}

// Issue returns a credential.
func (a *Authority) Issue(id pki.Identity) []byte {
	file, err := a.Authority.Issue(id, []string{"127.0.0.1"}, time.Now(), Life)
	require.NoError(a.t, err)
	return file
}

// Revoke adds to the list, which no process sees until it is installed.
func (a *Authority) Revoke(credentials ...[]byte) {
	var err error
	a.list, err = a.Authority.Revoke(a.list, time.Now(), credentials...)
	require.NoError(a.t, err)
}

// List returns the present list.
func (a *Authority) List() []byte { return a.list }

// Install puts the present list on a disk, and the credential too unless it is nil.
func (a *Authority) Install(disk vfs.FS, credential []byte) pki.Files {
	files := pki.Files{Credential: "/credential.pem", Revocations: "/revocations.pem"}
	if credential != nil {
		Write(a.t, disk, files.Credential, credential)
	}
	Write(a.t, disk, files.Revocations, a.list)
	return files
}

// Keys loads a credential from a disk of its own.
func (a *Authority) Keys(credential []byte) *pki.Keys {
	machine := env.Env{FS: vfs.NewMem(), Clock: env.Real().Clock}
	keys, err := pki.Load(machine, a.Install(machine.FS, credential))
	require.NoError(a.t, err)
	return keys
}

// File returns the path of a credential on the real disk, for a client.
func File(t testing.TB, credential []byte) string {
	path := filepath.Join(t.TempDir(), "credential.pem")
	Write(t, vfs.Default, path, credential)
	return path
}

// Write replaces a file.
func Write(t testing.TB, disk vfs.FS, path string, content []byte) {
	file, err := disk.Create(path+".new", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(slices.Clone(content))
	require.NoError(t, err)
	require.NoError(t, file.Close())
	require.NoError(t, disk.Rename(path+".new", path))
}

// Read returns a file's content.
func Read(t testing.TB, disk vfs.FS, path string) []byte {
	file, err := disk.Open(path)
	require.NoError(t, err)
	defer file.Close()
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	return content
}
