//go:build long

package conformance

import (
	"crypto/tls"
	"fmt"
	"io"
	"log"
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

func TestACallerLeavesAServerWhoseCredentialHasExpired(t *testing.T) {
	if *caller == "" {
		t.Skip("client.TestALinkEndsWhenItsServersCredentialExpires tries the Go client")
	}
	authority, id := pkitest.New(t), pki.Identity{Role: pki.Server, Site: "yard", Name: "s1"}
	sound := startSite(t, func(c *gateway.Config) { c.Keys = authority.Keys(authority.Issue(id)) })
	brief, err := authority.Authority.Issue(id, nil, time.Now(), 20*time.Second)
	require.NoError(t, err)
	pair, err := tls.X509KeyPair(brief, brief)
	require.NoError(t, err)
	var requests atomic.Int32
	expiring := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		requests.Add(1)
		w.WriteHeader(http.StatusServiceUnavailable)
		fmt.Fprint(w, `{"code": "overloaded", "reason": "try the other", "retry_after_ms": 1}`)
	}))
	expiring.TLS, expiring.Config.ErrorLog = &tls.Config{Certificates: []tls.Certificate{pair}}, log.New(io.Discard, "", 0)
	expiring.StartTLS()
	defer expiring.Close()

	t.Setenv("TESSEL_CREDENTIAL", pkitest.File(t, authority.Issue(pki.Identity{Role: pki.Send, Name: "kim"})))
	send := startSender(t, sound.Addr().String()+","+expiring.Listener.Addr().String())
	sendUntil := func(end time.Time) (reached int32) {
		for more := true; more; more = time.Now().Before(end) {
			sound.script("overloaded SAVED")
			require.Equal(t, "SAVED", send(false))
			time.Sleep(200 * time.Millisecond)
		}
		return requests.Swap(0)
	}
	require.Positive(t, sendUntil(pair.Leaf.NotAfter.Add(3*time.Second)))
	require.Zero(t, sendUntil(time.Now().Add(time.Second)))
}
