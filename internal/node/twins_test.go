package node_test

import (
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// startTwin starts s1 a second time, from a copy of its disk, on the machine "twin".
func startTwin(s *nodetest.Site) {
	s.Adjust = func(cfg *node.Config) {
		if cfg.Name == "twin" {
			cfg.Name = "s1"
		}
	}
	s.Disks["twin"] = s.Copy("s1")
	s.Start("twin")
}

func TestASecondCopyOfARunningServerIsRefused(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		load, c := s.StartLoad(12, 200*time.Millisecond), s.Client()
		time.Sleep(time.Second)
		before := describeAll(t, c, load.Subjects)
		startTwin(s)
		time.Sleep(5 * time.Second)
		for i, now := range describeAll(t, c, load.Subjects) {
			require.Equal(t, before[i].Epoch, now.Epoch)
		}
		require.Less(t, load.Verify(), 100*time.Millisecond)
	})
}

// The original never restarted, so nothing of its own tells it that it has missed what its twin promised.
func TestAnOriginalThatWasAwayDoesNotOutvoteWhatItsTwinSaved(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		const subject = "s/log/precious"
		caller := s.Client()
		s.Net.CutBoth("s1", fault.Anyone)
		startTwin(s)
		time.Sleep(3 * time.Second)
		s.Net.CutBoth("s3", fault.Anyone)
		saved, err := trySend(t, caller, subject, "precious", time.Minute)
		require.NoError(t, err)

		s.Kill("twin", "s2")
		s.Net.HealAll()
		receipt, err := trySend(t, caller, subject, "usurper", 10*time.Second)
		require.Error(t, err, "both copies of a saved event are away, yet: %v", receipt)
		s.Start("s2")
		s.AwaitHealth()
		require.Equal(t, "precious", nodetest.Events(t, caller, subject)[saved.Position])
	})
}

// The twin and one replica go on with the witnesses, while the original still leads the other replica.
func TestAnOriginalThatKeepsAQuorumServesNoStaleRead(t *testing.T) {
	inSite(t, 5, func(t *testing.T, s *nodetest.Site) {
		caller, shards := s.Client(), s.AwaitHealth().Shards
		led := slices.IndexFunc(shards, func(shard *tesselv1.ShardStatus) bool { return shard.Leader == "s1" })
		var id string
		for i := 0; id == "" || int(subject.Shard(id, nodetest.Shards)) != led; i++ {
			id = fmt.Sprint("s/log/", i)
		}
		_, err := trySend(t, caller, id, "old", time.Minute)
		require.NoError(t, err)
		time.Sleep(time.Second) // for the witnesses to be chosen
		replicas := shards[led].Replicas
		loyal := replicas[slices.IndexFunc(replicas, func(name string) bool { return name != "s1" })]
		for _, name := range append(s.Servers(), "twin") {
			if name != "s1" && name != loyal {
				s.Net.CutBoth(name, "s1")
				s.Net.CutBoth(name, loyal)
			}
		}
		startTwin(s)
		time.Sleep(5 * time.Second)
		receipt, err := bare(t, s, "twin").Send(t.Context(), nodetest.Append(id, "new"))
		require.NoError(t, err)

		seen, err := bare(t, s, "s1").Describe(t.Context(), &tesselv1.DescribeRequest{Subject: id})
		require.Error(t, err, "it read position %d after %d was saved", seen.GetPosition(), receipt.Position)
	})
}

// Neither of the other servers has ever heard both copies.
func TestTwinsThatEachReachPartOfTheSiteAreHarmless(t *testing.T) {
	inSite(t, 3, func(_ *testing.T, s *nodetest.Site) {
		load := s.StartLoad(12, 200*time.Millisecond)
		for round := range 3 {
			s.Kill("s2", "s3")
			s.Net.CutBoth("s1", "s3")
			s.Net.CutBoth("twin", "s2")
			if round == 0 {
				startTwin(s)
			}
			s.Start("s2", "s3")
			time.Sleep(time.Duration(1+round) * time.Second)
			s.Net.CutBoth("s2", "s3")
			time.Sleep(3 * time.Second)
			s.Net.HealAll()
		}
		s.Kill("twin")
		s.AwaitHealth()
		load.Verify()
	})
}

// The twin is heard last, and is still under a second old, but it began first.
func TestOfTwoCopiesThatStartTogetherTheEarlierIsNotTakenForTheLater(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		id := subjectLedBy(s, "s1")
		s.Kill("s1")
		time.Sleep(time.Second)
		startTwin(s)
		time.Sleep(150 * time.Millisecond)
		s.Net.CutBoth("twin", fault.Anyone)
		s.Kill("s2", "s3")
		s.Start("s1", "s2", "s3")
		time.Sleep(250 * time.Millisecond)
		s.Net.CutBoth("s3", "s1")
		s.Net.CutBoth("s3", "s2")
		saved, err := bare(t, s, "s1").Send(t.Context(), nodetest.Append(id, "precious"))
		require.NoError(t, err)

		s.Kill("s1", "s2")
		s.Net.HealAll()
		caller := s.Client()
		receipt, err := trySend(t, caller, id, "usurper", 10*time.Second)
		require.Error(t, err, "both copies of a saved event are away, yet: %v", receipt)
		s.Start("s2")
		s.AwaitHealth()
		require.Equal(t, "precious", nodetest.Events(t, caller, id)[saved.Position])
	})
}

