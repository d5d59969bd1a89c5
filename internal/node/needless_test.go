package node_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/host/builtin"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// epochs adds up how often the subjects have begun on a host.
func epochs(t *testing.T, c *client.Client, subjects []string) (sum uint64) {
	for _, id := range subjects {
		page, err := c.API().ReadJournal(t.Context(), &tesselv1.ReadJournalRequest{Subject: id})
		require.NoError(t, err)
		page, err = c.API().ReadJournal(t.Context(), &tesselv1.ReadJournalRequest{Subject: id, After: page.Head - 1})
		require.NoError(t, err)
		sum += page.Entries[0].Entry.Epoch
	}
	return sum
}

// requireStable fails if a busy site moves a subject, or makes a caller wait for too long.
func requireStable(t *testing.T, s *nodetest.Site, longest time.Duration) {
	load := s.StartLoad(48, 20*time.Millisecond)
	time.Sleep(15 * time.Second)
	require.Less(t, load.Verify(), longest)
	require.EqualValues(t, len(load.Subjects), epochs(t, s.Client(), load.Subjects))
}

func TestABusySiteWithRoundTripsOf20msIsStable(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		requireStable(t, nodetest.NewSite(t, fault.NewMemNetwork(1, 7*time.Millisecond, 13*time.Millisecond), "s", 3).Found(), 300*time.Millisecond)
	})
}

func TestABusySiteWithFlushesOf30msIsStable(t *testing.T) {
	inSickSite(t, 3, func(t *testing.T, s *sickSite) {
		s.stall(30*time.Millisecond, s.Servers()...)
		requireStable(t, s.Site, 300*time.Millisecond)
	})
}

// The bell has no check, so a call that was cut short would stay in doubt.
func TestNeedlessFailoversCancelNothingAndLeaveNothingInDoubt(t *testing.T) {
	longtest.Only(t)
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				var mu sync.Mutex
				rings := map[string]int{}
				s := nodetest.NewSite(t, nodetest.NewNetwork(seed), "yard", 3)
				s.Adjust = func(cfg *node.Config) {
					cfg.Kinds = porches(t, tessel.Performer[int]{Do: func(ctx context.Context, call tessel.Call[int]) ([]byte, error) {
						mu.Lock()
						rings[call.IdempotencyKey]++
						mu.Unlock()
						syncx.Sleep(ctx, 50*time.Millisecond)
						return nil, ctx.Err()
					}})
				}
				c, visitors, visits := s.Found().Client(), syncx.NewGroup(), 0
				defer visitors.Stop()
				var subjects []string
				for i := range 24 {
					id := fmt.Sprint("yard/porch/", i)
					subjects = append(subjects, id)
					visitors.Go(func(ctx context.Context) {
						for pause := time.Duration(i) * 3 * time.Millisecond; syncx.Sleep(ctx, pause); pause = 70 * time.Millisecond {
							_, err := c.Send(t.Context(), &tesselv1.SendRequest{Subject: id, Command: "visit", Data: []byte("1")})
							assert.NoError(t, err)
							mu.Lock()
							visits++
							mu.Unlock()
						}
					})
				}
				random := rand.New(rand.NewPCG(seed, 0))
				for i := range 6 {
					time.Sleep(1500 * time.Millisecond)
					name := s.Server(1 + i%3)
					cutFromPeers(s, name)
					time.Sleep(time.Duration(65+i*25+random.IntN(25)) * time.Millisecond)
					s.Net.HealAll()
				}
				time.Sleep(time.Second)
				visitors.Stop()
				time.Sleep(2 * time.Second)

				require.Greater(t, epochs(t, c, subjects), uint64(len(subjects)), "no stall caused a failover")
				others, err := c.API().ListCommitments(t.Context(), &tesselv1.ListCommitmentsRequest{States: []tesselv1.CommitmentState{
					tesselv1.CommitmentState_OPEN, tesselv1.CommitmentState_IN_DOUBT, tesselv1.CommitmentState_CANCELLED,
				}})
				require.NoError(t, err)
				require.Empty(t, others.Commitments)
				mu.Lock()
				defer mu.Unlock()
				require.Len(t, rings, visits)
				for key, times := range rings {
					require.Equal(t, 1, times, key)
				}
			})
		})
	}
}

