package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/shard/shardtest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// forgetOnLeader leaves shard 0 with a leader that lacks what a command wrote, though all three running checksums are the same.
func forgetOnLeader(t *testing.T, s *nodetest.Site, written *pb.Command) (leader string) {
	leader = s.AwaitHealth().Shards[0].Leader
	all := s.Servers()
	s.Kill(all...)
	for _, name := range all {
		if name != leader {
			misleadIn(t, s, name, noRunningSum, written)
		}
	}
	s.Start(all...)
	require.Equal(t, leader, s.AwaitHealth().Shards[0].Leader)
	return leader
}

func awaitRebuild(s *nodetest.Site, name string) {
	s.Await("the rebuild", func(status *tesselv1.SiteStatus) bool { return len(nodetest.Host(status, name).GetSetAside()) > 0 })
	s.AwaitHealth()
}

func TestALeaderThatLostARowDoesNotSayThatNothingIsFound(t *testing.T) {
	reads := map[string]func(*testing.T, tesselv1.SubjectsClient) error{
		"an outcome": func(t *testing.T, api tesselv1.SubjectsClient) error {
			_, err := api.GetOutcome(within(t, time.Second), &tesselv1.GetOutcomeRequest{Subject: straySubject, RequestId: "stray"})
			return err
		},
		"a subject": func(t *testing.T, api tesselv1.SubjectsClient) error {
			_, err := api.Describe(within(t, time.Second), &tesselv1.DescribeRequest{Subject: straySubject})
			return err
		},
	}
	for name, read := range reads {
		t.Run(name, func(t *testing.T) {
			inTrimmedSite(t, func(t *testing.T, s *nodetest.Site, _ *nodetest.Load) {
				leader := forgetOnLeader(t, s, shardtest.Queue(straySubject, &tesselv1.RequestID{Name: "stray"}, nil))
				api, began := s.Client().API(), time.Now()
				for err := read(t, api); err != nil; err = read(t, api) {
					require.False(t, refusal.Is(err, refusal.NotFound), "two replicas have it")
					require.Less(t, time.Since(began), 2*time.Second, "the read itself should have the leader outvoted")
					time.Sleep(10 * time.Millisecond)
				}
				awaitRebuild(s, leader)
			})
		})
	}
}

func claimInShardZero(key, commitment string) shard.LoneClaim {
	return shard.LoneClaim{Key: inShardZero(key), From: straySubject, Commitment: commitment, Position: 1}
}

// claimForms are the two ways in which a claim reaches its key's shard.
var claimForms = map[string]func(shard.LoneClaim) *pb.Command{
	"in a batch": func(c shard.LoneClaim) *pb.Command { return shardtest.Claims(c) },
	"by itself":  func(c shard.LoneClaim) *pb.Command { return shardtest.Deliver(c.Front()) },
}

func isGranted(s *nodetest.Site, through string, claim *pb.Command) bool {
	answer := make(chan *pb.Result, 1)
	s.Running[through].Router().Submit(0, claim, func(result *pb.Result) { answer <- result })
	result := <-answer
	return slices.Contains(result.Granted, true) || slices.ContainsFunc(result.Delivered.GetVerdicts(), (*tesselv1.KeyVerdict).GetGranted)
}

func TestALeaderThatLostAKeyDoesNotGrantItAgain(t *testing.T) {
	for name, form := range claimForms {
		t.Run(name, func(t *testing.T) {
			inTrimmedSite(t, func(t *testing.T, s *nodetest.Site, _ *nodetest.Load) {
				leader := forgetOnLeader(t, s, claimForms["by itself"](claimInShardZero("lift", "first")))
				other := slices.DeleteFunc(s.Servers(), func(name string) bool { return name == leader })[0]
				for range 10 {
					require.False(t, isGranted(s, other, form(claimInShardZero("lift", "second"))), "granted twice")
					time.Sleep(20 * time.Millisecond)
				}
				require.True(t, isGranted(s, other, form(claimInShardZero("another", "second"))), "a sound replica should lead by now")
				awaitRebuild(s, leader)
			})
		})
	}
}

