package node_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

const precious = "s/log/tractor"

// inSiteOfFive gives a site of five, and the replicas (the leader first) and witnesses of one subject's shard.
func inSiteOfFive(t *testing.T, shards int, test func(t *testing.T, s *nodetest.Site, replicas, witnesses []string)) {
	inSiteOfFiveAt(t, version.Current, shards, test)
}

// inSiteOfFiveAt takes a format. Only before version.UsesSpares do four of five come back from a power cut.
func inSiteOfFiveAt(t *testing.T, format uint32, shards int, test func(t *testing.T, s *nodetest.Site, replicas, witnesses []string)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 5)
		s.Adjust = func(cfg *node.Config) { cfg.Shards, cfg.FoundsAt = shards, format }
		s.Found()
		time.Sleep(20 * time.Second)
		shard := s.AwaitHealth().Shards[subject.Shard(precious, shards)]
		replicas := append([]string{shard.Leader}, slices.DeleteFunc(slices.Clone(shard.Replicas), func(name string) bool { return name == shard.Leader })...)
		test(t, s, replicas, slices.DeleteFunc(s.Servers(), func(name string) bool { return slices.Contains(replicas, name) }))
	})
}

// requireStoppedOrWhole fails if the shard answers without a step that was SAVED.
func requireStoppedOrWhole(t *testing.T, s *nodetest.Site, saved *tesselv1.Receipt) {
	time.Sleep(20 * time.Second)
	c := s.Client()
	status, err := c.Admin().GetSite(t.Context(), new(tesselv1.GetSiteRequest))
	require.NoError(t, err)
	t.Logf("problems: %q", status.Problems)
	next, err := c.Send(within(t, 5*time.Second), nodetest.Append(precious, "next"))
	if err != nil {
		t.Log("the shard has stopped:", err)
		return
	}
	t.Logf("saved at position %d, epoch %d; the next step has position %d, epoch %d", saved.Position, saved.Epoch, next.Position, next.Epoch)
	require.Equal(t, "saved", nodetest.Events(t, c, precious)[saved.Position])
}

func shardOf(s *nodetest.Site, id string) *tesselv1.ShardStatus {
	shards := s.Await("any status", func(*tesselv1.SiteStatus) bool { return true }).Shards
	return shards[subject.Shard(id, len(shards))]
}

// acceptLoss has every stuck shard go on.
func acceptLoss(t *testing.T, s *nodetest.Site) {
	losses, err := abandon(t, s, true)
	require.NoError(t, err)
	for _, loss := range losses {
		require.True(t, loss.Forced, loss)
	}
	s.AwaitHealth()
}

func wipe(s *nodetest.Site, names ...string) {
	s.Kill(names...)
	for _, name := range names {
		delete(s.Disks, name)
	}
	s.Start(names...)
}

// Both witnesses run throughout, and know of the step.
func TestAShardWhoseReplicasAllLoseTheirDisksStops(t *testing.T) {
	longtest.Only(t)
	for name, empty := range map[string]bool{"control, old disks": false, "empty disks": true} {
		t.Run(name, func(t *testing.T) {
			inSiteOfFive(t, 12, func(t *testing.T, s *nodetest.Site, replicas, _ []string) {
				c, old := s.Client(), map[string]*vfs.MemFS{}
				for _, name := range replicas {
					old[name] = s.Copy(name)
				}
				save(t, c, "earlier", precious)
				saved, err := c.Send(t.Context(), nodetest.Append(precious, "saved"))
				require.NoError(t, err)
				time.Sleep(time.Second)
				s.Kill(replicas...)
				for _, name := range replicas {
					if s.Disks[name] = old[name]; empty {
						s.Disks[name] = nil
					}
				}
				s.Start(replicas...)
				requireStoppedOrWhole(t, s, saved)
				if empty {
					require.ElementsMatch(t, replicas, shardOf(s, precious).LostCopies)
				}
				acceptLoss(t, s)
				save(t, s.Client(), "after", precious)
			})
		})
	}
}