func cutFromPeers(s *nodetest.Site, name string) {
	for _, other := range s.Servers() {
		if other != name {
			s.Net.CutBoth(name, other)
		}
	}
}

// suspectedByLeader runs a test on a busy site. The subject oven is pinned to a server that does not lead its
// shard, and stall cuts the two apart for long enough to make them suspect each other. Nobody else does, so nothing is fenced.
func suspectedByLeader(t *testing.T, k *tessel.Kind[int], test func(t *testing.T, s *nodetest.Site, leader string, stall func())) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		s.Adjust = func(cfg *node.Config) { cfg.Kinds = []kind.Hosted{k.Hosted(), builtin.Log(nil).Hosted()} }
		c := s.Found().Client()
		s.StartLoad(24, 40*time.Millisecond)
		time.Sleep(time.Second)
		leader := s.AwaitHealth().Shards[subject.Shard(oven, nodetest.Shards)].Leader
		holder := slices.DeleteFunc(s.Servers(), func(name string) bool { return name == leader })[0]
		_, err := c.Send(t.Context(), &tesselv1.SendRequest{Subject: oven, Command: "light", Data: []byte("0")})
		require.NoError(t, err)
		_, err = c.Admin().MoveSubject(t.Context(), &tesselv1.MoveSubjectRequest{Subject: oven, To: holder})
		require.NoError(t, err)
		_, err = c.Send(t.Context(), &tesselv1.SendRequest{Subject: oven, Command: "light", Data: []byte("0")})
		require.NoError(t, err)
		test(t, s, leader, func() {
			s.Net.CutBoth(leader, holder)
			time.Sleep(90 * time.Millisecond)
			s.Net.HealAll()
		})
		require.Equal(t, holder, describe(t, c, oven).Holder.Name)
	})
}

const oven = "s/oven/a"

// ovens is a kind whose command light sets a timer for so many milliseconds, and whose command bake takes two seconds.
func ovens(rung chan<- struct{}) *tessel.Kind[int] {
	k := tessel.Define[int]("oven")
	changed := tessel.Event(k, "changed", func(*int, struct{}) {})
	ring := tessel.Command(k, "ring", func(*tessel.Decision, int, struct{}) error {
		rung <- struct{}{}
		return nil
	})
	tessel.Command(k, "light", func(d *tessel.Decision, _, ms int) error {
		changed.Record(d, struct{}{})
		if ms > 0 {
			ring.Schedule(d, "bell", d.Now().Add(time.Duration(ms)*time.Millisecond), struct{}{})
		}
		return nil
	})
	tessel.Command(k, "bake", func(d *tessel.Decision, _, _ int) error {
		time.Sleep(2 * time.Second)
		changed.Record(d, struct{}{})
		return nil
	})
	return k
}

func TestAMomentsSuspicionDoesNotLoseASubjectsWake(t *testing.T) {
	rung := make(chan struct{}, 1)
	suspectedByLeader(t, ovens(rung), func(t *testing.T, s *nodetest.Site, _ string, stall func()) {
		_, err := s.Client().Send(t.Context(), &tesselv1.SendRequest{Subject: oven, Command: "light", Data: []byte("80")})
		require.NoError(t, err)
		stall()
		time.Sleep(20 * time.Millisecond)
		require.NotEmpty(t, rung)
	})
}

func TestAMomentsSuspicionDoesNotLeaveASlowRequestInDoubt(t *testing.T) {
	suspectedByLeader(t, ovens(nil), func(t *testing.T, s *nodetest.Site, leader string, stall func()) {
		time.AfterFunc(time.Second, stall)
		receipt, err := bare(t, s, leader).Send(t.Context(), &tesselv1.SendRequest{Subject: oven, RequestId: "once", Command: "bake", Data: []byte("0")})
		require.NoError(t, err)
		require.Equal(t, tesselv1.Status_SAVED, receipt.Status, receipt.Refusal)
	})
}
