//go:build long

package conformance

import (
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/api/gateway"
	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/pki/pkitest"
)

func TestACallerLeavesAServerOnceASoundOneSaysThatItIsRevoked(t *testing.T) {
	if *caller == "" {
		t.Skip("node.TestClientsLearnOfARevokedServer tries the Go client")
	}
	authority := pkitest.New(t)
	server := func(name string) []byte {
		return authority.Issue(pki.Identity{Role: pki.Server, Site: "yard", Name: name})
	}
	own, stolen := server("s1"), server("s2")
	keys := authority.Keys(own)
	sound := startSite(t, func(c *gateway.Config) { c.Keys = keys })

	forger := *authority
	forger.Revoke(own)
	forged, _ := pem.Decode(forger.List())
	forged.Bytes[len(forged.Bytes)-1]++ // The signature ends it.
	var requests, lists atomic.Int32
	thief := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Tessel-Revocations", "2")
		if r.Method == http.MethodGet {
			lists.Add(1)
			_ = pem.Encode(w, forged)
			return
		}
		requests.Add(1)
		w.WriteHeader(http.StatusServiceUnavailable)
		fmt.Fprint(w, `{"code": "overloaded", "reason": "try the other", "retry_after_ms": 1}`)
	}))
	pair, err := tls.X509KeyPair(stolen, stolen)
	require.NoError(t, err)
	thief.TLS = &tls.Config{Certificates: []tls.Certificate{pair}}
	thief.StartTLS()
	defer thief.Close()

	t.Setenv("TESSEL_CREDENTIAL", pkitest.File(t, authority.Issue(pki.Identity{Role: pki.Send, Name: "kim"})))
	send := startSender(t, sound.Addr().String()+","+thief.Listener.Addr().String())
	reachesThief := func() bool {
		before := requests.Load()
		sound.script("overloaded SAVED")
		require.Equal(t, "SAVED", send(false))
		return requests.Load() > before
	}
	began := time.Now()
	for lists.Load() < 2 {
		require.True(t, reachesThief(), "and a forged list revokes nothing")
		require.Less(t, time.Since(began), patience, "no list was fetched")
	}
	authority.Revoke(stolen)
	keys.Learn(authority.List())
	for reachesThief() {
		require.Less(t, time.Since(began), patience, "the revoked server is still trusted")
	}
	for range 3 {
		require.False(t, reachesThief())
	}
}
