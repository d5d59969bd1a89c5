package archiver_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/cluster/placement"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/shard/shardtest"
	"github.com/tessel-freight/tessel/internal/storage/store"
)

func TestAStandInFetchesEveryFileOfKeys(t *testing.T) {
	onKeyedSite(t, false, func(t *testing.T, s *keyedSite) {
		s.client = s.Found().Client()
		s.write(20)
		time.Sleep(10 * time.Second)
		s.Kill("s3")
		s.Start("s4")
		s.useKeys()
		time.Sleep(placement.RepairAfter + 10*time.Second)
		for _, server := range s.Servers() {
			require.NotEmpty(t, s.files(server, isRows))
			require.ElementsMatch(t, s.files(server, isRows), s.files("s4", isRows))
		}
	})
}

// cutBehindTheLog ends a stopped server's generation of keys, after some commands that leave no running checksum.
func (s *keyedSite) cutBehindTheLog(server string, unseen ...*pb.Command) {
	stored, err := store.Open(store.Config{FS: s.Disks[server], Dir: "/data/store", Site: s.Name})
	require.NoError(s.T, err)
	replica, err := stored.Shard(0)
	require.NoError(s.T, err)
	first, cut := shardtest.Batch(0, 0, unseen...), &pb.KeyStep_Cut{Cut: &pb.KeyCut{Generation: replica.KeyGenerations().Open, Id: 1}}
	first.Format = 3
	_, err = replica.Apply([]*pb.Batch{first, shardtest.Batch(0, 0, &pb.Command{Command: &pb.Command_KeyStep{KeyStep: &pb.KeyStep{Step: cut}}})}, replica.Mark())
	require.NoError(s.T, err)
	require.NoError(s.T, stored.Close())
	require.NoError(s.T, s.Disks[server].Remove("/data/store/manifest-seal"))
}

func TestAReplicaThatLacksAKeyAndItsCopySealNothing(t *testing.T) {
	onKeyedSite(t, false, func(_ *testing.T, s *keyedSite) {
		adjust := s.Adjust
		s.Adjust = func(cfg *node.Config) {
			adjust(cfg)
			cfg.LogBudget = 16 << 10
		}
		s.client = s.Found().Client()
		s.requireClaims(0, 1, fulfilled)
		s.write(50)
		wrong := s.AwaitHealth().Shards[0].Leader
		others := slices.DeleteFunc(s.Servers(), func(name string) bool { return name == wrong })
		s.Kill(s.Servers()...)
		claim := shard.LoneClaim{From: subject(0), Key: "used", Commitment: "c", Position: 1}
		s.cutBehindTheLog(others[0], shardtest.Deliver(claim.Front()))
		s.cutBehindTheLog(wrong)
		delete(s.Disks, others[1])
		s.Start(wrong, others[0], others[1])
		s.awaitProblem("in dispute")
	})
}

func TestALeaderWhoseKeysMatchNoOthersIsOutvoted(t *testing.T) {
	onKeyedSite(t, false, func(_ *testing.T, s *keyedSite) {
		s.client = s.Found().Client()
		s.requireClaims(0, 1, fulfilled)
		s.write(20)
		wrong := s.AwaitHealth().Shards[0].Leader
		servers := s.Servers()
		s.Kill(servers...)
		claim := shard.LoneClaim{From: subject(0), Key: "used", Commitment: "c", Position: 1}
		for _, server := range servers {
			if server == wrong {
				s.cutBehindTheLog(server)
			} else {
				s.cutBehindTheLog(server, shardtest.Deliver(claim.Front()))
			}
		}
		s.Start(servers...)
		s.awaitProblem(wrong + ": its replica of shard 0 differs")
	})
}