// One witness flushed the step, runs throughout, and is only a little further off than the other.
func TestAWitnessThatKnowsIsHeardThoughTheOtherAnswersFirst(t *testing.T) {
	for name, slow := range map[string]int{"control, the one that knows answers first": 1, "the other answers first": 0} {
		t.Run(name, func(t *testing.T) {
			inSiteOfFive(t, 1, func(t *testing.T, s *nodetest.Site, replicas, witnesses []string) {
				c, old := s.Client(), map[string]*vfs.MemFS{}
				save(t, c, "earlier", precious)
				time.Sleep(time.Second)
				for _, name := range replicas[:2] {
					old[name] = s.Copy(name)
				}
				s.Kill(replicas[2], witnesses[1])
				time.Sleep(time.Second)
				saved, err := c.Send(t.Context(), nodetest.Append(precious, "saved"))
				require.NoError(t, err)
				s.Kill(replicas[:2]...)
				for name, disk := range old {
					s.Disks[name] = disk
				}
				// As architecture.md asks, every server that is current starts first.
				s.Start(replicas[2], witnesses[1])
				time.Sleep(3 * time.Second)
				for _, name := range replicas {
					s.Net.SetDelay(witnesses[slow], name, 2*time.Millisecond)
				}
				s.Start(replicas[:2]...)
				requireStoppedOrWhole(t, s, saved)
			})
		})
	}
}

// s3 was off while its replica was rebuilt on s4, and comes back with its own, untouched disk.
func TestTwoEmptyDisksLoseNothingThatARebuiltReplicaHolds(t *testing.T) {
	longtest.Only(t)
	for name, c := range map[string]struct {
		servers int
		away    bool
	}{"four servers": {4, true}, "control, five servers": {5, true}, "control, the third is not away": {4, false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", c.servers)
				s.Adjust = func(cfg *node.Config) { cfg.Shards = 1 }
				require.ElementsMatch(t, []string{"s1", "s2", "s3"}, s.Found().AwaitHealth().Shards[0].Replicas)
				save(t, s.Client(), "earlier", precious)
				time.Sleep(5 * time.Second)
				s.Kill("s3")
				shard := s.Await("the repair", func(status *tesselv1.SiteStatus) bool {
					return !slices.Contains(status.Shards[0].Replicas, "s3") && !nodetest.Moving(status) && status.Shards[0].Copies == 3
				}).Shards[0]
				third := slices.DeleteFunc(shard.Replicas, func(name string) bool { return name == "s1" || name == "s2" })[0]
				saved, err := s.Client().Send(t.Context(), nodetest.Append(precious, "saved"))
				require.NoError(t, err)
				time.Sleep(time.Second)

				s.Kill("s1", "s2")
				if c.away {
					s.Kill(third)
				}
				delete(s.Disks, "s1")
				delete(s.Disks, "s2")
				s.Start("s3", "s1", "s2")
				requireStoppedOrWhole(t, s, saved)
				if c.away {
					require.Contains(t, shardOf(s, precious).WaitingFor, third)
					losses, _ := abandon(t, s, true)
					require.False(t, slices.ContainsFunc(losses, func(loss *tesselv1.ShardLoss) bool { return loss.Forced && !loss.Control }), losses)
					s.Start(third)
					time.Sleep(5 * time.Second)
				}
				if c.servers == 4 {
					acceptLoss(t, s)
				}
				require.Equal(t, "saved", nodetest.Events(t, s.Client(), precious)[saved.Position])
			})
		})
	}
}

