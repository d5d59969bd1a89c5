package node_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/builtin"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// slowCrane takes seconds over each call, and keeps its own count.
type slowCrane struct {
	mu       sync.Mutex
	calls    map[string]int
	underWay atomic.Int32
}

func (c *slowCrane) Do(_ context.Context, commitment *tesselv1.Commitment) kind.Result {
	c.mu.Lock()
	c.calls[commitment.Id]++
	c.mu.Unlock()
	c.underWay.Add(1)
	defer c.underWay.Add(-1)
	time.Sleep(5 * time.Second)
	return kind.Result{Ending: kind.Done}
}

func (*slowCrane) Check(context.Context, *tesselv1.Commitment) kind.Result { return kind.Result{} }

func TestADrainDuringASlowCallRunsItOnce(t *testing.T) {
	t.Parallel()
	// Six calls wait as the drain begins. They may all fall to one heir, which makes four at once.
	t.Run("by default", func(t *testing.T) { drainDuringSlowCalls(t, builtin.Target{}, 2) })
	t.Run("with room on any heir", func(t *testing.T) { drainDuringSlowCalls(t, builtin.Target{MinCalls: 5}, 0) })
}

// drainDuringSlowCalls allows so many calls to begin only after a second round.
func drainDuringSlowCalls(t *testing.T, target builtin.Target, late int) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		crane := &slowCrane{calls: map[string]int{}}
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		s.Adjust = func(cfg *node.Config) {
			hosted := builtin.Log(map[string]builtin.Target{"crane": target}).Hosted()
			hosted.Performers = map[string]kind.Performer{"crane": crane}
			cfg.Kinds = []kind.Hosted{hosted}
		}
		c, once := s.Found().Client(), map[string]int{}
		var subjects []string
		for i := range 18 {
			subjects = append(subjects, fmt.Sprint("s/log/", i))
			order := pb.Encode(&tesselv1.Append{Commitments: []*tesselv1.Call{{Target: "crane"}}})
			receipt, err := c.Send(t.Context(), &tesselv1.SendRequest{Subject: subjects[i], Command: "append.proto", Data: order})
			require.NoError(t, err)
			once[receipt.Commitments[0]] = 1
		}
		began := time.Now()
		s.Start("s4")
		_, err := c.Admin().DrainServer(t.Context(), &tesselv1.ServerRequest{Server: "s1"})
		require.NoError(t, err)
		status := s.Await("the subjects to leave", func(status *tesselv1.SiteStatus) bool { return nodetest.Host(status, "s1").Drained })
		require.False(t, nodetest.Host(status, "s1").SafeToStop, "its calls are still under way")
		s.Await("the calls to end", func(status *tesselv1.SiteStatus) bool { return nodetest.Host(status, "s1").SafeToStop })
		require.Greater(t, time.Since(began), 4*time.Second)
		s.Kill("s1")
		time.Sleep(6 * time.Second)
		requireOnce := func(underWay int) {
			var owed []*tesselv1.Commitment
			for _, now := range describeAll(t, c, subjects) {
				owed = append(owed, now.Owes...)
			}
			require.LessOrEqual(t, len(owed), underWay, owed)
			crane.mu.Lock()
			defer crane.mu.Unlock()
			require.Equal(t, once, crane.calls)
			require.Len(t, owed, int(crane.underWay.Load()), "every call that has ended is settled")
		}
		requireOnce(late)
		time.Sleep(5 * time.Second)
		requireOnce(0)
	})
}

// sendToAll sends every subject a request at the same moment, and returns when all are saved.
func sendToAll(t *testing.T, c *client.Client, subjects int, event string) time.Duration {
	began, receipts := time.Now(), make(chan *tesselv1.Receipt, subjects)
	for i := range subjects {
		c.SendAsync(nodetest.Append(fmt.Sprint("s/log/", i), event), began.Add(time.Minute), func(r *tesselv1.Receipt) { receipts <- r })
	}
	for range subjects {
		receipt := <-receipts
		require.Equal(t, tesselv1.Status_SAVED, receipt.Status, receipt)
	}
	return time.Since(began)
}

func TestAColdStartAndADrainOnSlowDisksSettle(t *testing.T) {
	inSickSite(t, 3, func(t *testing.T, s *sickSite) {
		c, all := s.Client(), s.Servers()
		sendToAll(t, c, crowd, "before")
		s.Kill(all...)
		s.Start(all...)
		s.AwaitHealth()
		s.stall(50*time.Millisecond, all...)
		t.Log("all saved after", sendToAll(t, c, crowd, "cold"))
		_, err := c.Admin().DrainServer(t.Context(), &tesselv1.ServerRequest{Server: "s1"})
		require.NoError(t, err)
		t.Log("and in the drain after", sendToAll(t, c, crowd, "draining"))
		status := s.Await("the drain", func(status *tesselv1.SiteStatus) bool { return nodetest.Host(status, "s1").SafeToStop })
		require.Empty(t, status.Problems)
		s.stall(0, all...)
	})
}

func TestHostsThatFlapOrFreezeHoldUpNoBystander(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		load, c := s.StartLoad(12, 50*time.Millisecond), s.Client()
		time.Sleep(time.Second)
		before := describeAll(t, c, load.Subjects)
		s.Adjust = func(cfg *node.Config) { cfg.DataDir = "" }
		var workers []string
		for i := range 12 {
			workers = append(workers, fmt.Sprint("w", i))
		}
		s.Start("frozen")
		time.Sleep(time.Second)
		_, err := c.Send(t.Context(), nodetest.Append("s/log/pinned", "first"))
		require.NoError(t, err)
		_, err = c.Admin().MoveSubject(t.Context(), &tesselv1.MoveSubjectRequest{Subject: "s/log/pinned", To: "frozen"})
		require.NoError(t, err)
		awaitHolder(t, c, "s/log/pinned", "frozen")
		s.Net.CutBoth("frozen", fault.Anyone)
		for range 5 {
			s.Start(workers...)
			time.Sleep(500 * time.Millisecond)
			s.Kill(workers...)
			time.Sleep(500 * time.Millisecond)
		}
		for i, now := range describeAll(t, c, load.Subjects) {
			require.Equal(t, before[i].Epoch, now.Epoch)
		}
		require.Less(t, load.Verify(), 50*time.Millisecond)
	})
}
