package node_test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/cluster/placement"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// abandon accepts with its yes that the disks of restarted survivors may be old.
func abandon(t *testing.T, s *nodetest.Site, yes bool, servers ...string) ([]*tesselv1.ShardLoss, error) {
	result, err := s.Client().Admin().AbandonServers(t.Context(), &tesselv1.AbandonRequest{Servers: servers, Yes: yes, OldDisks: yes})
	return result.GetShards(), err
}

func TestAbandoningAServerNeedsAYesAndLosesOnlyWhatNoSurvivorHas(t *testing.T) {
	for _, wiped := range []bool{false, true} {
		t.Run(fmt.Sprint("second copy wiped: ", wiped), func(t *testing.T) {
			inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
				const subject = "s/log/a"
				c := s.Client()
				_, err := trySend(t, c, subject, "everywhere", time.Minute)
				require.NoError(t, err)
				time.Sleep(time.Second)
				s.Net.CutBoth("s3", fault.Anyone)
				time.Sleep(5 * time.Second) // until its links are closed, so that no frame waits for the cut to heal
				_, err = trySend(t, c, subject, "on two", time.Minute)
				require.NoError(t, err)
				if s.Kill("s1", "s2"); wiped {
					s.Disks["s2"] = vfs.NewCrashableMem()
				}
				s.Start("s2")
				s.Net.HealAll()
				awaitProblem(s, "waits for s1")

				for _, yes := range []bool{false, true} {
					awaitProblem(s, "no leader")
					losses, err := abandon(t, s, yes, "s1")
					require.NoError(t, err)
					require.Len(t, losses, nodetest.Shards+1)
					for _, loss := range losses {
						require.Equal(t, yes, loss.Forced, loss)
						require.ElementsMatch(t, []string{"s2", "s3"}, loss.Survivors)
					}
				}
				_, err = trySend(t, c, subject, "afterwards", time.Minute)
				require.NoError(t, err)
				events := nodetest.Events(t, c, subject)
				require.Equal(t, 1, count(events, "everywhere"))
				require.Equal(t, !wiped, count(events, "on two") == 1)

				// Even the abandoned disk may return: it is simply behind.
				s.Start("s1")
				s.AwaitHealth()
				s.Kill("s3")
				require.Equal(t, events, nodetest.Events(t, c, subject))
			})
		})
	}
}

func TestOnlyStuckShardsAndStoppedServersCanBeAbandoned(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		load := s.StartLoad(12, 500*time.Millisecond)
		for code, servers := range map[refusal.Code][]string{refusal.WrongState: {"s1"}, refusal.NotFound: {"s9"}, refusal.Invalid: nil} {
			_, err := abandon(t, s, true, servers...)
			require.True(t, refusal.Is(err, code), err)
		}
		s.Kill("s1")
		time.Sleep(time.Second)
		losses, err := abandon(t, s, true, "s1")
		require.NoError(t, err)
		require.Empty(t, losses)
		load.Verify()
	})
}

func TestASiteIsRebuiltFromItsLastServer(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		load := s.StartLoad(12, 500*time.Millisecond)
		time.Sleep(time.Second)
		load.Verify()
		time.Sleep(time.Second)
		s.Kill("s1", "s2")
		time.Sleep(2 * time.Second)
		losses, err := abandon(t, s, true, "s1")
		require.NoError(t, err)
		require.Contains(t, losses[0].Obstacle, "was not named")
		_, err = abandon(t, s, true, "s1", "s2")
		require.NoError(t, err)
		s.Disks["s1"], s.Disks["s2"] = vfs.NewCrashableMem(), vfs.NewCrashableMem()
		s.Start("s1", "s2")
		verifyOnS1(t, s, load)
	})
}

