package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

// deploy/alerts.yml pages on "min by (site) (tessel_shards_degraded) > 0".
func TestTheDegradedAlertFiresWhileAServerIsCutOff(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		isolate(s, "s3")
		time.Sleep(5 * time.Second)
		var lines []string
		for _, name := range s.Servers() {
			_, body := get(t, s, "http://"+name+":2/metrics")
			for line := range strings.Lines(body) {
				if strings.HasPrefix(line, "tessel_shards_degraded") || strings.HasPrefix(line, "tessel_shards_leaderless") {
					lines = append(lines, name+" "+strings.TrimSpace(line))
				}
			}
		}
		require.NotContains(t, fmt.Sprint(lines), "degraded 0", "every shard has two copies")
	})
}

func TestAServerWithNoMapSilencesNoAlert(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		s.Kill("s1", "s2", "s3")
		s.Disks["s1"] = vfs.NewCrashableMem()
		s.Start("s1")
		time.Sleep(5 * time.Second)
		_, body := get(t, s, "http://s1:2/metrics")
		require.NotRegexp(t, `(?m)^tessel_(shards_leaderless|shards_degraded|servers_silent|backup_age_seconds)`, body)
		require.Contains(t, body, "tessel_site_unknown 1")
	})
}
