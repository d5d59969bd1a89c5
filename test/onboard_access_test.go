package test

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/cli"
	"github.com/tessel-freight/tessel/internal/cli/devcluster"
	"github.com/tessel-freight/tessel/internal/pki"
)

func apiToken(t testing.TB, tractor *devcluster.Tractor) string {
	file, err := os.ReadFile(tractor.TokenFile)
	require.NoError(t, err)
	return strings.TrimSpace(string(file))
}

func TestATractorTakesNoCallWithoutItsToken(t *testing.T) {
	s := startSiteWith(t, nil)
	tractor, err := s.AddTractor("t1", 0, nil)
	require.NoError(t, err)
	require.NoError(t, tractor.AwaitHolding(t.Context()))
	data := filepath.Dir(tractor.TokenFile)
	for _, name := range []string{pki.APITokenFile, pki.APIKeyFile} {
		info, err := os.Stat(filepath.Join(data, name))
		require.NoError(t, err)
		require.Equal(t, os.FileMode(0o600), info.Mode(), name)
	}

	status := func(method, path, token string) int {
		request, err := http.NewRequestWithContext(t.Context(), method, "http://"+tractor.API+path, nil)
		require.NoError(t, err)
		if token != "" {
			request.Header.Set("Authorization", "Bearer "+token)
		}
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		_, _ = io.Copy(io.Discard, response.Body)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	for _, call := range []string{
		"POST /v1/subjects/" + tractor.Subject, "POST /v1/commitments/cancel", "POST /v1/commitments/report", "GET /v1/subjects/" + tractor.Subject,
		"GET /v1/follow/" + tractor.Subject, "GET /console/place.json", "GET /console/../v1/site", "POST /", "GET /metrics", "GET /debug/pprof/heap",
	} {
		method, path, _ := strings.Cut(call, " ")
		require.Equal(t, http.StatusUnauthorized, status(method, path, ""), call)
		require.Equal(t, http.StatusUnauthorized, status(method, path, apiToken(t, tractor)+"A"), call)
	}
	for _, path := range []string{"/healthz", "/readyz", "/", "/console/main.js"} {
		require.Equal(t, http.StatusOK, status(http.MethodGet, path, ""), path)
	}
	require.Equal(t, http.StatusOK, status(http.MethodGet, "/console/place.json", apiToken(t, tractor)))

	send := func(flags ...string) string {
		var out strings.Builder
		cli.Run(t.Context(), append([]string{"subject", "send", tractor.Subject, "append", `{"events":[{"type":"moved"}]}`, "--server", tractor.API, "--timeout", "1m"}, flags...), nil, &out, &out)
		return out.String()
	}
	require.Contains(t, send(), "only with its API token")
	require.Contains(t, send("--api-token-file", tractor.TokenFile+".typo"), "no such file")
	saved := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(saved, []byte("\uFEFF"+apiToken(t, tractor)+" \r\n"), 0o600))
	require.Regexp(t, "status +(saved|provisional)", send("--api-token-file", saved))
	require.Regexp(t, "status +(saved|provisional)", send("--api-token-file", saved, "--api-certificate", filepath.Join(data, pki.APICertificateFile)))
}
