package node_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/host/builtin"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// drainFor drains a server, and returns the status some time later.
func drainFor(s *nodetest.Site, name string, span time.Duration) *tesselv1.SiteStatus {
	_, err := s.Client().Admin().DrainServer(s.T.Context(), &tesselv1.ServerRequest{Server: name})
	require.NoError(s.T, err)
	time.Sleep(span)
	return s.Await("a status", func(*tesselv1.SiteStatus) bool { return true })
}

func awaitSafeToStop(s *nodetest.Site, name string) {
	s.Await(name+" to be safe to stop", func(status *tesselv1.SiteStatus) bool { return nodetest.Host(status, name).GetSafeToStop() })
}

// The answer races the server's next report, so there are many rounds.
func TestAnUndrainedServerIsNoLongerSafeToStop(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		admin, server := clientOf(t, s, "ops", "s2").Admin(), &tesselv1.ServerRequest{Server: "s1"}
		for range 20 {
			_, err := admin.DrainServer(t.Context(), server)
			require.NoError(t, err)
			awaitSafeToStop(s, "s1")
			status, err := admin.UndrainServer(t.Context(), server)
			require.NoError(t, err)
			host := nodetest.Host(status, "s1")
			require.Equal(t, tesselv1.ServerState_ACTIVE, host.State)
			require.False(t, host.SafeToStop)
			require.False(t, host.Drained)
			time.Sleep(200 * time.Millisecond)
		}
	})
}

func TestAServerThatAShardNeedsIsNotSafeToStop(t *testing.T) {
	longtest.Only(t)
	inSite(t, 5, func(t *testing.T, s *nodetest.Site) {
		require.True(t, nodetest.Host(drainFor(s, "s1", 5*time.Second), "s1").SafeToStop)
		s.Kill("s1")
		status := drainFor(s, "s2", 5*time.Second)
		require.False(t, nodetest.Host(status, "s2").SafeToStop)
		require.Contains(t, strings.Join(status.Warnings, "\n"), "s2 is not safe to stop")

		awaitSafeToStop(s, "s2") // Others have stood in for s1.
		s.Kill("s2")
		load := s.StartLoad(24, 200*time.Millisecond)
		time.Sleep(time.Second)
		require.Less(t, load.Verify(), 5*time.Second)
	})
}

// The repair of s1 is followed by moves for balance, in which a shard's last live witness becomes a replica.
func TestAMoveDoesNotComeToNeedAServerThatIsSafeToStop(t *testing.T) {
	longtest.Only(t)
	inSiteOfFive(t, 24, func(t *testing.T, s *nodetest.Site, _, _ []string) {
		drainFor(s, "s1", 2*time.Second)
		s.Kill("s1")
		drainFor(s, "s2", 29*time.Second)
		admin := clientOf(t, s, "ops", "s3").Admin()
		safe, since := false, time.Now()
		var status *tesselv1.SiteStatus
		for end := since.Add(time.Minute); !safe || time.Since(since) < 2*time.Second; {
			require.True(t, time.Now().Before(end), "s2 never became safe to stop")
			var err error
			status, err = admin.GetSite(t.Context(), new(tesselv1.GetSiteRequest))
			require.NoError(t, err)
			if !safe {
				safe, since = nodetest.Host(status, "s2").SafeToStop, time.Now()
			}
			// No server is called safe while a shard is between leaders.
			if !slices.ContainsFunc(status.Shards, func(shard *tesselv1.ShardStatus) bool { return len(shard.Voters) == 0 }) {
				require.Equal(t, safe, nodetest.Host(status, "s2").SafeToStop, "%v", status.Warnings)
			}
		}
		require.True(t, slices.ContainsFunc(status.Shards, func(shard *tesselv1.ShardStatus) bool { return len(shard.Voters) == 4 }), "no move was held back")

		s.Kill("s2")
		load := s.StartLoad(48, 200*time.Millisecond)
		time.Sleep(time.Second)
		require.Less(t, load.Verify(), 5*time.Second)
		s.Await("the moves to end", func(status *tesselv1.SiteStatus) bool {
			return !slices.ContainsFunc(status.Shards, func(shard *tesselv1.ShardStatus) bool { return shard.Moving || slices.Contains(shard.Voters, "s2") })
		})
	})
}