// The site has grown from three servers to seven. The subject's shard has a current replica on a server that keeps its disk, and runs throughout.
func TestFoundersWithEmptyDisksDoNotFoundTheSiteAgain(t *testing.T) {
	longtest.Only(t)
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		s.Start("s4", "s5", "s6", "s7")
		time.Sleep(30 * time.Second)
		s.AwaitHealth()
		saved, err := s.Client().Send(t.Context(), nodetest.Append(precious, "saved"))
		require.NoError(t, err)
		t.Log("replicas:", s.AwaitHealth().Shards[subject.Shard(precious, nodetest.Shards)].Replicas)
		founders := []string{"s1", "s2", "s3"}
		s.Kill(founders...)
		time.Sleep(10*time.Second + 30*time.Millisecond)
		for _, name := range founders {
			delete(s.Disks, name)
		}
		s.Start(founders...)
		time.Sleep(20 * time.Second)
		c := clientOf(t, s, "c1", founders...)
		status, err := c.Admin().GetSite(t.Context(), new(tesselv1.GetSiteRequest))
		require.NoError(t, err)
		t.Logf("a founder lists %d hosts, and the problems %q", len(status.Hosts), status.Problems)
		if next, err := c.Send(within(t, 5*time.Second), nodetest.Append(precious, "next")); err == nil {
			require.Greater(t, next.Position, saved.Position)
		}
		require.Len(t, status.Hosts, 7)
	})
}

func TestTwoEmptyDisksOfThreeWaitForAnOperator(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		save(t, s.Client(), "on three", precious)
		time.Sleep(time.Second)
		s.Kill("s3")
		save(t, s.Client(), "on two", precious)
		wipe(s, "s1", "s2")
		s.Start("s3")
		for range 2 {
			awaitProblem(s, "s1, s2 have lost their copies")
			_, err := trySend(t, s.Client(), precious, "usurper", 10*time.Second)
			require.Error(t, err)
			s.Kill("s1", "s2", "s3")
			s.Start("s1", "s2", "s3")
		}
		awaitProblem(s, "have lost their copies")
		acceptLoss(t, s)
		require.Equal(t, 1, count(nodetest.Events(t, s.Client(), precious), "on three"))
	})
}

func TestDisksThatAreEmptiedInTurnNeedNoOperator(t *testing.T) {
	inSite(t, 3, func(_ *testing.T, s *nodetest.Site) {
		load := s.StartLoad(12, 200*time.Millisecond)
		for _, name := range s.Servers() {
			wipe(s, name)
			s.AwaitHealth()
		}
		load.Verify()
	})
}

// The shards have moved, so the empty replicas do not even know who the others are.
func TestAShardThatHasMovedAndLostEveryCopyGoesOnOnlyWhenTold(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		s.Start("s4")
		time.Sleep(30 * time.Second)
		shards := s.AwaitHealth().Shards
		moved := shards[slices.IndexFunc(shards, func(shard *tesselv1.ShardStatus) bool { return slices.Contains(shard.Replicas, "s4") })]
		wipe(s, moved.Replicas...)
		time.Sleep(10 * time.Second)
		stuck := awaitProblem(s, "have lost their copies").Shards[moved.Shard]
		require.Empty(t, stuck.Leader)
		require.ElementsMatch(t, moved.Replicas, stuck.LostCopies)
		acceptLoss(t, s)
	})
}

func TestASiteOfFourWaitsForItsFourthServerAfterAPowerCut(t *testing.T) {
	inSite(t, 4, func(t *testing.T, s *nodetest.Site) {
		save(t, s.Client(), "saved", precious)
		s.Kill("s4")
		time.Sleep(time.Minute) // Its replicas are rebuilt.
		s.Kill("s1", "s2", "s3")
		s.Start("s1", "s2", "s3")
		awaitProblem(s, "a restarted replica waits for s4")
		losses, err := abandon(t, s, true, "s4")
		require.NoError(t, err)
		require.Len(t, losses, nodetest.Shards+1)
		_, err = s.Client().Admin().RemoveServer(t.Context(), &tesselv1.ServerRequest{Server: "s4"})
		require.NoError(t, err)
		s.AwaitHealth()

		s.Kill("s1", "s2", "s3")
		s.Start("s1", "s2", "s3")
		s.AwaitHealth()
		require.Equal(t, 1, count(nodetest.Events(t, s.Client(), precious), "saved"))
	})
}

func TestPowerCutsWhileASiteIsFoundedNeedNoOperator(t *testing.T) {
	for step := range 24 {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				s, all := nodetest.NewSite(t, nodetest.NewNetwork(uint64(step)), "s", 3), []string{"s1", "s2", "s3"}
				s.Start(all...)
				time.Sleep(time.Second + time.Duration(step*step)*100*time.Microsecond)
				s.Kill(all[step%2:]...)
				s.Start(all[step%2:]...)
				s.AwaitHealth()
			})
		})
	}
}