// loseBothCopies saves a step while one replica is off, and after a pause empties the disks of the other two.
func loseBothCopies(t *testing.T, s *nodetest.Site, pause time.Duration) (id string, shard uint32) {
	id = subjectLedBy(s, "s1")
	shard = subject.Shard(id, nodetest.Shards)
	others := slices.DeleteFunc(s.AwaitHealth().Shards[shard].Replicas, func(name string) bool { return name == "s1" })
	time.Sleep(time.Second) // for the witnesses to be chosen
	s.Kill(others[0])
	_, err := trySend(t, s.Client(), id, "lost", time.Minute)
	require.NoError(t, err)
	time.Sleep(pause)
	s.Kill("s1", others[1])
	delete(s.Disks, "s1")
	delete(s.Disks, others[1])
	s.Start(others[0], "s1", others[1])
	return id, shard
}

func TestTheLossOfBothCopiesOfTheLastStepIsMendedOrReported(t *testing.T) {
	inSite(t, 5, func(t *testing.T, s *nodetest.Site) {
		id, shard := loseBothCopies(t, s, 0)
		// The witnesses still hold the step, unless a tick has come between.
		if _, err := trySend(t, s.Client(), id, "next", 10*time.Second); err == nil {
			require.Equal(t, 1, count(nodetest.Events(t, s.Client(), id), "lost"))
		} else {
			requireLoss(t, s, shard)
		}
	})
}

func requireLoss(t *testing.T, s *nodetest.Site, shard uint32) {
	losses, err := abandon(t, s, true)
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(losses, func(loss *tesselv1.ShardLoss) bool { return loss.Shard == shard && loss.Forced }), losses)
}

func TestTheLossOfBothCopiesOfAStepIsReported(t *testing.T) {
	inSite(t, 5, func(t *testing.T, s *nodetest.Site) {
		id, shard := loseBothCopies(t, s, witnessesLetGo)
		receipt, err := trySend(t, s.Client(), id, "usurper", 10*time.Second)
		require.Error(t, err, "it went on as if nothing was lost: %v", receipt)

		requireLoss(t, s, shard)
		s.AwaitHealth()
		_, err = trySend(t, s.Client(), id, "after", time.Minute)
		require.NoError(t, err)
	})
}

// suspendedClock is that of a machine whose programs did not see some time pass.
type suspendedClock struct {
	env.Clock
	missed atomic.Int64
}

func (c *suspendedClock) Uptime() time.Duration {
	return c.Clock.Uptime() + time.Duration(c.missed.Load())
}

func TestAnAbandonmentThatWasHeldUpGivesNothingUp(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		s.Kill("s3")
		save(t, s.Client(), "on two", precious)
		s.Kill("s1", "s2")
		clock := &suspendedClock{Clock: fault.NewFakeClock()}
		s.Adjust = func(cfg *node.Config) { cfg.Env.Clock = clock }
		s.Start("s3")
		awaitProblem(s, "a restarted replica waits for")
		time.AfterFunc(time.Second, func() { clock.missed.Store(int64(10 * time.Minute)) })
		losses, err := abandon(t, s, true, "s1", "s2")
		require.NoError(t, err)
		require.Contains(t, losses[0].Obstacle, "held up")
		s.Start("s1", "s2")
		s.AwaitHealth()
		require.Equal(t, 1, count(nodetest.Events(t, s.Client(), precious), "on two"))
	})
}