// withBusyGuestHost has east1 host a subject of west, and one of its own.
func withBusyGuestHost(t *testing.T, test func(east, west *nodetest.Site, act func(s *nodetest.Site))) {
	withBusyGuestHostOn(t, map[string]*fault.SmallDisk{}, test)
}

func withBusyGuestHostOn(t *testing.T, westDisks map[string]*fault.SmallDisk, test func(east, west *nodetest.Site, act func(s *nodetest.Site))) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		net, crane := nodetest.NewNetwork(1), &timedCrane{starts: map[string][]time.Time{}}
		east, west := nodetest.NewSite(t, net, "east", 3), nodetest.NewSite(t, net, "west", 3)
		west.Adjust = func(cfg *node.Config) {
			if cfg.Site == "west" {
				disk := fault.NewSmallDisk(cfg.Env.FS)
				cfg.Env.FS, westDisks[cfg.Name] = disk, disk
			}
			hosted := builtin.Log(map[string]builtin.Target{"crane": {}}).Hosted()
			hosted.Performers = map[string]kind.Performer{"crane": crane}
			cfg.Kinds = []kind.Hosted{hosted}
		}
		east.Adjust = func(cfg *node.Config) {
			west.Adjust(cfg)
			cfg.Others = map[string]node.OtherSite{"west": {Servers: west.Founders, Shards: nodetest.Shards, Host: true}}
		}
		west.Found()
		pinTo(t, east.Found().Client(), "east/log/a", "east1")
		pinTo(t, west.Client(), "west/log/a", "east.east1")
		test(east, west, func(s *nodetest.Site) {
			order := pb.Encode(&tesselv1.Append{Commitments: []*tesselv1.Call{{Target: "crane", Data: []byte("15s")}}})
			_, err := s.Client().Send(t.Context(), &tesselv1.SendRequest{Subject: s.Name + "/log/a", Command: "append.proto", Data: order})
			require.NoError(t, err)
			time.Sleep(time.Second)
		})
	})
}

func TestADrainGivesUpOtherSitesSubjectsAndWaitsForTheirActions(t *testing.T) {
	withBusyGuestHost(t, func(east, west *nodetest.Site, act func(*nodetest.Site)) {
		act(west)
		require.False(east.T, nodetest.Host(drainFor(east, "east1", 5*time.Second), "east1").SafeToStop)
		awaitSafeToStop(east, "east1")
		now := describe(east.T, west.Client(), "west/log/a")
		require.NotEqual(east.T, "east.east1", now.Holder.GetName())
		require.Empty(east.T, now.Owes)
	})
}

func TestASiteThatIsOutOfReachHoldsUpNoDrain(t *testing.T) {
	withBusyGuestHost(t, func(east, west *nodetest.Site, _ func(*nodetest.Site)) {
		west.Kill(west.Servers()...)
		require.True(east.T, nodetest.Host(drainFor(east, "east1", 10*time.Second), "east1").SafeToStop)
	})
}

func TestAnotherSitesFullDisksHoldUpNoDrain(t *testing.T) {
	disks := map[string]*fault.SmallDisk{}
	withBusyGuestHostOn(t, disks, func(east, west *nodetest.Site, _ func(*nodetest.Site)) {
		disks["west1"].SetFree(nearlyFull)
		disks["west2"].SetFree(nearlyFull)
		awaitProblem(west, "nothing can be saved")
		require.True(east.T, nodetest.Host(drainFor(east, "east1", 10*time.Second), "east1").SafeToStop)
	})
}

