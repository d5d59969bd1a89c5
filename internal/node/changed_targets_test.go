package node_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/host/builtin"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/knownbug"
)

// lossyCrane gets no call until it is mended. Its checks close their keys, but until then their answers are lost.
type lossyCrane struct {
	mu     sync.Mutex
	mended bool
	closed map[string]bool
	lifts  int
}

func (c *lossyCrane) Do(_ context.Context, owed *tesselv1.Commitment) kind.Result {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case !c.mended:
		return kind.Result{}
	case c.closed[owed.IdempotencyKey]:
		return kind.Result{Ending: kind.Failed}
	}
	c.lifts++
	return kind.Result{Ending: kind.Done}
}

func (c *lossyCrane) Check(_ context.Context, owed *tesselv1.Commitment) (result kind.Result) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed[owed.IdempotencyKey] = true; c.mended {
		result.Ending = kind.Failed
	}
	return result
}

// changedDuringADoubt restarts a site with another target, and returns what becomes of its commitment.
func changedDuringADoubt(t *testing.T, target, next builtin.Target) (c *tesselv1.Commitment, lifts int) {
	crane := &lossyCrane{closed: map[string]bool{}}
	synctest.Test(t, func(t *testing.T) {
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		s.Adjust = func(cfg *node.Config) {
			hosted := builtin.Log(map[string]builtin.Target{"crane": target}).Hosted()
			hosted.Performers = map[string]kind.Performer{"crane": crane}
			if !crane.mended {
				hosted.Repeats = nil // As on a host that has yet to get the setting.
			}
			cfg.Kinds, cfg.Shards = []kind.Hosted{hosted}, 1
		}
		receipt, err := s.Found().Client().Send(t.Context(), &tesselv1.SendRequest{Subject: "s/log/a", Command: "append", Data: []byte(`{"commitments":[{"target":"crane"}]}`)})
		require.NoError(t, err)
		time.Sleep(10 * time.Second)
		s.Kill("s1", "s2", "s3")
		crane.mu.Lock()
		require.Len(t, crane.closed, 1)
		target, crane.mended = next, true
		crane.mu.Unlock()
		s.Start("s1", "s2", "s3")
		time.Sleep(40 * time.Second)
		c, err = s.Client().API().GetCommitment(t.Context(), &tesselv1.GetCommitmentRequest{Subject: "s/log/a", Id: receipt.Commitments[0]})
		require.NoError(t, err)
	})
	return c, crane.lifts
}

func TestAKeyThatAHostWithAnotherRepeatClosedCancelsNoHarmlessWork(t *testing.T) {
	t.Parallel()
	harmless := builtin.Target{Repeat: tesselv1.Repeat_HARMLESS}
	c, lifts := changedDuringADoubt(t, harmless, harmless)
	require.Equal(t, tesselv1.CommitmentState_FULFILLED, c.State)
	require.Equal(t, 1, lifts)
}

func TestAnotherSystemDoesNotRepeatACallThatIsInDoubt(t *testing.T) {
	t.Parallel()
	const first, second = "http://first.invalid/lift", "http://second.invalid/lift"
	for _, repeat := range []tesselv1.Repeat{tesselv1.Repeat_NEVER, tesselv1.Repeat_DEDUPLICATED} {
		c, lifts := changedDuringADoubt(t, builtin.Target{URL: first, Repeat: repeat}, builtin.Target{URL: second, Repeat: repeat})
		require.Equal(t, tesselv1.CommitmentState_IN_DOUBT, c.State)
		require.Contains(t, c.LastFailure, "moved_from")
		require.Zero(t, lifts)
	}
	c, _ := changedDuringADoubt(t, builtin.Target{URL: first}, builtin.Target{URL: second, MovedFrom: first})
	require.Equal(t, tesselv1.CommitmentState_FULFILLED, c.State)
}

func TestACheckURLOfAnotherSystemRepeatsNoCall(t *testing.T) {
	knownbug.Expect(t, "it was called again")
	t.Parallel()
	const url = "http://first.invalid/lift"
	_, lifts := changedDuringADoubt(t, builtin.Target{URL: url, CheckURL: "http://first.invalid/check"}, builtin.Target{URL: url, CheckURL: "http://second.invalid/check"})
	require.Zero(t, lifts, "it was called again")
}

func TestServersThatReachOneSystemByTheirOwnURLsEndEachOthersDoubts(t *testing.T) {
	t.Parallel()
	crane := &lossyCrane{closed: map[string]bool{}}
	synctest.Test(t, func(t *testing.T) {
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		s.Adjust = func(cfg *node.Config) {
			hosted := builtin.Log(map[string]builtin.Target{"crane": {URL: "http://proxy-of-" + cfg.Name + ".invalid/lift"}}).Hosted()
			hosted.Performers = map[string]kind.Performer{"crane": crane}
			cfg.Kinds, cfg.Shards = []kind.Hosted{hosted}, 1
		}
		c := s.Found().Client()
		receipt, err := c.Send(t.Context(), &tesselv1.SendRequest{Subject: "s/log/a", Command: "append", Data: []byte(`{"commitments":[{"target":"crane"}]}`)})
		require.NoError(t, err)
		after := func(wait time.Duration) *tesselv1.Commitment {
			time.Sleep(wait)
			owed, err := c.API().GetCommitment(t.Context(), &tesselv1.GetCommitmentRequest{Subject: "s/log/a", Id: receipt.Commitments[0]})
			require.NoError(t, err)
			return owed
		}
		require.Equal(t, tesselv1.CommitmentState_IN_DOUBT, after(10*time.Second).State)
		described, err := c.API().Describe(t.Context(), &tesselv1.DescribeRequest{Subject: "s/log/a"})
		require.NoError(t, err)
		s.Kill(described.Holder.Name)
		crane.mu.Lock()
		crane.mended = true
		crane.mu.Unlock()
		require.Equal(t, tesselv1.CommitmentState_FULFILLED, after(40*time.Second).State)
	})
	require.Equal(t, 1, crane.lifts)
}
