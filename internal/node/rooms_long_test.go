//go:build long

package node_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/placement"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

func TestEachRoomIsLostInTurnWithItsDisks(t *testing.T) {
	t.Parallel()
	for _, layout := range []string{"abz", "aaabz", "aaabbbzz", "aabbcc"} {
		t.Run(layout, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				s := newRoomedSite(t, layout)
				s.Found()
				rooms := s.awaitSafety().Rooms
				s.watchQuorums()
				load := s.StartLoad(12, 100*time.Millisecond)
				for _, room := range rooms {
					time.Sleep(time.Second)
					s.awaitSafety()
					s.Kill(room.Servers...)
					time.Sleep(3 * time.Second)
					for _, name := range room.Servers {
						delete(s.Disks, name)
					}
					s.Start(room.Servers...)
					s.awaitSafety()
				}
				longest := load.Verify()
				t.Log("the longest wait was", longest)
				require.Less(t, longest, 3*time.Second, "no step waits for a room to return")
			})
		})
	}
}

func TestNoRepairPutsAQuorumInOneRoomUntilAnOperatorAllowsIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newRoomedSite(t, "aabbz")
		s.Found()
		before := s.awaitSafety()
		stopWatching, load := s.watchQuorums(), s.StartLoad(6, 500*time.Millisecond)
		_, err := s.Client().Admin().RemoveServer(t.Context(), &tesselv1.ServerRequest{Server: "s5"})
		require.ErrorContains(t, err, "add a server to the room z")

		s.around("z", s.Net.CutBoth)
		time.Sleep(placement.RepairAfter + 5*time.Second)
		require.Less(t, s.slowestSave(), farRoundTrip/2)
		copies := func(count uint32) func(*tesselv1.SiteStatus) bool {
			return func(status *tesselv1.SiteStatus) bool {
				return !nodetest.Moving(status) && !slices.ContainsFunc(status.Shards, func(shard *tesselv1.ShardStatus) bool { return shard.Copies != count })
			}
		}
		s.Await("two copies", copies(2))
		stopWatching()

		admin := s.Client().Admin()
		_, err = admin.SetRoomRule(t.Context(), &tesselv1.SetRoomRuleRequest{Relaxed: true, MapVersion: before.MapVersion})
		require.NoError(t, err)
		status := s.Await("three copies", copies(3))
		require.Len(t, slices.Concat(status.Rooms[0].WouldLose, status.Rooms[1].WouldLose), nodetest.Shards)
		_, err = admin.SetRoomRule(t.Context(), &tesselv1.SetRoomRuleRequest{MapVersion: status.MapVersion})
		require.NoError(t, err)
		_, err = admin.SetRoomRule(t.Context(), &tesselv1.SetRoomRuleRequest{Relaxed: true, MapVersion: before.MapVersion})
		require.ErrorContains(t, err, "was set again", "a late copy of the first call")

		_, err = admin.SetRoomRule(t.Context(), &tesselv1.SetRoomRuleRequest{Relaxed: true})
		require.NoError(t, err)
		time.Sleep(2 * time.Second)
		s.around("z", s.Net.HealBoth)
		healed := time.Now()
		s.Await("the rule to hold again", func(status *tesselv1.SiteStatus) bool { return !status.RoomsRelaxed })
		require.Less(t, time.Since(healed), 10*time.Second)
		s.awaitSafety()
		load.Verify()
	})
}

func TestARunningSiteTakesUpRoomsOnceEveryServerNamesOne(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newRoomedSite(t, "------")
		before := s.Found().AwaitHealth()
		load := s.StartLoad(6, 200*time.Millisecond)
		for i, room := range "aabbzz" {
			name := s.Server(i + 1)
			if name == "s6" {
				status := s.awaitWarning("the site does not go by rooms until it has heard one from s6")
				for shard := range status.Shards {
					require.Equal(t, before.Shards[shard].Replicas, status.Shards[shard].Replicas)
				}
			}
			s.Kill(name)
			s.rooms[name] = string(room)
			s.Start(name)
			s.AwaitHealth()
		}
		s.awaitSafety()
		s.Await("no leader in the far room", func(status *tesselv1.SiteStatus) bool {
			return len(status.Problems) == 0 && nodetest.Host(status, "s5").GetLeads()+nodetest.Host(status, "s6").GetLeads() == 0
		})

		s.Start("s7")
		time.Sleep(5 * time.Second)
		require.Zero(t, nodetest.Host(s.awaitWarning("s7 names no room, so it is given no replicas"), "s7").Replicas)
		s.awaitSafety()
		s.Kill(s.in("a")...)
		time.Sleep(2 * time.Second)
		load.Verify()
	})
}