func TestEitherFollowerConfirmsAtOnce(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		leader := s.AwaitHealth().Shards[0].Leader
		for _, away := range slices.DeleteFunc(s.Servers(), func(name string) bool { return name == leader }) {
			s.Kill(away)
			api := s.Client().API()
			time.Sleep(time.Second)
			began := time.Now()
			for name, form := range claimForms {
				require.True(t, isGranted(s, leader, form(claimInShardZero(away+name, "first"))))
			}
			_, err := api.Describe(t.Context(), &tesselv1.DescribeRequest{Subject: straySubject})
			require.True(t, refusal.Is(err, refusal.NotFound), err)
			require.Less(t, time.Since(began), 15*time.Millisecond, "a follower that is not hurried applies after 20 ms or more")
			s.Start(away)
			s.AwaitHealth()
		}
	})
}

func TestAFollowerThatFallsSilentHoldsUpOneGrantBriefly(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		leader := s.AwaitHealth().Shards[0].Leader
		timed := func(key string) time.Duration {
			began := time.Now()
			require.True(t, isGranted(s, leader, shardtest.Claims(claimInShardZero(key, "first"))))
			return time.Since(began)
		}
		timed("to choose a follower")
		var longest time.Duration
		for _, silent := range slices.DeleteFunc(s.Servers(), func(name string) bool { return name == leader }) {
			s.Net.CutBoth(silent, fault.Anyone)
			longest = max(longest, timed(silent+"-first"))
			require.Less(t, timed(silent+"-next"), 15*time.Millisecond, "it should ask the one that answered")
			s.Net.HealAll()
			s.AwaitHealth()
			time.Sleep(time.Second)
		}
		require.Less(t, longest, 30*time.Millisecond)
	})
}

func TestAFaultyFollowerHoldsUpNoGrantAndPlantsNoAnswer(t *testing.T) {
	inTrimmedSite(t, func(t *testing.T, s *nodetest.Site, _ *nodetest.Load) {
		leader := s.AwaitHealth().Shards[0].Leader
		faulty := slices.DeleteFunc(s.Servers(), func(name string) bool { return name == leader })[0]
		s.Kill(faulty)
		plantStray(t, s, faulty, noRunningSum)
		misleadIn(t, s, faulty, noRunningSum, claimForms["by itself"](claimInShardZero("lift", "stray")))
		s.Start(faulty)
		s.AwaitHealth()
		require.True(t, isGranted(s, leader, shardtest.Claims(claimInShardZero("lift", "first"))))
		for range 20 {
			_, err := s.Client().API().Describe(t.Context(), &tesselv1.DescribeRequest{Subject: straySubject})
			require.True(t, refusal.Is(err, refusal.NotFound), err)
		}
		awaitRebuild(s, faulty)
	})
}

// The follower that is left must first catch up on what it missed.
func TestGrantsGoOnWithOneFollowerDeadAndTheOtherJustBack(t *testing.T) {
	inTrimmedSite(t, func(t *testing.T, s *nodetest.Site, _ *nodetest.Load) {
		leader := s.AwaitHealth().Shards[0].Leader
		followers := slices.DeleteFunc(s.Servers(), func(name string) bool { return name == leader })
		s.Net.CutBoth(followers[0], fault.Anyone)
		for i := range 200 {
			require.True(t, isGranted(s, leader, shardtest.Claims(claimInShardZero(fmt.Sprint("lift", i), "first"))))
		}
		time.Sleep(5 * time.Second)
		s.Kill(followers[1])
		s.Net.HealAll()
		began := time.Now()
		for name, form := range claimForms {
			for !isGranted(s, leader, form(claimInShardZero(name, "first"))) {
				require.Less(t, time.Since(began), 5*time.Second)
				time.Sleep(10 * time.Millisecond)
			}
			require.False(t, isGranted(s, leader, form(claimInShardZero("lift7", "second"))), "granted twice")
		}
		_, err := s.Client().API().Describe(within(t, 5*time.Second), &tesselv1.DescribeRequest{Subject: straySubject})
		require.True(t, refusal.Is(err, refusal.NotFound), err)
	})
}
