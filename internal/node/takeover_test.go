package node_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

func TestATakeoverIsOneEntryAndTheFirstStepTheNext(t *testing.T) {
	for name, earlier := range map[string]func(s *nodetest.Site, server string){
		"at first": func(*nodetest.Site, string) {},
		"after the others have restarted": func(s *nodetest.Site, server string) {
			s.Kill(server)
			s.Start(server)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// It ends before the first comparison of a slice, which is an entry too.
			synctest.Test(t, func(t *testing.T) {
				s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
				s.Adjust = func(cfg *node.Config) { cfg.Shards = 1 }
				c := s.Found().Client()
				send := func() {
					_, err := c.Send(t.Context(), nodetest.Append("s/log/a", "e"))
					require.NoError(t, err)
				}
				send()
				leader := s.AwaitHealth().Shards[0].Leader
				var survivor *node.Process
				for _, server := range s.Servers() {
					if server != leader {
						earlier(s, server)
						time.Sleep(time.Second)
						survivor = s.Running[server]
					}
				}
				before := survivor.Applied(0)
				s.Net.Kill(leader)
				send() // It goes to the dead leader first, and so is a retry.
				time.Sleep(100 * time.Millisecond)
				require.EqualValues(t, 3, survivor.Applied(0)-before, "Raft's empty entry, the takeover and the step")
			})
		})
	}
}