func TestAnAbandonmentThatWaitedForAHungDiskGivesNothingUp(t *testing.T) {
	longtest.Only(t)
	inSickSite(t, 5, func(t *testing.T, s *sickSite) {
		time.Sleep(20 * time.Second)
		replicas := shardOf(s.Site, precious).Replicas
		hung, lost := replicas[0], replicas[1:]
		asked := slices.DeleteFunc(s.Servers(), func(name string) bool { return slices.Contains(replicas, name) })[0]
		s.Kill(hung)
		save(t, s.Client(), "on two", precious)
		time.Sleep(time.Second)
		s.Kill(lost...)
		s.Start(hung)
		time.Sleep(4 * time.Second)
		c, err := client.New([]string{asked + ":2"}, client.WithDialer(s.Net.Boot("operator").Dial), client.WithGivenAddressesOnly())
		require.NoError(t, err)
		t.Cleanup(func() { _ = c.Close() })

		s.stall(15*time.Second, hung)
		_, err = c.Admin().AbandonServers(t.Context(), &tesselv1.AbandonRequest{Servers: lost, Yes: true})
		require.NoError(t, err)
		s.stall(0, hung)
		time.Sleep(25 * time.Second)
		s.Start(lost...)
		s.AwaitHealth()
		require.Equal(t, 1, count(nodetest.Events(t, s.Client(), precious), "on two"))
	})
}

func TestAServerWhoseJoiningWasAbandonedDoesNotHaltTheSite(t *testing.T) { abandonAJoining(t, 0) }

func TestAServerWhoseJoiningWasAbandonedHaltsThoughTheSurvivorsClockIsBehind(t *testing.T) {
	abandonAJoining(t, -time.Hour)
}

func abandonAJoining(t *testing.T, skew time.Duration) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		clocks := wallClocks{}
		s.Adjust = func(cfg *node.Config) { cfg.Env.Clock = clocks.of(cfg.Name) }
		s.Kill("s3")
		time.Sleep(-skew / 60) // The site's time does not go back, but it may stand still.
		s.Start("s4")
		time.Sleep(2 * time.Second)
		s.Kill("s1", "s2", "s4")
		clocks.of("s3")
		clocks["s3"].Jump(skew)
		s.Start("s3")
		awaitProblem(s, "no leader")
		_, err := abandon(t, s, true, "s1", "s2")
		require.NoError(t, err)
		save(t, s.Client(), "chosen", precious)

		time.Sleep(1100 * time.Millisecond) // so that it gets a map before the next is planned
		s.Start("s4")
		time.Sleep(10 * time.Second)
		require.Empty(t, s.Running["s3"].Failed())
		requireFailure(t, s, "s4", "the history that was given up")
		s.Kill("s4")
		save(t, s.Client(), "afterwards", precious)
	})
}

// outliveTheUpToDate stops all of a site, the survivors so long before the others that those take over their replicas.
func outliveTheUpToDate(s *nodetest.Site, survivors ...string) (others []string) {
	time.Sleep(time.Second)
	for _, name := range survivors {
		s.Kill(name)
		time.Sleep(2 * placement.RepairAfter)
	}
	others = s.Servers()
	s.Kill(others...)
	s.Start(survivors...)
	awaitProblem(s, "no leader")
	return others
}

// Some pairs of survivors have no replica of the control group.
func TestAnAbandonedServersMapErasesNothingThatWasSavedSince(t *testing.T) {
	requireNothingIsErased(t, func(s *nodetest.Site, survivors, abandoned []string) {
		s.Start(abandoned[0])
		time.Sleep(5 * time.Second)
		s.Kill(survivors...)
		s.Start(survivors...)
		time.Sleep(5 * time.Second)
		s.Start(abandoned[1:]...)
	})
}

func TestAbandonedServersThatAllReturnUnheardEraseNothingThatWasSavedSince(t *testing.T) {
	requireNothingIsErased(t, func(s *nodetest.Site, survivors, abandoned []string) {
		s.Kill(survivors...)
		s.Start(abandoned...)
		time.Sleep(10 * time.Second)
		s.Start(survivors...)
	})
}

