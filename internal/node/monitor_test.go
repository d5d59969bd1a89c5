package node_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

func get(t *testing.T, s *nodetest.Site, url string) (status int, body string) {
	dial := func(ctx context.Context, _, address string) (net.Conn, error) {
		return s.Net.Boot("client").Dial(ctx, address)
	}
	response, err := (&http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}).Get(url)
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(text)
}

func TestMetricsAndReadinessFollowASite(t *testing.T) {
	rules, err := os.ReadFile("../../deploy/alerts.yml")
	require.NoError(t, err)
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		s.Kill("s2", "s3")
		c := s.Client(client.WithGivenAddressesOnly())
		s.Start("s2", "s3")
		s.AwaitHealth()
		for range 5 {
			_, err := c.Send(t.Context(), nodetest.Append("s/log/a", "e"))
			require.NoError(t, err)
		}
		_, err := c.Send(t.Context(), nodetest.Append("s/log/a", ""))
		require.Error(t, err)

		_, page := get(t, s, "http://s1:2/metrics")
		for _, line := range []string{"tessel_requests_saved_total 5", `tessel_requests_unsaved_total{code="by_handler",status="refused"} 1`, "tessel_shards_degraded 0"} {
			require.Contains(t, page, "\n"+line+"\n")
		}
		for _, name := range regexp.MustCompile(`tessel_\w+`).FindAllString(string(rules), -1) {
			require.Regexp(t, "\n"+name+"[ {]", page, "an alert needs it")
		}

		s.Kill("s3")
		time.Sleep(2 * time.Second)
		_, page = get(t, s, "http://s1:2/metrics")
		require.Contains(t, page, "\ntessel_servers_silent 1\n")
		require.Contains(t, page, "\ntessel_shards_degraded 6\n")
		status, _ := get(t, s, "http://s1:2/readyz")
		require.Equal(t, http.StatusOK, status)

		s.Kill("s2")
		time.Sleep(5 * time.Second)
		status, why := get(t, s, "http://s1:2/readyz")
		require.Equal(t, http.StatusServiceUnavailable, status)
		require.Contains(t, why, "hears no shard's leader")
		status, _ = get(t, s, "http://s1:2/healthz")
		require.Equal(t, http.StatusOK, status)
	})
}