func TestADrainWaitsUntilAnotherSiteHasSavedAnOutcome(t *testing.T) {
	longtest.Only(t)
	for name, full := range map[string]bool{"full disks": true, "out of reach": false} {
		t.Run(name, func(t *testing.T) {
			disks := map[string]*fault.SmallDisk{}
			withBusyGuestHostOn(t, disks, func(east, west *nodetest.Site, act func(*nodetest.Site)) {
				act(west)
				for name, disk := range disks {
					if full {
						disk.SetFree(nearlyFull)
					} else {
						west.Net.CutBoth(name, fault.Anyone)
					}
				}
				require.False(east.T, nodetest.Host(drainFor(east, "east1", 30*time.Second), "east1").SafeToStop)
				west.Net.HealAll()
				for _, disk := range disks {
					disk.SetFree(fault.SmallDiskBytes)
				}
				awaitSafeToStop(east, "east1")
				east.Kill("east1")
				time.Sleep(5 * time.Second)
				require.Empty(east.T, describe(east.T, west.Client(), "west/log/a").Owes)
			})
		})
	}
}

func TestAStopGivesUpOtherSitesSubjectsWhileItWaitsForAnAction(t *testing.T) {
	withBusyGuestHost(t, func(east, west *nodetest.Site, act func(*nodetest.Site)) {
		act(east)
		left, server := make(chan error, 1), east.Running["east1"]
		go func() { left <- server.Leave(east.T.Context()) }()
		time.Sleep(3 * time.Second)
		holder := describe(east.T, west.Client(), "west/log/a").Holder.GetName()
		require.Empty(east.T, left)
		require.NoError(east.T, <-left)
		require.NotEqual(east.T, "east.east1", holder)
	})
}

func TestAStopDoesNotWaitForShardsThatLackRoom(t *testing.T) {
	for _, name := range []string{"s1", "s3"} {
		t.Run(name, func(t *testing.T) {
			inSickSite(t, 3, func(t *testing.T, s *sickSite) {
				load := s.StartLoad(12, 200*time.Millisecond)
				time.Sleep(time.Second)
				s.setFree(nearlyFull, "s1", "s2")
				awaitProblem(s.Site, "nothing can be saved")
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
				defer cancel()
				_ = s.Running[name].Leave(ctx) // It says what it could not hand over.
				waited := ctx.Err()
				s.Kill(name)
				s.Start(name)
				s.setFree(fault.SmallDiskBytes, "s1", "s2")
				s.AwaitHealth()
				load.Verify()
				require.NoError(t, waited)
			})
		})
	}
}

func TestADrainDoesNotCountOnAServerThatIsStopping(t *testing.T) {
	withBusyGuestHost(t, func(east, _ *nodetest.Site, act func(*nodetest.Site)) {
		act(east)
		left, server := make(chan error, 1), east.Running["east1"]
		go func() { left <- server.Leave(east.T.Context()) }()
		status := drainFor(east, "east2", 5*time.Second)
		require.Empty(east.T, left)
		require.NoError(east.T, <-left)
		require.False(east.T, nodetest.Host(status, "east2").SafeToStop)
		require.Contains(east.T, status.Problems, "east1 is stopping")
	})
}

func TestAnotherSitesLeaderlessShardHoldsUpNoDrain(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		net := nodetest.NewNetwork(1)
		east, west := nodetest.NewSite(t, net, "east", 3), nodetest.NewSite(t, net, "west", 5).Found()
		east.Adjust = func(cfg *node.Config) {
			cfg.Others = map[string]node.OtherSite{"west": {Servers: west.Founders, Shards: nodetest.Shards, Host: true}}
		}
		east.Found()
		west.Kill("west1", "west2")
		awaitProblem(west, "no leader")
		require.True(t, nodetest.Host(drainFor(east, "east1", 10*time.Second), "east1").SafeToStop)
	})
}