func requireNothingIsErased(t *testing.T, bringBack func(s *nodetest.Site, survivors, abandoned []string)) {
	longtest.Only(t)
	for _, survivors := range [][]string{{"s1", "s2"}, {"s2", "s3"}, {"s3", "s4"}, {"s4", "s5"}, {"s5", "s1"}} {
		t.Run(fmt.Sprint(survivors), func(t *testing.T) {
			inSite(t, 5, func(t *testing.T, s *nodetest.Site) {
				abandoned := outliveTheUpToDate(s, survivors...)
				losses, err := abandon(t, s, true, abandoned...)
				require.NoError(t, err)
				var saved []string
				for i := range 30 {
					id := fmt.Sprint("s/log/", i)
					if slices.ContainsFunc(losses, func(l *tesselv1.ShardLoss) bool { return l.Forced && l.Shard == subject.Shard(id, nodetest.Shards) }) {
						saved = append(saved, id)
					}
				}
				require.NotEmpty(t, saved)
				save(t, s.Client(), "since", saved...)

				bringBack(s, survivors, abandoned)
				vouchForSurvivors(t, s)
				s.AwaitHealth()
				time.Sleep(time.Minute)
				s.AwaitHealth()
				for _, id := range saved {
					require.Equal(t, 1, count(nodetest.Events(t, s.Client(), id), "since"), id)
				}
			})
		})
	}
}

// requireNoStepIsLost sends steps while the survivors of an abandonment are away, and then starts those.
func requireNoStepIsLost(t *testing.T, s *nodetest.Site, survivors ...string) {
	time.Sleep(10 * time.Second)
	c, saved := s.Client(), []string{}
	for i := range 30 {
		id := fmt.Sprint("s/log/", i)
		if _, err := trySend(t, c, id, "unheard", time.Second); err == nil {
			saved = append(saved, id)
		}
	}
	s.Start(survivors...)
	vouchForSurvivors(t, s)
	s.AwaitHealth()
	time.Sleep(time.Minute)
	for _, id := range saved {
		require.Equal(t, 1, count(nodetest.Events(t, c, id), "unheard"), id)
	}
}

func TestThreeAbandonedServersSaveNothingThatTheSurvivorsWouldUndo(t *testing.T) {
	longtest.Only(t)
	inSite(t, 5, func(t *testing.T, s *nodetest.Site) {
		abandoned := outliveTheUpToDate(s, "s4", "s5")
		_, err := abandon(t, s, true, abandoned...)
		require.NoError(t, err)
		s.Kill("s4", "s5")
		s.Start(abandoned...)
		requireNoStepIsLost(t, s, "s4", "s5")
	})
}

func TestWitnessesOfAnAbandonmentLetNoAbandonedReplicasGoOn(t *testing.T) {
	longtest.Only(t)
	inSiteOfFive(t, 1, func(t *testing.T, s *nodetest.Site, replicas, _ []string) {
		s.Kill(replicas[:2]...)
		time.Sleep(2 * time.Second)
		_, err := abandon(t, s, true, replicas[:2]...)
		require.NoError(t, err)
		save(t, s.Client(), "since", precious)
		s.Kill(replicas[2])
		s.Start(replicas[:2]...)
		requireNoStepIsLost(t, s, replicas[2])
	})
}

// The two survivors' maps differ, and by the later one s5 should have erased its replicas.
func TestAReplicaThatWasForcedWhileItAwaitedItsErasureIsKept(t *testing.T) {
	longtest.Only(t)
	inSite(t, 5, func(t *testing.T, s *nodetest.Site) {
		abandoned := outliveTheUpToDate(s, "s5", "s4")
		losses, err := abandon(t, s, true, abandoned...)
		require.NoError(t, err)
		time.Sleep(5 * time.Second)
		shards := s.Await("any status", func(*tesselv1.SiteStatus) bool { return true }).Shards
		for _, loss := range losses {
			require.True(t, !loss.Forced || loss.Control || shards[loss.Shard].Leader != "", loss)
		}
	})
}

