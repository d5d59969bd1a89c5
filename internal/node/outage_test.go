package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/cluster/placement"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

func abandonAndSave(t *testing.T, s *nodetest.Site, abandoned []string) {
	s.Kill(abandoned...)
	time.Sleep(2 * time.Second)
	_, err := abandon(t, s, true, abandoned...)
	require.NoError(t, err)
	save(t, s.Client(), "since", precious)
}

// reviveAbandoned abandons servers, and starts them after the survivors were switched off. A step that they acknowledge must last.
func reviveAbandoned(t *testing.T, s *nodetest.Site, abandoned []string, meanwhile ...func()) {
	reviveAbandonedAndThen(t, s, abandoned, func() { vouchForSurvivors(t, s) }, meanwhile...)
}

// reviveAbandonedAndThen runs goOn once the survivors have been back for a minute.
func reviveAbandonedAndThen(t *testing.T, s *nodetest.Site, abandoned []string, goOn func(), meanwhile ...func()) {
	abandonAndSave(t, s, abandoned)
	survivors := s.Servers()
	s.Kill(survivors...)
	for _, step := range meanwhile {
		step()
	}

	s.Start(abandoned...)
	_, err := trySend(t, s.Client(), precious, "unheard", 20*time.Second)
	s.Start(slices.DeleteFunc(survivors, func(name string) bool { return s.Running[name] != nil })...)
	time.Sleep(time.Minute)
	goOn()
	events := nodetest.Events(t, s.Client(), precious)
	require.Equal(t, 1, count(events, "since"))
	require.True(t, err != nil || count(events, "unheard") == 1, "an acknowledged step is gone")
}

// With their disks and no survivor, four servers are what a power cut leaves if one does not come back, and then they must go on.
func TestFourAbandonedServersSaveNothingThatIsUndoneIfTheyAreEmptiedOrHearTheSurvivor(t *testing.T) {
	longtest.Only(t)
	for _, emptied := range []bool{true, false} {
		t.Run(fmt.Sprint("emptied: ", emptied), func(t *testing.T) {
			inSiteOfFive(t, 1, func(t *testing.T, s *nodetest.Site, replicas, witnesses []string) {
				abandoned := slices.Concat(replicas[:2], witnesses)
				reviveAbandoned(t, s, abandoned, func() {
					if !emptied {
						s.Start(replicas[2])
						return
					}
					for _, name := range abandoned {
						delete(s.Disks, name)
					}
				})
			})
		})
	}
}

// An empty disk cannot know of an abandonment. Each bit of emptied stands for one of two replicas and two witnesses.
func reviveFourOfWhichSomeAreEmptied(t *testing.T, emptied int) {
	inSiteOfFive(t, 1, func(t *testing.T, s *nodetest.Site, replicas, witnesses []string) {
		abandoned := slices.Concat(replicas[:2], witnesses)
		reviveAbandoned(t, s, abandoned, func() {
			for i, name := range abandoned {
				if emptied>>i&1 == 1 {
					delete(s.Disks, name)
				}
			}
		})
	})
}

func TestFourAbandonedServersSaveNothingThatIsUndoneIfAWitnessIsEmptied(t *testing.T) {
	reviveFourOfWhichSomeAreEmptied(t, 0b1000)
}

func TestFourAbandonedServersSaveNothingThatIsUndoneWhicheverAreEmptied(t *testing.T) {
	longtest.Only(t)
	for emptied := 0b0001; emptied < 0b1111; emptied++ {
		t.Run(fmt.Sprintf("%04b", emptied), func(t *testing.T) { reviveFourOfWhichSomeAreEmptied(t, emptied) })
	}
}

// One replica is only cut off. The other restarts alone, and has no disk to speak for it.
func TestAnAbandonedReplicaThatNeverStoppedSavesNothingWithEmptiedServers(t *testing.T) {
	inSiteOfFive(t, 1, func(t *testing.T, s *nodetest.Site, replicas, witnesses []string) {
		running, survivor, emptied := replicas[0], replicas[2], slices.Concat(witnesses, replicas[1:2])
		s.Kill(emptied...)
		s.Net.CutBoth(running, survivor)
		time.Sleep(5 * time.Second)
		c, err := client.New([]string{survivor + ":2"}, client.WithDialer(s.Net.Boot("operator").Dial), client.WithGivenAddressesOnly())
		require.NoError(t, err)
		defer c.Close()
		_, err = c.Admin().AbandonServers(t.Context(), &tesselv1.AbandonRequest{Servers: append(emptied, running), Yes: true})
		require.NoError(t, err)
		save(t, c, "since", precious)
		s.Kill(survivor)

		for _, name := range emptied {
			delete(s.Disks, name)
		}
		s.Start(emptied...)
		_, err = trySend(t, s.Client(), precious, "unheard", 20*time.Second)
		s.Net.HealAll()
		s.Start(survivor)
		time.Sleep(time.Minute)
		vouchForSurvivors(t, s)
		events := nodetest.Events(t, s.Client(), precious)
		require.Equal(t, 1, count(events, "since"))
		require.True(t, err != nil || count(events, "unheard") == 1, "an acknowledged step is gone")
	})
}