func TestTheOnlyServerWithTheHistoryIsNotSafeToStop(t *testing.T) {
	longtest.Only(t)
	inAgedSite(t, 3, func(t *testing.T, s *nodetest.Site, load *nodetest.Load) {
		load.Verify()
		for _, name := range []string{"s2", "s3"} {
			s.Kill(name)
			for _, info := range segmentsOn(t, s, name) {
				require.NoError(t, s.Disks[name].Remove("/data/segments/"+info.Name()))
			}
			s.Start(name)
			time.Sleep(2 * time.Second)
		}
		require.False(t, nodetest.Host(drainFor(s, "s1", 3*time.Second), "s1").SafeToStop)
		time.Sleep(2 * aged / repairRate * time.Second)
		awaitSafeToStop(s, "s1")
		s.Kill("s1")
		requireNoise(t, s)
	})
}

func TestAPowerCutDuringTheRemovalOfADeadServerDoesNotWaitForIt(t *testing.T) {
	inSite(t, 5, func(t *testing.T, s *nodetest.Site) {
		time.Sleep(time.Second)
		s.Kill("s1")
		time.Sleep(2 * time.Second)
		remove(t, s, "s1")
		time.Sleep(10 * time.Second)
		others := s.Servers()
		s.Kill(others...)
		s.Start(others...)
		awaitRemoved(s, "s1")
		s.AwaitHealth()
	})
}

func TestAPowerCutWhileTwoOfFiveAreRemovedDoesNotWaitForTheDeadOne(t *testing.T) {
	longtest.Only(t)
	inSiteOfFiveAt(t, version.Previous, nodetest.Shards, func(t *testing.T, s *nodetest.Site, _, _ []string) {
		time.Sleep(time.Second)
		s.Kill("s1")
		time.Sleep(2 * time.Second)
		remove(t, s, "s1")
		time.Sleep(5 * time.Second)
		remove(t, s, "s2")
		time.Sleep(10 * time.Second)
		others := s.Servers()
		s.Kill(others...)
		s.Start(others...)
		awaitRemoved(s, "s1")
		awaitRemoved(s, "s2")
		s.AwaitHealth()
	})
}

func TestADrainLeavesTheJournalsOfManyFinishedSubjectsAlone(t *testing.T) {
	longtest.Only(t)
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		time.Sleep(20 * time.Second)
		c, server := s.Client(), s.AwaitHealth().Shards[0].Leader
		var finished []string
		var sends errgroup.Group
		sends.SetLimit(200)
		step := func(id string) error {
			_, err := c.Send(t.Context(), &tesselv1.SendRequest{Subject: id, Command: "append", Data: []byte(`{"events":[{"type":"e"}]}`)})
			return err
		}
		for i := 0; len(finished) < 4000; i++ {
			if id := fmt.Sprint("s/log/done-", i); subject.Shard(id, nodetest.Shards) == 0 {
				finished = append(finished, id)
				sends.Go(func() error { return step(id) })
			}
		}
		require.NoError(t, sends.Wait())
		pinned := finished[1]
		_, err := c.Admin().MoveSubject(t.Context(), &tesselv1.MoveSubjectRequest{Subject: pinned, To: server})
		require.NoError(t, err)
		load := s.StartLoad(60, 300*time.Millisecond)
		time.Sleep(time.Second)

		require.True(t, nodetest.Host(drainFor(s, server, 2*time.Second), server).GetSafeToStop())
		require.Less(t, load.Verify(), 250*time.Millisecond)
		require.NotContains(t, []string{"", server}, describe(t, c, pinned).PinnedTo)
		for i := 0; i < len(finished); i += 100 {
			require.EqualValues(t, 1, describe(t, c, finished[i]).Position)
			require.NoError(t, step(finished[i]))
			require.NotEqual(t, server, describe(t, c, finished[i]).Holder.GetName())
		}
	})
}