func TestReplicasMoveWithinTheirRoomsAndToAFourth(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newRoomedSite(t, "aaabbz")
		s.Found()
		s.awaitSafety()
		s.watchQuorums()
		load := s.StartLoad(6, 500*time.Millisecond)
		_, err := s.Client().Admin().RemoveServer(t.Context(), &tesselv1.ServerRequest{Server: "s1"})
		require.NoError(t, err)
		s.Await("the removal", func(status *tesselv1.SiteStatus) bool {
			return nodetest.Host(status, "s1").GetState() == tesselv1.ServerState_REMOVED
		})
		s.awaitSafety()
		s.Kill("s1", "s4", "s5")
		s.rooms["s7"], s.rooms["s8"] = "c", "c"
		s.Start("s7", "s8")
		s.Await("three copies in three rooms", func(status *tesselv1.SiteStatus) bool {
			return len(status.Rooms) == 4 && !nodetest.Moving(status) && !slices.ContainsFunc(status.Rooms, func(r *tesselv1.RoomStatus) bool { return len(r.WouldStop) > 0 })
		})
		load.Verify()
	})
}

func TestAFarLeaderLeavesSubjectsNearAndHandsOverWhenItCan(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newRoomedSite(t, "aabbz")
		s.Found()
		near := slices.DeleteFunc(s.awaitSafety().Shards[0].Replicas, func(name string) bool { return name == "s5" })
		for _, name := range near {
			_, err := s.Client().Admin().DrainServer(t.Context(), &tesselv1.ServerRequest{Server: name})
			require.NoError(t, err)
		}
		s.Await("a far leader", func(status *tesselv1.SiteStatus) bool { return status.Shards[0].Leader == "s5" })
		s.slowestSave()
		_, err := s.Client().Admin().UndrainServer(t.Context(), &tesselv1.ServerRequest{Server: near[0]})
		require.NoError(t, err)
		began := time.Now()
		s.Await("a near leader", func(status *tesselv1.SiteStatus) bool { return status.Shards[0].Leader == near[0] })
		require.Less(t, time.Since(began), 5*time.Second)
	})
}

func TestASiteThatIsRestoredInItsFarRoomSpreadsOverAllThree(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newRoomedSite(t, "aaabbz")
		s.Found()
		s.slowestSave()
		s.Restore(s.Backup())
		s.awaitSafety()
		require.Len(t, nodetest.Events(t, s.Client(), "s/log/timed0"), 2)
		s.Await("no leader in the far room", func(status *tesselv1.SiteStatus) bool {
			return len(status.Problems) == 0 && nodetest.Host(status, "s6").GetLeads() == 0
		})
	})
}

func TestDistanceIsNoSlowness(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newRoomedSite(t, "aabbz")
		s.Found()
		load := s.StartLoad(3, 50*time.Millisecond)
		time.Sleep(15 * time.Second) // A server that leads nothing is first judged after 10 s.
		require.Empty(t, s.awaitSafety().Warnings)
		load.Verify()
	})
}

func TestServersRestartWhileARoomIsAway(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newRoomedSite(t, "aaabbbz")
		s.Found()
		s.awaitSafety()
		load := s.StartLoad(6, 200*time.Millisecond)
		s.Kill(s.in("a")...)
		for _, name := range []string{"s4", "s7"} {
			time.Sleep(time.Second)
			s.Await("two copies, and witnesses that run", func(status *tesselv1.SiteStatus) bool {
				return !slices.ContainsFunc(append(status.Shards, status.Control), func(group *tesselv1.ShardStatus) bool {
					return group.GetCopies() < 2 || slices.ContainsFunc(group.Witnesses, func(witness string) bool { return s.rooms[witness] == "a" })
				})
			})
			time.Sleep(time.Second)
			s.Kill(name)
			s.Start(name)
			s.slowestSave()
		}
		load.Verify()
	})
}