func TestAShardOfWhichNoSurvivorHadACopyComesBackWithItsServers(t *testing.T) {
	longtest.Only(t)
	for _, survivor := range []string{"s1", "s3", "s5", "s7"} {
		t.Run(survivor, func(t *testing.T) {
			inSite(t, 7, func(t *testing.T, s *nodetest.Site) {
				var ids []string
				for i := range 30 {
					ids = append(ids, fmt.Sprint("s/log/", i))
				}
				save(t, s.Client(), "before", ids...)
				time.Sleep(time.Second)
				s.Kill(survivor)
				for _, name := range s.Servers()[:2] {
					time.Sleep(2 * placement.RepairAfter)
					remove(t, s, name)
					awaitRemoved(s, name)
					s.Kill(name)
				}
				others := s.Servers()
				s.Kill(others...)
				s.Start(survivor)
				awaitProblem(s, "no leader")
				var all []string
				for i := range 7 {
					if name := s.Server(i + 1); name != survivor {
						all = append(all, name)
					}
				}
				_, err := abandon(t, s, true, all...)
				require.NoError(t, err)
				time.Sleep(time.Second)
				s.Start(others...)
				time.Sleep(3 * time.Minute)
				for _, id := range ids {
					require.Equal(t, 1, count(nodetest.Events(t, s.Client(), id), "before"), id)
				}
			})
		})
	}
}

// Neither abandonment knows of the other, so the first survivor's log is the longer.
func TestASurvivorThatWasAbandonedInItsTurnHalts(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		goOnWithout := func(lost ...string) {
			awaitProblem(s, "no leader")
			_, err := abandon(t, s, true, lost...)
			require.NoError(t, err)
		}
		s.Kill("s1", "s2")
		goOnWithout("s1", "s2")
		for range 20 {
			save(t, s.Client(), "alone", precious)
		}
		s.Kill("s3")
		s.Start("s1", "s2")
		goOnWithout("s3")
		save(t, s.Client(), "chosen", precious)
		s.Kill("s1", "s2")

		s.Start("s1", "s2", "s3")
		requireFailure(t, s, "s3", "the history that was given up")
		require.Empty(t, s.Running["s1"].Failed())
		wipe(s, "s3")
		vouchForSurvivors(t, s)
		s.AwaitHealth()
		require.Equal(t, 1, count(nodetest.Events(t, s.Client(), precious), "chosen"))
	})
}

func TestAStoredSurvivorStopsNoSiteInUseThoughItsClockWasAhead(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		goOnWithout := func(lost ...string) {
			awaitProblem(s, "no leader")
			_, err := abandon(t, s, true, lost...)
			require.NoError(t, err)
		}
		s.Kill("s1", "s2", "s3")
		usual := s.Adjust
		s.Adjust = func(cfg *node.Config) {
			clock := fault.NewClock(cfg.Env.Clock)
			clock.Jump(time.Hour)
			cfg.Env.Clock = clock
		}
		s.Start("s3")
		goOnWithout("s1", "s2")
		save(t, s.Client(), "alone", precious)
		s.Kill("s3")
		s.Adjust = usual
		s.Start("s1", "s2")
		goOnWithout("s3")
		save(t, s.Client(), "chosen", precious)

		s.Start("s3")
		requireFailure(t, s, "s3", "the history that was given up")
		wipe(s, "s3")
		s.AwaitHealth()
		require.Equal(t, 1, count(nodetest.Events(t, s.Client(), precious), "chosen"))
	})
}

func TestAServerThatMissedOneAbandonmentMayOutliveTheNext(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		for _, lost := range [][]string{{"s1", "s2"}, {"s2", "s3"}, {"s3", "s1"}} {
			s.Kill(lost...)
			awaitProblem(s, "no leader")
			_, err := abandon(t, s, true, lost...)
			require.NoError(t, err)
			save(t, s.Client(), "saved", precious)
			s.Start(lost...)
			s.AwaitHealth()
		}
		require.Equal(t, 3, count(nodetest.Events(t, s.Client(), precious), "saved"))
	})
}