func TestAfterAPowerCutASiteOfFiveRefillsAnyTwoEmptiedServers(t *testing.T) {
	longtest.Only(t)
	for _, pair := range [][2]int{{0, 0}, {3, 3}, {0, 1}, {0, 3}, {3, 4}} {
		t.Run(fmt.Sprint(pair), func(t *testing.T) {
			inSiteOfFive(t, 1, func(t *testing.T, s *nodetest.Site, replicas, witnesses []string) {
				all := slices.Concat(replicas, witnesses)
				save(t, s.Client(), "before", precious)
				time.Sleep(time.Second)
				s.Kill(all...)
				delete(s.Disks, all[pair[0]])
				delete(s.Disks, all[pair[1]])
				s.Start(all...)
				s.AwaitHealth()
				require.Equal(t, 1, count(nodetest.Events(t, s.Client(), precious), "before"))
			})
		})
	}
}

// These four are in the state of abandoned ones.
func TestAfterAPowerCutFourOfFiveWithAnEmptyDiskNameTheFifthAndLoseNothingWithoutIt(t *testing.T) {
	longtest.Only(t)
	for _, pair := range [][2]int{{0, 1}, {0, 3}, {3, 0}, {3, 4}} {
		t.Run(fmt.Sprint(pair), func(t *testing.T) {
			inSiteOfFive(t, 1, func(t *testing.T, s *nodetest.Site, replicas, witnesses []string) {
				all := slices.Concat(replicas, witnesses)
				dead, emptied := all[pair[0]], all[pair[1]]
				save(t, s.Client(), "before", precious)
				time.Sleep(time.Second)
				s.Kill(all...)
				delete(s.Disks, emptied)
				s.Start(slices.Delete(all, pair[0], pair[0]+1)...)
				time.Sleep(10 * time.Second)
				awaitProblem(s, "a restarted replica waits for "+dead)
				_, err := abandon(t, s, true, dead)
				require.NoError(t, err)
				save(t, s.Client(), "after", precious)
				require.Equal(t, 1, count(nodetest.Events(t, s.Client(), precious), "before"))
			})
		})
	}
}

// The shard keeps a removed witness until its leader's next step.
func TestAPowerCutJustAfterTwoDeadServersAreRemovedDoesNotWaitForThem(t *testing.T) {
	inSiteOfFive(t, 1, func(t *testing.T, s *nodetest.Site, _, witnesses []string) {
		for _, name := range witnesses {
			s.Kill(name)
			time.Sleep(2 * placement.RepairAfter)
		}
		for _, name := range witnesses {
			remove(t, s, name)
		}
		admin := s.Client().Admin()
		require.Eventually(t, func() bool {
			status, err := admin.GetSite(t.Context(), new(tesselv1.GetSiteRequest))
			return err == nil && !slices.ContainsFunc(witnesses, func(name string) bool {
				return nodetest.Host(status, name).GetState() != tesselv1.ServerState_REMOVED
			})
		}, time.Minute, time.Millisecond)
		restartAll(s)
		save(t, s.Client(), "after", precious)
	})
}

func TestFourAbandonedServersThatWentOnAloneUndoNothingThatTheSurvivorSaved(t *testing.T) {
	longtest.Only(t)
	inSiteOfFive(t, 1, func(t *testing.T, s *nodetest.Site, replicas, witnesses []string) {
		abandoned := slices.Concat(replicas[:2], witnesses)
		abandonAndSave(t, s, abandoned)
		s.Kill(replicas[2])
		s.Start(abandoned...)
		_, _ = trySend(t, s.Client(), precious, "unheard", 20*time.Second)
		s.Start(replicas[2])
		time.Sleep(time.Minute)
		vouchForSurvivors(t, s)
		require.Equal(t, 1, count(nodetest.Events(t, s.Client(), precious), "since"))
	})
}

