package pkitest

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"path/filepath"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

// APIToken is that of each tractor that InstallAccess has had. They share a key too, so their callers outlast a change of disks.
const APIToken = "the-token-of-the-tests-tractors"

var apiKey = sync.OnceValues(func() ([]byte, error) { return pki.NewAPIKey("any") })

func accessFiles(t testing.TB) map[string][]byte {
	key, err := apiKey()
	require.NoError(t, err)
	own, err := pki.ParseAPIKey(key)
	require.NoError(t, err)
	return map[string][]byte{pki.APITokenFile: []byte(APIToken), pki.APIKeyFile: key, pki.APICertificateFile: pki.NewOnBoard(APIToken, own).Certificate()}
}

// InstallAccess gives a tractor's data folder the files that guard its API, durably, unless it has a token.
func InstallAccess(t testing.TB, disk vfs.FS, dir string) {
	if _, err := disk.Stat(disk.PathJoin(dir, pki.APITokenFile)); err == nil {
		return
	}
	require.NoError(t, env.MakeDir(disk, dir, 0o700))
	for name, content := range accessFiles(t) {
		Write(t, disk, disk.PathJoin(dir, name), content)
		file, err := disk.OpenReadWrite(disk.PathJoin(dir, name), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		require.NoError(t, file.Sync())
		require.NoError(t, file.Close())
	}
	require.NoError(t, env.SyncDir(disk, dir))
}

// AccessFiles returns the paths of such a tractor's token and certificate on the real disk, for a client.
func AccessFiles(t testing.TB) (token, certificate string) {
	dir, files := t.TempDir(), accessFiles(t)
	token, certificate = filepath.Join(dir, pki.APITokenFile), filepath.Join(dir, pki.APICertificateFile)
	Write(t, vfs.Default, token, files[pki.APITokenFile])
	Write(t, vfs.Default, certificate, files[pki.APICertificateFile])
	return token, certificate
}

// AccessTLS trusts such a tractor.
func AccessTLS(t testing.TB) *tls.Config {
	trusted := x509.NewCertPool()
	require.True(t, trusted.AppendCertsFromPEM(accessFiles(t)[pki.APICertificateFile]))
	return &tls.Config{RootCAs: trusted, ServerName: pki.TractorName}
}

// AccessOptions let a plain gRPC client call such a tractor.
func AccessOptions(t testing.TB) []grpc.DialOption {
	return []grpc.DialOption{grpc.WithTransportCredentials(credentials.NewTLS(AccessTLS(t))), grpc.WithPerRPCCredentials(Bearer(APIToken))}
}

// Bearer is a token that gRPC sends with each call, with or without TLS.
type Bearer string

// GetRequestMetadata gives the header.
func (b Bearer) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{"authorization": "Bearer " + string(b)}, nil
}

// RequireTransportSecurity is false.
func (Bearer) RequireTransportSecurity() bool { return false }
