package node_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/node"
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

func TestEachKindIsCountedOnTheHostThatRunsIt(t *testing.T) {
	box := tessel.Define[struct{}]("box")
	lift := tessel.Action(box, "lift", func(*tessel.Decision, struct{}, tessel.Outcome[string]) {})
	order := tessel.Command(box, "order", func(d *tessel.Decision, _ struct{}, endings []string) error {
		for _, ending := range endings {
			lift.Owe(d, ending)
		}
		if endings == nil {
			panic("as asked")
		}
		return nil
	})
	bound, err := box.Bind(lift.With(tessel.Performer[string]{Do: func(_ context.Context, call tessel.Call[string]) ([]byte, error) {
		return nil, map[string]error{"fails": tessel.Failed(io.EOF), "breaks": io.EOF}[call.Payload]
	}}))
	require.NoError(t, err)
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		s.Adjust = func(cfg *node.Config) {
			if cfg.MetricsListen = cfg.Name + ":3"; cfg.Name == "w" {
				cfg.DataDir, cfg.Kinds = "", []kind.Hosted{bound.Hosted()}
			}
		}
		s.Kill("s1", "s2", "s3")
		s.Start("w")
		requireStatus := func(url string, want int) {
			status, body := get(t, s, "http://"+url)
			require.Equal(t, want, status, "%s: %s", url, body)
		}
		requireStatus("w:3/healthz", http.StatusOK)
		requireStatus("w:3/readyz", http.StatusServiceUnavailable)
		s.Start("s1", "s2", "s3")
		s.AwaitHealth()
		time.Sleep(5 * time.Second)
		for _, url := range []string{"w:3/readyz", "s1:3/readyz", "s1:3/safe-to-stop"} {
			requireStatus(url, http.StatusOK)
		}
		requireStatus("s1:3/debug/pprof/heap", http.StatusNotFound)

		c := s.Client()
		_, _, err := order.Send(t.Context(), c, "s/box/a", []string{"ends", "ends", "ends", "fails", "fails", "breaks"})
		require.NoError(t, err)
		_, _, err = order.Send(t.Context(), c, "s/box/b", nil)
		require.Error(t, err)
		time.Sleep(time.Second)
		_, page := get(t, s, "http://w:3/metrics")
		for name, count := range map[string]int{
			"commitments_opened": 6, "commitments_fulfilled": 3, "commitments_cancelled": 2, "commitments_doubted": 1, "handler_failures": 1,
		} {
			require.Contains(t, page, fmt.Sprintf("\ntessel_kind_%s_total{kind=\"box\"} %d\n", name, count))
		}
		require.Contains(t, page, "\ntessel_kind_steps_total{kind=\"box\"} "+regexp.MustCompile(`\ntessel_steps_total (\d+\n)`).FindStringSubmatch(page)[1])
		_, page = get(t, s, "http://s1:3/metrics")
		require.Contains(t, page, "\ntessel_kind_steps_total{kind=\"log\"} 0\n")
		require.Contains(t, page, "\ntessel_requests_unsaved_total{code=\"disk_full\",status=\"refused\"} 0\n", "or rate would miss a first burst")

		s.Kill("s2")
		time.Sleep(5 * time.Second)
		requireStatus("s1:3/safe-to-stop", http.StatusServiceUnavailable)
	})
}