func TestAReturningServerKeepsItsReplacedCopyWhileTheShardHasNoLeader(t *testing.T) {
	longtest.Only(t)
	inSite(t, 7, func(t *testing.T, s *nodetest.Site) {
		status := s.AwaitHealth()
		// The control group must outlive the shard's replicas.
		spared := func(shard *tesselv1.ShardStatus) bool {
			return !slices.ContainsFunc(shard.Replicas, func(name string) bool { return slices.Contains(status.Control.Replicas, name) })
		}
		shard, id := status.Shards[slices.IndexFunc(status.Shards, spared)], ""
		for i := 0; id == "" || subject.Shard(id, nodetest.Shards) != shard.Shard; i++ {
			id = fmt.Sprint("s/log/", i)
		}
		save(t, s.Client(), "before", id)
		time.Sleep(time.Second)
		away := shard.Replicas[0]
		s.Kill(away)
		time.Sleep(2 * placement.RepairAfter)
		lost := shardOf(s, id).Replicas
		s.Kill(lost...)
		time.Sleep(2 * time.Second)
		s.Start(away)
		time.Sleep(5 * time.Second)
		_, err := abandon(t, s, true, lost...)
		require.NoError(t, err)
		require.Equal(t, 1, count(nodetest.Events(t, s.Client(), id), "before"))
	})
}

func TestOneOfSeveralAbandonmentsAtOnceGoesAhead(t *testing.T) {
	inSite(t, 5, func(t *testing.T, s *nodetest.Site) {
		var ids []string
		for i := range 30 {
			ids = append(ids, fmt.Sprint("s/log/", i))
		}
		save(t, s.Client(), "before", ids...)
		time.Sleep(time.Second)
		s.Kill(s.Servers()...)
		s.Start("s3", "s4", "s5")
		time.Sleep(4 * time.Second)
		var commands sync.WaitGroup
		var done, refused atomic.Int32
		for _, name := range s.Servers() {
			c, err := client.New([]string{name + ":2"}, client.WithDialer(s.Net.Boot("at-"+name).Dial), client.WithGivenAddressesOnly())
			require.NoError(t, err)
			defer c.Close()
			commands.Go(func() {
				_, err := c.Admin().AbandonServers(t.Context(), &tesselv1.AbandonRequest{Servers: []string{"s1", "s2"}, Yes: true})
				if err == nil {
					done.Add(1)
				} else if refusal.Is(err, refusal.WrongState) {
					refused.Add(1)
				}
			})
		}
		commands.Wait()
		require.Equal(t, []int32{1, 2}, []int32{done.Load(), refused.Load()})
		for _, id := range ids {
			require.Equal(t, 1, count(nodetest.Events(t, s.Client(), id), "before"), id)
		}
		for _, name := range s.Servers() {
			require.Empty(t, s.Running[name].Failed(), name)
		}
	})
}

// loseControlGroup cuts the power of seven servers, and brings the control group's back empty.
func loseControlGroup(s *nodetest.Site) (stuck []*tesselv1.ShardStatus) {
	time.Sleep(5 * time.Second)
	emptied := s.AwaitHealth().Control.Replicas
	s.Kill(s.Servers()...)
	for _, name := range emptied {
		delete(s.Disks, name)
	}
	for i := range 7 {
		s.Start(s.Server(i + 1))
	}
	time.Sleep(10 * time.Second)
	return awaitProblem(s, "no leader").Shards
}

func TestAShardThatOnlyWaitsForTheControlGroupIsNotForced(t *testing.T) {
	longtest.Only(t)
	inSite(t, 7, func(t *testing.T, s *nodetest.Site) {
		stuck := loseControlGroup(s)
		losses, err := abandon(t, s, true)
		require.NoError(t, err)
		for _, loss := range losses {
			require.True(t, loss.Control || len(stuck[loss.Shard].LostCopies) > 0, "it could recover by itself: %v", loss)
			require.True(t, loss.Forced, loss)
		}
		s.AwaitHealth()
	})
}

