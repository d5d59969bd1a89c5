package node_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const farRoundTrip = 40 * time.Millisecond

// roomedSite has the room of each server as one letter. The room z is far, and a dash is no room.
type roomedSite struct {
	*nodetest.Site
	rooms map[string]string
}

func newRoomedSite(t *testing.T, layout string) *roomedSite {
	s := &roomedSite{nodetest.NewSite(t, nodetest.NewNetwork(1), "s", len(layout)), map[string]string{}}
	for i, room := range layout {
		if room != '-' {
			s.rooms[s.Server(i+1)] = string(room)
		}
	}
	s.Adjust = func(cfg *node.Config) { cfg.Room, cfg.Far = s.rooms[cfg.Name], s.rooms[cfg.Name] == "z" }
	s.around("z", func(inside, outside string) {
		s.Net.SetDelay(inside, outside, farRoundTrip/2)
		s.Net.SetDelay(outside, inside, farRoundTrip/2)
	})
	return s
}

func (s *roomedSite) in(room string) (names []string) {
	for name, own := range s.rooms {
		if own == room {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// around visits each link that leaves a room.
func (s *roomedSite) around(room string, visit func(inside, outside string)) {
	for _, inside := range s.in(room) {
		visit(inside, "client")
		for outside, other := range s.rooms {
			if other != room {
				visit(inside, outside)
			}
		}
	}
}

func (s *roomedSite) awaitSafety() *tesselv1.SiteStatus {
	s.T.Helper()
	return s.Await("a site that would survive any room", func(status *tesselv1.SiteStatus) bool {
		return len(status.Rooms) >= 3 && len(status.Problems) == 0 && !nodetest.Moving(status) && !slices.ContainsFunc(status.Rooms, func(r *tesselv1.RoomStatus) bool {
			return len(r.WouldStop)+len(r.WouldLose) > 0 || r.WouldStopControl
		})
	})
}

func (s *roomedSite) awaitWarning(warning string) *tesselv1.SiteStatus {
	s.T.Helper()
	return s.Await(warning, func(status *tesselv1.SiteStatus) bool { return slices.Contains(status.Warnings, warning) })
}

// watchQuorums fails the test if one room is ever seen to hold a quorum, or the far one a witness.
func (s *roomedSite) watchQuorums() (stop func()) {
	tasks, admin := syncx.NewGroup(), s.Client().Admin()
	tasks.Go(func(ctx context.Context) {
		for syncx.Sleep(ctx, 100*time.Millisecond) {
			status, _ := admin.GetSite(ctx, new(tesselv1.GetSiteRequest))
			for _, group := range append(status.GetShards(), status.GetControl()) {
				voters := map[string]int{}
				for _, name := range group.GetVoters() {
					room := nodetest.Host(status, name).GetRoom()
					voters[room]++
					assert.LessOrEqual(s.T, 2*voters[room], len(group.Voters), "%v", group)
				}
				for _, name := range group.GetWitnesses() {
					assert.NotEqual(s.T, "z", nodetest.Host(status, name).GetRoom(), "%v", group)
				}
			}
		}
	})
	s.T.Cleanup(tasks.Stop)
	return tasks.Stop
}

// slowestSave is that of some subjects which are awake. None may run in the far room.
func (s *roomedSite) slowestSave() (slowest time.Duration) {
	c := s.Client()
	defer c.Close()
	time.Sleep(10 * farRoundTrip)
	for i := range 18 {
		id := fmt.Sprint("s/log/timed", i)
		for _, timed := range []bool{false, true} {
			began := time.Now()
			_, err := c.Send(s.T.Context(), nodetest.Append(id, "e"))
			require.NoError(s.T, err)
			if timed {
				slowest = max(slowest, time.Since(began))
			}
		}
		described, err := c.API().Describe(s.T.Context(), &tesselv1.DescribeRequest{Subject: id})
		require.NoError(s.T, err)
		require.NotEqual(s.T, "z", s.rooms[described.Holder.GetName()])
	}
	return slowest
}

func TestASiteSavesQuicklyBesideAFarRoomAndOutlivesANearOne(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newRoomedSite(t, "zaabb")
		s.Found()
		s.awaitSafety()
		s.watchQuorums()
		require.Less(t, s.slowestSave(), farRoundTrip/2)
		load := s.StartLoad(12, 100*time.Millisecond)
		time.Sleep(3 * time.Second)
		status := s.awaitSafety()
		require.Empty(t, status.Warnings)
		require.Zero(t, nodetest.Host(status, "s1").Leads)

		s.Kill(s.in("a")...)
		s.awaitWarning("without the room b, shards 0-5 would stop saving")
		time.Sleep(time.Second)
		require.Less(t, load.Verify(), time.Second)
	})
}

func TestTwoSilentRoomsAreAbandonedOnlyOnTheOperatorsWord(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newRoomedSite(t, "abc")
		s.Found()
		s.Kill("s2", "s3")
		time.Sleep(2 * time.Second)
		req := &tesselv1.AbandonRequest{Servers: []string{"s2", "s3"}, Yes: true}
		_, err := s.Client().Admin().AbandonServers(t.Context(), req)
		require.ErrorContains(t, err, "the rooms b and c may only be cut off")
		req.RoomsDown = true
		_, err = s.Client().Admin().AbandonServers(t.Context(), req)
		require.NoError(t, err)
		s.Await("leaders", func(status *tesselv1.SiteStatus) bool {
			return nodetest.Host(status, "s1").GetLeads() == nodetest.Shards
		})
		s.awaitWarning("without the room a, shards 0-5 could lose saved steps")
	})
}

