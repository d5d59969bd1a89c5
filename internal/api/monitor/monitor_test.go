package monitor_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/api/monitor"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

func TestIdleCallersHoldUpNoProbeOrScrape(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := fault.NewMemNetwork(1, time.Millisecond, time.Millisecond)
		stop, err := monitor.Serve(network.Boot("host"), "host:1", monitor.Config{Metrics: monitor.Text(func() []monitor.Metric {
			return []monitor.Metric{{Name: "n", Help: "A name.", Labels: []string{"a", "b"}, Samples: []monitor.Sample{{Labels: []string{"\"\\\n", "é"}, Value: 1.5}}}}
		})})
		require.NoError(t, err)
		defer stop()
		caller := network.Boot("caller")
		for range 100 {
			idle, err := caller.Dial(t.Context(), "host:1")
			require.NoError(t, err)
			t.Cleanup(func() { _ = idle.Close() })
		}
		dial := func(ctx context.Context, _, address string) (net.Conn, error) { return caller.Dial(ctx, address) }
		client := &http.Client{Transport: &http.Transport{DialContext: dial}, Timeout: 100 * time.Millisecond}
		for path, want := range map[string]string{
			"/healthz": `{"status":"ok"}` + "\n",
			"/metrics": "# HELP n A name.\n# TYPE n gauge\n" + `n{a="\"\\\n",b="é"} 1.5` + "\n",
		} {
			response, err := client.Get("http://host:1" + path)
			require.NoError(t, err)
			body, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, want, string(body))
		}
	})
}