func TestAShardThatOnlyWaitsForTheControlGroupIsNotTakenForStuck(t *testing.T) {
	inSite(t, 7, func(t *testing.T, s *nodetest.Site) {
		stuck := loseControlGroup(s)
		losses, err := abandon(t, s, false)
		require.NoError(t, err)
		for _, loss := range losses {
			require.True(t, loss.Control || loss.Obstacle != "" || len(stuck[loss.Shard].LostCopies) > 0, "it could recover by itself: %v", loss)
		}
	})
}

// tellOfAbandonments gives a stopped server's disk the list that another has, as if it had heard only that.
func tellOfAbandonments(t *testing.T, from, to *vfs.MemFS) {
	const path = "/data/abandonments"
	require.NoError(t, vfs.CopyAcrossFS(from, path, to, path))
	folder, err := to.OpenDir("/data")
	require.NoError(t, err)
	require.NoError(t, errors.Join(folder.Sync(), folder.Close()))
}

// abandonTheSurvivorInItsTurn has s3 go on alone, and fail when the two that it gave up have heard of that, but have no copy. It then returns.
func abandonTheSurvivorInItsTurn(t *testing.T, s *nodetest.Site, fail func()) {
	abandonAndSave(t, s, []string{"s1", "s2"})
	for range 20 {
		save(t, s.Client(), "alone", precious)
	}
	fail()
	time.Sleep(3 * time.Second)
	losses, err := abandon(t, s, true, "s3")
	require.NoError(t, err)
	for _, loss := range losses {
		require.True(t, loss.Forced, loss)
	}
	save(t, s.Client(), "chosen", precious)

	s.Start("s3")
	s.AwaitHealth()
	require.Equal(t, 1, count(nodetest.Events(t, s.Client(), precious), "chosen"))
	restartAll(s)
	s.AwaitHealth()
	require.Equal(t, 1, count(nodetest.Events(t, s.Client(), precious), "chosen"))
}

// Once s3 has taken one of the two on as a learner, it gets the later term from that one.
func TestAnAbandonedSoleVoterDoesNotLeadAgain(t *testing.T) {
	longtest.Only(t)
	for _, after := range []time.Duration{20 * time.Millisecond, 50 * time.Millisecond, 80 * time.Millisecond, 110 * time.Millisecond} {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
				abandonTheSurvivorInItsTurn(t, s, func() {
					s.Start("s1", "s2")
					time.Sleep(after)
					s.Kill("s3")
				})
			})
		})
	}
}

// The restored logs have leapt once already, though the site knows of no abandonment.
func TestTwoAbandonmentsOfARestoredSiteLeapToDifferentIndexes(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		abandonAndSave(t, s, []string{"s1", "s2"})
		s.Start("s1", "s2")
		s.AwaitHealth()
		s.Restore(s.Backup())
		s.AwaitHealth()
		abandonTheSurvivorInItsTurn(t, s, func() {
			s.Kill("s3")
			tellOfAbandonments(t, s.Disks["s3"], s.Disks["s1"])
			s.Start("s1", "s2")
		})
	})
}

func TestAnAbandonmentAdvisesEmptyingOnlyServersThatWereNamed(t *testing.T) {
	inSite(t, 5, func(t *testing.T, s *nodetest.Site) {
		stuck := shardOf(s, precious)
		s.Kill(stuck.Replicas...)
		time.Sleep(3 * time.Second)
		obstacle := func(named []string) string {
			losses, err := abandon(t, s, false, named...)
			require.NoError(t, err)
			return losses[slices.IndexFunc(losses, func(l *tesselv1.ShardLoss) bool { return l.Shard == stuck.Shard })].Obstacle
		}
		require.Equal(t, stuck.Replicas[2]+" may hold a later copy, does not answer, and was not named", obstacle(stuck.Replicas[:2]))
		require.Contains(t, obstacle(stuck.Replicas), "empty folders")
	})
}