// A server that stays away is replaced by a witness, and that leaves one.
func TestTwoAbandonedReplicasAndTheirOnlyWitnessSaveNothingThatWouldBeUndone(t *testing.T) {
	for name, goOn := range waysOn {
		t.Run(name, func(t *testing.T) {
			inSiteOfFive(t, 1, func(t *testing.T, s *nodetest.Site, replicas, _ []string) {
				dead := replicas[0]
				s.Kill(dead)
				time.Sleep(2 * placement.RepairAfter)
				survivor := shardOf(s, precious).Replicas[0]
				reviveAbandonedAndThen(t, s, slices.DeleteFunc(s.Servers(), func(name string) bool { return name == survivor }), func() {
					requireWaitFor(t, s, dead) // The survivor's disk could be from before the shard grew to that server.
					if goOn(t, s, dead); s.Running[dead] != nil {
						vouchForSurvivors(t, s)
					}
					save(t, s.Client(), "afterwards", precious)
				})
			})
		})
	}
}

func restartAll(s *nodetest.Site) {
	servers := s.Servers()
	s.Kill(servers...)
	s.Start(servers...)
}

func TestAfterAPowerCutThreeOfFiveNameTheTwoThatTheyWaitFor(t *testing.T) {
	for name, goOn := range map[string]func(t *testing.T, s *nodetest.Site, dead []string){
		"one returns": func(_ *testing.T, s *nodetest.Site, dead []string) { s.Start(dead[0]) },
		"both are abandoned": func(t *testing.T, s *nodetest.Site, dead []string) {
			_, err := abandon(t, s, true, dead...)
			require.NoError(t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inSiteOfFiveAt(t, version.Previous, 1, func(t *testing.T, s *nodetest.Site, _, witnesses []string) {
				s.Kill(witnesses...)
				save(t, s.Client(), "before", precious)
				restartAll(s)
				time.Sleep(10 * time.Second)
				problems := awaitProblem(s, "shard 0: no leader").Problems
				require.Contains(t, problems[len(problems)-1], "a restarted replica waits for "+strings.Join(witnesses, ", "))

				goOn(t, s, witnesses)
				save(t, s.Client(), "after", precious)
				require.Equal(t, 1, count(nodetest.Events(t, s.Client(), precious), "before"))
			})
		})
	}
}

// requireNoWaitFor follows a power cut after which only one server is missing.
func requireNoWaitFor(t *testing.T, s *nodetest.Site, dead string) {
	if _, err := trySend(t, s.Client(), precious, "after", 20*time.Second); err != nil {
		awaitProblem(s, "waits for "+dead)
		t.Error("four of five servers wait for the fifth")
	}
}

// The shard's last witness becomes a voter within that time.
func TestAPowerCutAtAnyMomentOfTwoRemovalsDoesNotWaitForTheDeadServer(t *testing.T) {
	longtest.Only(t)
	for after := time.Duration(0); after < 800*time.Millisecond; after += 100 * time.Millisecond {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			inSiteOfFiveAt(t, version.Previous, 1, func(t *testing.T, s *nodetest.Site, replicas, _ []string) {
				s.Kill(replicas[1])
				time.Sleep(2 * time.Second)
				remove(t, s, replicas[1])
				time.Sleep(5 * time.Second)
				remove(t, s, replicas[2])
				time.Sleep(after)
				restartAll(s)
				requireNoWaitFor(t, s, replicas[1])
			})
		})
	}
}

func TestAShardWhoseWitnessesBothStandInComesBackFromAPowerCutWithFourServers(t *testing.T) {
	inSiteOfFiveAt(t, version.Previous, 1, func(t *testing.T, s *nodetest.Site, replicas, _ []string) {
		for _, name := range replicas[:2] {
			s.Kill(name)
			time.Sleep(2 * placement.RepairAfter)
		}
		restartAll(s)
		s.Start(replicas[1])
		requireNoWaitFor(t, s, replicas[0])
	})
}

func TestAShardWhoseWitnessesBothStandInComesBackFromAPowerCutWithoutOneOfThem(t *testing.T) {
	longtest.Only(t)
	inSiteOfFiveAt(t, version.Previous, 1, func(t *testing.T, s *nodetest.Site, replicas, witnesses []string) {
		for _, name := range replicas[:2] {
			s.Kill(name)
			time.Sleep(2 * placement.RepairAfter)
		}
		save(t, s.Client(), "before", precious)
		s.Kill(s.Servers()...)
		s.Start(append(replicas, witnesses[1])...)
		requireNoWaitFor(t, s, witnesses[0])
		require.Equal(t, 1, count(nodetest.Events(t, s.Client(), precious), "before"))
	})
}
