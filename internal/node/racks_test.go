package node_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

func TestASiteOnThreeRacksSavesWithoutAnyOne(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		racks := [][]string{{"s1", "s4", "s5"}, {"s2", "s6"}, {"s3", "s7"}}
		labels := map[string]string{}
		for i, rack := range racks {
			for _, name := range rack {
				labels[name] = fmt.Sprint("rack", i)
			}
		}
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 7)
		s.Adjust = func(cfg *node.Config) { cfg.Rack = labels[cfg.Name] }
		s.Found()
		for _, rack := range racks {
			time.Sleep(15 * time.Second) // for replicas and witnesses to come to rest
			s.AwaitHealth()
			s.Kill(rack...)
			c := s.Client()
			for i := range 8 * nodetest.Shards {
				_, err := trySend(t, c, fmt.Sprint("s/log/", i), "saved", 10*time.Second)
				require.NoError(t, err, "without %v", rack)
			}
			s.Start(rack...)
		}
	})
}

// A rack holds two of most groups' five servers, so even a shard that keeps its leader must stop waiting for a fourth.
func TestABusyRackThatIsCutOffCostsOneWaitForAFourthServer(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 9)
		s.Adjust = func(cfg *node.Config) { cfg.Rack = fmt.Sprint("rack", (cfg.Name[1]-'1')/3) }
		s.Found()
		time.Sleep(12 * time.Second)
		load := s.StartLoad(24, 5*time.Millisecond)
		time.Sleep(500 * time.Millisecond)
		for _, name := range []string{"s1", "s2", "s3"} {
			s.Net.CutBoth(name, fault.Anyone)
		}
		time.Sleep(400 * time.Millisecond)
		away := load.Verify()
		t.Log(away)
		require.Less(t, away, 100*time.Millisecond, "a failover, and two polls until a spare is the fourth server")
	})
}
