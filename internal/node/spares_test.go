package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/placement"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

// Some shards keep a leader and a majority, and lack only a spare.
func TestASiteOfSixThatLosesThreeGoesOnOnceTheyAreAbandoned(t *testing.T) {
	longtest.Only(t)
	for _, dead := range [][]string{{"s1", "s3", "s5"}, {"s2", "s4", "s6"}, {"s1", "s4", "s5"}, {"s3", "s4", "s6"}} {
		t.Run(fmt.Sprint(dead), func(t *testing.T) {
			inSite(t, 6, func(t *testing.T, s *nodetest.Site) {
				time.Sleep(20 * time.Second)
				s.AwaitHealth()
				s.Kill(dead...)
				time.Sleep(5 * time.Second)
				_, err := abandon(t, s, true, dead...)
				require.NoError(t, err)
				s.CloseLoss()
				s.AllowUndated()
				savedLoad(s)
			})
		})
	}
}

// The tests in outage_test.go demand these cases of an unfinished site, where four of five go on unasked.
func TestAPowerCutDuringARepairOfFiveNeedsAtMostAnAbandonmentThatLosesNothing(t *testing.T) {
	longtest.Only(t)
	cuts := map[string]func(t *testing.T, s *nodetest.Site, replicas, witnesses []string) (dead string){
		"both witnesses stand in, and a replica stays dead": func(_ *testing.T, s *nodetest.Site, replicas, _ []string) string {
			standIn(s, replicas[:2])
			restartAll(s)
			s.Start(replicas[1])
			return replicas[0]
		},
		"both witnesses stand in, and one dies": func(_ *testing.T, s *nodetest.Site, replicas, witnesses []string) string {
			standIn(s, replicas[:2])
			s.Kill(s.Servers()...)
			s.Start(append(slices.Clone(replicas), witnesses[1])...)
			return witnesses[0]
		},
	}
	for after := time.Duration(0); after < 800*time.Millisecond; after += 100 * time.Millisecond {
		cuts[fmt.Sprint(after, " into the second of two removals")] = func(t *testing.T, s *nodetest.Site, replicas, _ []string) string {
			s.Kill(replicas[1])
			time.Sleep(2 * time.Second)
			remove(t, s, replicas[1])
			time.Sleep(5 * time.Second)
			remove(t, s, replicas[2])
			time.Sleep(after)
			restartAll(s)
			return replicas[1]
		}
	}
	for name, cut := range cuts {
		t.Run(name, func(t *testing.T) {
			inSiteOfFive(t, 1, func(t *testing.T, s *nodetest.Site, replicas, witnesses []string) {
				save(t, s.Client(), "before", precious)
				dead := cut(t, s, replicas, witnesses)
				if _, err := trySend(t, s.Client(), precious, "after", 20*time.Second); err != nil {
					awaitProblem(s, "waits for "+dead)
					_, err := s.Client().Admin().AbandonServers(t.Context(), &tesselv1.AbandonRequest{Servers: []string{dead}, Yes: true, NothingLost: true})
					require.NoError(t, err)
					save(t, s.Client(), "after that", precious)
				}
				require.Equal(t, 1, count(nodetest.Events(t, s.Client(), precious), "before"))
			})
		})
	}
}

func standIn(s *nodetest.Site, dead []string) {
	for _, name := range dead {
		s.Kill(name)
		time.Sleep(2 * placement.RepairAfter)
	}
}

// A site gains its spares with a sixth server, and loses them again.
func TestTwoServersMayDieWhileASiteGrowsToSixOrShrinksToFive(t *testing.T) {
	longtest.Only(t)
	for _, servers := range []int{5, 6} {
		for after := time.Duration(0); after < 2*time.Second; after += 400 * time.Millisecond {
			t.Run(fmt.Sprint("from ", servers, " after ", after), func(t *testing.T) {
				inSite(t, servers, func(t *testing.T, s *nodetest.Site) {
					time.Sleep(20 * time.Second)
					load := s.StartLoad(12, 200*time.Millisecond)
					if servers == 5 {
						s.Start("s6")
					} else {
						remove(t, s, "s6")
					}
					time.Sleep(after)
					s.Kill("s1", "s2")
					time.Sleep(10 * time.Second)
					s.Start("s1", "s2")
					s.AwaitHealth()
					load.Verify()
				})
			})
		}
	}
}
