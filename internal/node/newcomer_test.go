package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

func addServer(s *nodetest.Site, name string) {
	s.Start(name)
	s.Await(name+" to join", func(status *tesselv1.SiteStatus) bool {
		return nodetest.Host(status, name).GetState() == tesselv1.ServerState_ACTIVE
	})
	time.Sleep(3 * time.Second)
}

func removeAll(t *testing.T, s *nodetest.Site, names ...string) {
	for _, name := range names {
		remove(t, s, name)
	}
	for _, name := range names {
		awaitRemoved(s, name)
	}
	s.AwaitHealth()
	save(t, s.Client(), "after", precious)
}

func TestAServerThatNeverMetADeadOneOrItsDeadReplacementTakesOver(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		s.Kill("s1")
		addServer(s, "s4")
		s.Kill("s4")
		addServer(s, "s5")
		removeAll(t, s, "s1", "s4")
	})
}

func TestAServerThatNeverMetADeadReplicaOrADeadWitnessHoldsUpNoRepair(t *testing.T) {
	inSiteOfFive(t, 1, func(t *testing.T, s *nodetest.Site, replicas, witnesses []string) {
		s.Kill(replicas[1], witnesses[0])
		addServer(s, "s6")
		addServer(s, "s7")
		removeAll(t, s, replicas[1], witnesses[0])
	})
}

// The power goes as soon as a status that has the new servers is clean.
func TestASiteThatHasGrownToSixIsWellOnlyOnceItCanRestartWithoutAServer(t *testing.T) {
	for dead := range 6 {
		t.Run(fmt.Sprint("without s", dead+1), func(t *testing.T) {
			inSite(t, 4, func(t *testing.T, s *nodetest.Site) {
				s.Start("s5", "s6")
				admin := s.Client().Admin()
				for end := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
					status, err := admin.GetSite(t.Context(), new(tesselv1.GetSiteRequest))
					joined := func(name string) bool { return nodetest.Host(status, name).GetState() == tesselv1.ServerState_ACTIVE }
					if err == nil && len(status.Problems) == 0 && joined("s5") && joined("s6") {
						break
					}
					require.True(t, time.Now().Before(end), status)
				}
				all := s.Servers()
				s.Kill(all...)
				s.Start(slices.Delete(all, dead, dead+1)...)
				time.Sleep(5 * time.Second)
				status := s.Await("a status", func(*tesselv1.SiteStatus) bool { return true })
				for _, group := range append(status.Shards, status.Control) {
					require.NotEmpty(t, group.Leader, status.Problems)
				}
			})
		})
	}
}
