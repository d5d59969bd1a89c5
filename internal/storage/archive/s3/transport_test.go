package s3_test

import (
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/storage/archive"
	"github.com/tessel-freight/tessel/internal/storage/archive/archivetest"
	"github.com/tessel-freight/tessel/internal/storage/archive/s3"
)

// openOverTLS opens a store whose server offers HTTP/2.
func openOverTLS(t *testing.T, serve http.HandlerFunc) archive.Store {
	server := httptest.NewUnstartedServer(serve)
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	authority := filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, os.WriteFile(authority, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	archivetest.Isolate(t)
	t.Setenv("AWS_CA_BUNDLE", authority)
	store, err := s3.Open(t.Context(), "s3://bucket?endpoint="+server.URL)
	require.NoError(t, err)
	return store
}

func TestACallThatWasGivenUpLeavesItsConnection(t *testing.T) {
	first, giveUp := context.WithCancel(t.Context())
	var silent atomic.Value
	store := openOverTLS(t, func(w http.ResponseWriter, r *http.Request) {
		if silent.CompareAndSwap(nil, r.RemoteAddr) {
			giveUp()
			<-r.Context().Done()
		} else if silent.Load() == r.RemoteAddr {
			http.Error(w, "this connection is dead", http.StatusForbidden)
		}
	})
	require.Error(t, store.Delete(first, "object"))
	require.NoError(t, store.Delete(t.Context(), "object"))
}

func TestABucketWithObjectLockTakesAnObject(t *testing.T) {
	store := openOverTLS(t, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if sum := md5.Sum(body); r.Header.Get("Content-MD5") != base64.StdEncoding.EncodeToString(sum[:]) {
			http.Error(w, "Object Lock needs a checksum", http.StatusBadRequest)
		}
	})
	require.NoError(t, store.Put(t.Context(), "object", archive.Bytes([]byte("a segment"))))
}