func subjectLedBy(s *nodetest.Site, server string) string {
	shards := s.AwaitHealth().Shards
	for i := 0; ; i++ {
		if id := fmt.Sprint("s/log/", i); shards[subject.Shard(id, nodetest.Shards)].Leader == server {
			return id
		}
	}
}

// The witness is the only one of the three that met the twin.
func TestAWitnessThatRestartsStillRefusesAReplacedServer(t *testing.T) {
	for _, disk := range []string{"current", "empty", "old"} {
		t.Run(disk, func(t *testing.T) { restartWitnessBesideAnOriginal(t, disk) })
	}
}

func restartWitnessBesideAnOriginal(t *testing.T, disk string) {
	inSiteOfFive(t, 1, func(t *testing.T, s *nodetest.Site, replicas, witnesses []string) {
		third, original, fellow, witness := replicas[0], replicas[1], replicas[2], witnesses[0]
		split := func(side ...string) {
			s.Net.HealAll()
			for _, name := range slices.Concat(replicas, witnesses, []string{"twin"}) {
				for _, other := range side {
					if !slices.Contains(side, name) {
						s.Net.CutBoth(name, other)
					}
				}
			}
		}
		save(t, s.Client(), "earlier", precious)
		old := s.Copy(witness)
		split(original, fellow)
		adjust := s.Adjust
		s.Adjust = func(cfg *node.Config) {
			if adjust(cfg); cfg.Name == "twin" {
				cfg.Name = original
			}
		}
		s.Disks["twin"] = s.Copy(original)
		s.Start("twin")
		time.Sleep(5 * time.Second)
		saved, err := trySend(t, clientOf(t, s, "c1", third), precious, "saved", time.Minute)
		require.NoError(t, err)

		s.Kill(witness, "twin")
		switch disk {
		case "empty":
			delete(s.Disks, witness)
		case "old":
			s.Disks[witness] = old
		}
		split(original, fellow, witness)
		s.Start(witness)
		caller := clientOf(t, s, "c2", original, fellow)
		seen, err := bare(t, s, original).Describe(within(t, 10*time.Second), &tesselv1.DescribeRequest{Subject: precious})
		require.Error(t, err, "it read %v, after %v", seen, saved)
		receipt, err := trySend(t, caller, precious, "usurper", 10*time.Second)
		require.Error(t, err, "it saved %v, after %v", receipt, saved)
		s.Net.HealAll()
		s.AwaitHealth()
		require.Equal(t, "saved", nodetest.Events(t, s.Client(), precious)[saved.Position])
	})
}

// Each case leaves s1 with a lifetime of s3 that is not the last, and then lets it hear the newest.
func TestNoServerIsTakenForASecondCopyWhenThereIsNone(t *testing.T) {
	restart := func(s *nodetest.Site, names ...string) {
		s.Kill(names...)
		s.Start(names...)
		time.Sleep(time.Second)
	}
	for name, meanwhile := range map[string]func(*nodetest.Site){
		"it is emptied while the other restarts": func(s *nodetest.Site) {
			s.Kill("s2", "s3")
			delete(s.Disks, "s3")
			s.Start("s2", "s3")
		},
		"it restarts more often than its lock vouches for": func(s *nodetest.Site) {
			for range 10 {
				restart(s, "s2", "s3")
			}
		},
		"it restarts, and is then emptied": func(s *nodetest.Site) {
			restart(s, "s3")
			restart(s, "s2")
			wipe(s, "s3")
		},
	} {
		t.Run(name, func(t *testing.T) {
			inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
				var starts atomic.Int32
				s.Adjust = func(cfg *node.Config) { cfg.Env.Net = countedListens{cfg.Env.Net, &starts} }
				s.Net.CutBoth("s1", fault.Anyone)
				time.Sleep(time.Second)
				meanwhile(s)
				time.Sleep(3 * time.Second)
				before := starts.Load()
				s.Net.HealAll()
				time.Sleep(10 * time.Second)
				require.Equal(t, before, starts.Load(), "a server restarted itself")
				s.AwaitHealth()
			})
		})
	}
}

// countedListens shows a server's starts.
type countedListens struct {
	env.Network
	count *atomic.Int32
}

func (n countedListens) Listen(address string) (net.Listener, error) {
	n.count.Add(1)
	return n.Network.Listen(address)
}
