package archiver_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/shard/shardtest"
)

func TestAnOlderReleaseDecidesADisputeAboutKeys(t *testing.T) {
	for _, c := range []struct{ leads, lacks bool }{{true, true}, {true, false}, {false, true}, {false, false}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			onKeyedSite(t, false, func(_ *testing.T, s *keyedSite) {
				adjust, older := s.Adjust, ""
				s.Adjust = func(cfg *node.Config) {
					if adjust(cfg); cfg.Name == older {
						cfg.SaysVersion = shard.DigestsWholeKeys - 1
					}
					cfg.LogBudget = 16 << 10 // The log lacks the cut, so it must not serve to rebuild a replica.
				}
				s.client = s.Found().Client()
				s.requireClaims(0, 1, fulfilled)
				s.write(50)
				wrong, servers := s.AwaitHealth().Shards[0].Leader, s.Servers()
				others := slices.DeleteFunc(s.Servers(), func(name string) bool { return name == wrong })
				if !c.leads {
					wrong = others[0]
				}
				s.Kill(servers...)
				for _, server := range servers {
					var unseen []*pb.Command
					if (server == wrong) != c.lacks {
						claim := shard.LoneClaim{From: subject(0), Key: "used", Commitment: "c", Position: 1}
						unseen = append(unseen, shardtest.Deliver(claim.Front()))
					}
					s.cutBehindTheLog(server, unseen...)
				}
				older = others[1]
				s.Start(servers...)
				s.awaitProblem(wrong + ": its replica of shard 0 differs")
				s.write(20)
			})
		})
	}
}
