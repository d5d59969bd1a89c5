package gateway_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/gateway"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

func TestOnlyKnownHostNamesAreAnswered(t *testing.T) {
	w := newWeb(t, func(config *gateway.Config) {
		config.Addresses, config.Hosts = []string{"s1.yard.example:7411"}, []string{"tessel.example"}
	})
	w.site.Run(&tesselv1.SendRequest{Subject: tractor, RequestId: "1"})
	// A page that has pointed its name here sends no Origin with a read.
	for _, host := range []string{"rebound.test", "rebound.test:7411", "localhost.rebound.test", "127.0.0.1.rebound.test", "x.tessel.example"} {
		for _, path := range []string{"/v1/journal/" + tractor, "/v1/follow/" + tractor, "/v1/feed", "/v1/subjects", "/"} {
			got := w.do("GET "+path, "", "Host", host)
			w.requireError(got, http.StatusForbidden, refusal.Forbidden)
			require.Contains(t, got.body, "api_hosts")
		}
		require.Equal(t, http.StatusOK, w.do("GET /healthz", "", "Host", host).status)
	}
	for _, host := range []string{"localhost:1", "yard.localhost", "10.0.0.1:7411", "[::1]:7411", "s1.yard.example", "Tessel.Example.:8080"} {
		require.Equal(t, http.StatusOK, w.do("GET /v1/journal/"+tractor, "", "Host", host).status, host)
	}
}

func TestAPageThatAProxyPublishesMayCall(t *testing.T) {
	w := newWeb(t, func(config *gateway.Config) { config.Hosts = []string{"tessel.example:8080"} })
	send := func(headers ...string) int {
		return w.do("POST /v1/subjects/"+tractor, `{"command":"c"}`, headers...).status
	}
	require.Equal(t, http.StatusOK, send("Origin", "http://tessel.example:8080"), "the proxy replaces Host")
	require.Equal(t, http.StatusOK, send("Origin", "http://tessel.example:8080", "Host", "tessel.example"), "the proxy drops the port")
	require.Equal(t, http.StatusForbidden, send("Origin", "http://tessel.example:9090"))
	require.Equal(t, http.StatusForbidden, send("Origin", "http://tessel.example:8080", "Sec-Fetch-Site", "cross-site"))
}
