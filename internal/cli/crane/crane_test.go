package crane

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func start(t *testing.T) (c *Crane, post func(path, key, body string) string) {
	c, err := Start()
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.Close()) })
	return c, func(path, key, body string) string {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, c.URL+path, strings.NewReader(body))
		request.Header.Set("Idempotency-Key", key)
		response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
		if err != nil {
			return "hung up"
		}
		defer response.Body.Close()
		text, _ := io.ReadAll(response.Body)
		return response.Status[:4] + strings.TrimSpace(string(text))
	}
}

func TestCountsCallsAndClosesKeys(t *testing.T) {
	c, post := start(t)
	post("/move", "twice", "")
	require.Equal(t, `200 {"moved":true}`, post("/move", "twice", ""))
	require.Equal(t, `200 {"outcome":"done"}`, post("/check", "twice", ""))
	require.Equal(t, `200 {"outcome":"closed"}`, post("/check", "late", ""))
	require.Equal(t, "410 this key was closed", post("/move", "late", ""))
	require.Equal(t, "hung up", post("/move", "jam", `{"jam":true}`))
	require.Contains(t, post("/check", "jam", ""), "503")
	require.Equal(t, map[string]Record{"twice": {Calls: 2, Moved: true}, "late": {Calls: 1, Closed: true}, "jam": {Calls: 1, Jammed: true}}, c.Records())
}

func TestHoldWithholdsAnswersAndEvidence(t *testing.T) {
	c, post := start(t)
	c.Hold()
	answered := make(chan string, 1)
	go func() { answered <- post("/move", "k", "") }()
	require.Eventually(t, func() bool { return c.Records()["k"].Moved }, time.Minute, time.Millisecond)
	require.Contains(t, post("/check", "k", ""), "503")
	require.Empty(t, answered)
	c.Release()
	require.Contains(t, <-answered, "200")
	require.Contains(t, post("/check", "k", ""), "done")
}