func TestAFounderThatHasLostOnlyItsMapFoundsNoOtherSite(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		save(t, s.Client(), "saved", precious)
		time.Sleep(time.Second)
		s.Kill("s3")
		sound := s.Copy("s3")
		rewrite(t, s.Disks["s3"], "/data/site-map", flipBits)
		rewrite(t, s.Disks["s3"], "/data/control-state", flipBits)
		wipe(s, "s1", "s2")
		s.Start("s3")
		time.Sleep(10 * time.Second)
		awaitProblem(s, "the founder s3 has data, but has lost the site's map")
		s.Kill("s3")
		s.Disks["s3"] = sound
		s.Start("s3")
		awaitProblem(s, "have lost their copies")
		acceptLoss(t, s)
		require.Equal(t, 1, count(nodetest.Events(t, s.Client(), precious), "saved"))
	})
}

func TestASiteWhoseMapsAreAllDamagedTakesTheControlGroups(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		s.Start("s4")
		time.Sleep(30 * time.Second)
		load, all := s.StartLoad(12, 200*time.Millisecond), s.Servers()
		s.Kill(all...)
		for _, name := range all {
			rewrite(t, s.Disks[name], "/data/site-map", flipBits)
		}
		s.Start(all...)
		s.AwaitHealth()
		load.Verify()
	})
}

// The three disks are all from before s4 joined, and its first dials to them are lost.
func TestOldDisksListenForAServerThatTheyNeverKnew(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		old1, old2 := s.Copy("s1"), s.Copy("s2")
		s.Kill("s3")
		s.Start("s4")
		time.Sleep(time.Minute)
		saved, err := s.Client().Send(t.Context(), nodetest.Append(precious, "saved"))
		require.NoError(t, err)
		time.Sleep(time.Second)
		s.Kill("s1", "s2")
		time.Sleep(10*time.Second + 30*time.Millisecond)
		s.Disks["s1"], s.Disks["s2"] = old1, old2
		s.Net.CutBoth("s4", fault.Anyone)
		s.Start("s1", "s2", "s3")
		time.Sleep(150 * time.Millisecond)
		s.Net.HealAll()
		s.AwaitHealth()
		require.Equal(t, "saved", nodetest.Events(t, s.Client(), precious)[saved.Position])
	})
}

// No server that has the site's data runs when the founders start.
func TestFoundersWithEmptyDisksWaitForTheirContacts(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		s.Start("s4")
		time.Sleep(30 * time.Second)
		s.AwaitHealth()
		s.Kill("s4")
		s.Adjust = withContact
		wipe(s, "s1", "s2", "s3")
		time.Sleep(time.Minute)
		_, err := trySend(t, s.Client(), precious, "usurper", 5*time.Second)
		require.Error(t, err)
		awaitProblem(s, "the contact s4 is silent")
		s.Start("s4")
		awaitProblem(s, "have lost their copies")
		acceptLoss(t, s)
	})
}

func withContact(cfg *node.Config) { cfg.Contacts = []node.Member{{Name: "s4", Address: "s4:1"}} }

func TestANewSiteIsFoundedOnceItsContactsAreUp(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		s.Adjust = withContact
		s.Start("s1", "s2", "s3", "s4")
		s.Await("replicas on the contact", func(status *tesselv1.SiteStatus) bool { return nodetest.Host(status, "s4").GetReplicas() > 0 })
	})
}

// With that file, a later loss of its logs would pass for the founding. One of four founders has no control state, whose saves flush the folder too.
func TestAPowerCutDoesNotMakeAFoundersDiskUnusedAgain(t *testing.T) {
	inSite(t, 4, func(t *testing.T, s *nodetest.Site) {
		for _, name := range s.Servers() {
			files, err := s.Copy(name).List("/data")
			require.NoError(t, err)
			require.NotContains(t, files, "unused", name)
		}
	})
}
