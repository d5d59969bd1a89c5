package node_test

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/kind"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

func TestOnlyAHostWhoseProcessEndedCountsAgainstItsSubject(t *testing.T) {
	for name, fail := range map[string]func(*nodetest.Site, string){
		"cut off":   isolate,
		"power cut": func(s *nodetest.Site, host string) { s.Kill(host) },
		"killed":    func(s *nodetest.Site, host string) { s.Net.Kill(host) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var runs, suspicions atomic.Int32
			k := tessel.Define[int]("k")
			slow := tessel.Command(k, "slow", func(*tessel.Decision, int, int) error {
				if runs.Add(1) == 1 {
					time.Sleep(5 * time.Second)
				}
				return nil
			})
			tell := tessel.Command(k, "tell", func(d *tessel.Decision, _ int, _ int) error { slow.Tell(d, "s/k/b", 0); return nil })
			synctest.Test(t, func(t *testing.T) {
				s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
				s.Adjust = func(cfg *node.Config) {
					cfg.Shards, cfg.Kinds = 1, []kind.Hosted{k.Hosted()}
					cfg.Log = slog.New(logTrap{slog.DiscardHandler, "", func(message, _ string) {
						if strings.Contains(message, "may have died") {
							suspicions.Add(1)
						}
					}})
				}
				c := s.Found().Client()
				host := s.AwaitHealth().Shards[0].Leader
				_, _, err := tell.Send(t.Context(), c, "s/k/a", 0)
				require.NoError(t, err)
				time.Sleep(time.Second)
				require.EqualValues(t, 1, runs.Load())
				fail(s, host)
				time.Sleep(5 * time.Second)
				require.EqualValues(t, 2, runs.Load())
				require.Equal(t, name == "killed", suspicions.Load() > 0)
			})
		})
	}
}