func TestNoRoomIsCalledSafeWhileOneHasTheLastCopy(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newRoomedSite(t, "abz")
		s.Found()
		s.awaitSafety()
		s.Kill("s2", "s3")
		delete(s.Disks, "s2")
		delete(s.Disks, "s3")
		s.Start("s2", "s3")
		time.Sleep(3 * time.Second)
		for _, room := range s.awaitWarning("without the room a, shards 0-5 could lose saved steps").Rooms {
			require.Len(t, room.WouldStop, nodetest.Shards, room.Name)
		}
	})
}

// The room that is back may have old disks, and the far one may lack the newest steps.
func TestARoomThatRestartsWaitsForTheOneThatWentWithItAndSaysSo(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*roomedSite){
		"returns": func(s *roomedSite) { s.Start(s.in("a")...) },
		"is abandoned": func(s *roomedSite) {
			_, err := s.Client().Admin().AbandonServers(s.T.Context(), &tesselv1.AbandonRequest{Servers: s.in("a"), Yes: true})
			require.NoError(s.T, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				s := newRoomedSite(t, "zaabb")
				s.Found()
				s.awaitSafety()
				load := s.StartLoad(6, 500*time.Millisecond)
				time.Sleep(3 * time.Second)
				s.awaitSafety()
				s.Kill(slices.Concat(s.in("a"), s.in("b"))...)
				s.Start(s.in("b")...)
				time.Sleep(3 * time.Second)
				rooms := s.awaitWarning("shards 0-5 cannot save until the room a returns or is abandoned, since replicas have restarted without it").Rooms
				require.Len(t, rooms[0].WouldStop, nodetest.Shards)
				require.Empty(t, slices.Concat(rooms[1].AwaitedBy, rooms[2].AwaitedBy))
				if end(s); name == "returns" {
					load.Verify()
				} else {
					load.VerifyAcrossALoss()
				}
			})
		})
	}
}

func TestARoomThatWasOnlyCutOffWaitsForNoOther(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newRoomedSite(t, "zaabb")
		s.Found()
		s.awaitSafety()
		load := s.StartLoad(6, 500*time.Millisecond)
		time.Sleep(3 * time.Second)
		s.awaitSafety()
		s.around("b", s.Net.CutBoth)
		s.Kill(s.in("a")...)
		time.Sleep(3 * time.Second)
		s.around("b", s.Net.HealBoth)
		s.Await("a site that goes on without the room a", func(status *tesselv1.SiteStatus) bool {
			return len(status.Rooms) > 0 && len(status.Rooms[0].WouldStop) == 0
		})
		load.Verify()
	})
}

// The far server may be on an old disk, and may have saved steps with the dead room while the other was late.
func TestAFarServerThatRestartsWaitsForARoomThatDiedMeanwhileAndSaysSo(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newRoomedSite(t, "aaabbbz")
		s.Found()
		s.awaitSafety()
		time.Sleep(time.Second)
		old := s.Copy("s7")
		s.around("b", s.Net.CutBoth)
		time.Sleep(3 * time.Second)
		receipt, err := trySend(t, s.Client(), precious, "e", time.Minute)
		require.NoError(t, err)
		s.Kill("s7")
		s.Kill(s.in("a")...)
		s.around("b", s.Net.HealBoth)
		s.Disks["s7"] = old
		s.Start("s7")
		time.Sleep(5 * time.Second)
		s.awaitWarning("shards 0-5 cannot save until the room a returns or is abandoned, since replicas have restarted without it")
		s.Start(s.in("a")...)
		next, err := trySend(t, s.Client(), precious, "e", time.Minute)
		require.NoError(t, err)
		require.Greater(t, next.Position, receipt.Position)
	})
}
