package cli

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/version"
)

func TestAProbePassesOnlyOn200(t *testing.T) {
	var asked atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/moved" {
			http.Redirect(w, r, "/safe-to-stop", http.StatusFound)
		} else if asked.Add(1) < 3 {
			http.Error(w, "another server is away", http.StatusServiceUnavailable)
		}
	}))
	defer server.Close()
	probe := func(want int, args ...string) string {
		var out strings.Builder
		require.Equal(t, want, Run(t.Context(), append([]string{"probe"}, args...), nil, &out, &out))
		return out.String()
	}
	require.Contains(t, probe(exitFailed, server.URL+"/safe-to-stop"), "another server is away")
	probe(exitOK, server.URL+"/safe-to-stop", "--wait", "1h")
	require.EqualValues(t, 3, asked.Load())
	probe(exitFailed, server.URL+"/moved")
	require.Contains(t, probe(exitUsage, server.Listener.Addr().String()), "http://localhost")
}

func TestTheVersionNamesItsReleaseAndCommit(t *testing.T) {
	want := func(rest string) string { return fmt.Sprint(version.Current, rest) }
	checkout := &debug.BuildInfo{Main: debug.Module{Version: "(devel)"}, Settings: []debug.BuildSetting{
		{Key: "vcs.revision", Value: "0123456789abcdef0123"}, {Key: "vcs.modified", Value: "true"},
	}}
	require.Equal(t, want(", commit 0123456789ab-dirty"), describeBuild(checkout, "", ""))
	require.Equal(t, want(", release v0.7.0, commit abc"), describeBuild(checkout, "v0.7.0", "abc"))
	require.Equal(t, want(", commit abc"), describeBuild(checkout, "abc", "abc"))
	require.Equal(t, want(", release v0.7.0, commit unknown"), describeBuild(&debug.BuildInfo{Main: debug.Module{Version: "v0.7.0"}}, "", ""))
}
