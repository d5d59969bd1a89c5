package gateway_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/refusal"
)

func TestTheConsoleIsServedUnderItsPolicy(t *testing.T) {
	w := newWeb(t)
	for path, contentType := range map[string]string{
		"/": "text/html", "/console/main.js": "text/javascript", "/console/style.css": "text/css", "/console/icon.svg": "image/svg+xml",
	} {
		got := w.do("GET "+path, "")
		require.Equal(t, http.StatusOK, got.status, path)
		require.Contains(t, got.header.Get("Content-Type"), contentType)
		require.Contains(t, got.header.Get("Content-Security-Policy"), "default-src 'none'")
	}
	for _, path := range []string{"/console/missing.js", "/console/", "/console/..%2Fconsole.go"} {
		w.requireError(w.do("GET "+path, ""), http.StatusNotFound, refusal.NotFound)
	}
}

func TestAnotherSiteMayLinkToTheConsoleAndNoMore(t *testing.T) {
	w := newWeb(t)
	from := func(line, destination string) httpReply {
		return w.do(line, "", "Sec-Fetch-Site", "cross-site", "Sec-Fetch-Dest", destination)
	}
	require.Equal(t, http.StatusOK, from("GET /", "document").status)
	w.requireError(from("GET /", "iframe"), http.StatusForbidden, refusal.Forbidden)
	w.requireError(from("GET /v1/subjects", "document"), http.StatusForbidden, refusal.Forbidden)
}
