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
		c, lifts := changedDuringADoubt(t, builtin.Target{URL: first, Repeat: repeat, RemembersKeys: time.Hour}, builtin.Target{URL: second, Repeat: repeat, RemembersKeys: time.Hour})
		require.Equal(t, tesselv1.CommitmentState_IN_DOUBT, c.State)
		require.Contains(t, c.LastFailure, "moved_from")
		require.Zero(t, lifts)
	}
	c, _ := changedDuringADoubt(t, builtin.Target{URL: first}, builtin.Target{URL: second, MovedFrom: first})
	require.Equal(t, tesselv1.CommitmentState_FULFILLED, c.State)
}

func TestACheckURLOfAnotherSystemRepeatsNoCall(t *testing.T) {
	t.Parallel()
	const url, first, second = "http://first.invalid/lift", "http://first.invalid/check", "http://second.invalid/check"
	_, lifts := changedDuringADoubt(t, builtin.Target{URL: url, CheckURL: first}, builtin.Target{URL: url, CheckURL: second})
	require.Zero(t, lifts, "it was called again")
	_, lifts = changedDuringADoubt(t, builtin.Target{URL: url}, builtin.Target{URL: url, CheckURL: second})
	require.Zero(t, lifts, "a check that was added later was believed")
}

func TestASystemOfAnotherNameAtTheSameAddressRepeatsNoCall(t *testing.T) {
	t.Parallel()
	for _, repeat := range []tesselv1.Repeat{tesselv1.Repeat_NEVER, tesselv1.Repeat_DEDUPLICATED} {
		for _, next := range []string{"new-cranes", ""} {
			first := builtin.Target{URL: "http://cranes.invalid", System: "old-cranes", Repeat: repeat, RemembersKeys: time.Hour}
			second := first
			second.System = next
			c, lifts := changedDuringADoubt(t, first, second)
			require.Zero(t, lifts, "it was called again")
			require.Equal(t, "old-cranes", c.System)
			require.Contains(t, c.LastFailure, `the call went to the system "old-cranes"`)
		}
	}
}

func TestASystemThatDiffersByItsQueryOrUserRepeatsNoCall(t *testing.T) {
	t.Parallel()
	for first, second := range map[string]string{
		"http://cranes.invalid/lift?yard=1":  "http://cranes.invalid/lift?yard=2",
		"http://north:p@cranes.invalid/lift": "http://south:p@cranes.invalid/lift",
	} {
		for _, repeat := range []tesselv1.Repeat{tesselv1.Repeat_NEVER, tesselv1.Repeat_DEDUPLICATED} {
			c, lifts := changedDuringADoubt(t, builtin.Target{URL: first, Repeat: repeat, RemembersKeys: time.Hour}, builtin.Target{URL: second, Repeat: repeat, RemembersKeys: time.Hour})
			require.Zero(t, lifts, "it was called again")
			require.Contains(t, c.LastFailure, "moved_from")
		}
	}
}

func TestADoubtIsEndedAtTheSameSystemUnderOtherURLs(t *testing.T) {
	t.Parallel()
	const url, check = "http://first.invalid/lift", "http://first.invalid/check"
	const deduplicated = tesselv1.Repeat_DEDUPLICATED
	for name, targets := range map[string][2]builtin.Target{
		"a check is added":        {{URL: url}, {URL: url, CheckURL: check, MovedFrom: url}},
		"it states its id":        {{URL: url, System: "cranes"}, {URL: url + "s", CheckURL: check, System: "cranes"}},
		"it gains an id":          {{URL: url, CheckURL: check}, {URL: url, CheckURL: check, System: "cranes"}},
		"a check is corrected":    {{URL: url, CheckURL: check + "s"}, {URL: url, CheckURL: check, MovedFrom: check + "s"}},
		"a repeat needs no check": {{URL: url, CheckURL: check + "s", Repeat: deduplicated, RemembersKeys: time.Hour}, {URL: url, CheckURL: check, Repeat: deduplicated, RemembersKeys: time.Hour}},
		"a token is rotated":      {{URL: url + "?t=1", CheckURL: check + "?t=1"}, {URL: url + "?t=2", CheckURL: check + "?t=2", MovedFrom: url + "?t=1"}},
		"a password is rotated":   {{URL: "http://u:1@first.invalid?a=1&b=2"}, {URL: "http://u:2@first.invalid?b=2&a=1"}},
	} {
		c, lifts := changedDuringADoubt(t, targets[0], targets[1])
		require.Equal(t, tesselv1.CommitmentState_FULFILLED, c.State, name)
		require.Equal(t, 1, lifts, name)
	}
}

// oneSystem loses its answers, and closes the keys that it has not seen.
type oneSystem struct{ lifted sync.Map }

func (s *oneSystem) Do(_ context.Context, owed *tesselv1.Commitment) kind.Result {
	s.lifted.Store(owed.IdempotencyKey, true)
	return kind.Result{}
}

func (s *oneSystem) Check(_ context.Context, owed *tesselv1.Commitment) (result kind.Result) {
	if _, seen := s.lifted.Load(owed.IdempotencyKey); !seen {
		result.Ending = kind.Failed
	}
	return result
}

func (s *oneSystem) lifts() (n int) {
	for range s.lifted.Range {
		n++
	}
	return n
}

func (s *oneSystem) at(url string) []kind.Hosted {
	hosted := builtin.Log(map[string]builtin.Target{"crane": {URL: url}}).Hosted()
	hosted.Performers = map[string]kind.Performer{"crane": s}
	return []kind.Hosted{hosted}
}

func TestAPerformerThatCallsAnotherSystemAfterADeployRepeatsNoCall(t *testing.T) {
	t.Parallel()
	first, second := new(oneSystem), new(oneSystem)
	synctest.Test(t, func(t *testing.T) {
		s, system := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3), first
		s.Adjust = func(cfg *node.Config) { cfg.Kinds, cfg.Shards = system.at(""), 1 }
		_, err := s.Found().Client().Send(t.Context(), &tesselv1.SendRequest{Subject: "s/log/a", Command: "append", Data: []byte(`{"commitments":[{"target":"crane"}]}`)})
		require.NoError(t, err)
		time.Sleep(10 * time.Second)
		s.Kill("s1", "s2", "s3")
		system = second
		s.Start("s1", "s2", "s3")
		time.Sleep(40 * time.Second)
	})
	require.Equal(t, 1, first.lifts())
	require.Zero(t, second.lifts(), "it was called again")
}

func TestAServerThatHasYetToChangeItsURLRepeatsNoCallOfOneThatHas(t *testing.T) {
	t.Parallel()
	first, second := new(oneSystem), new(oneSystem)
	synctest.Test(t, func(t *testing.T) {
		s, changed := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3), ""
		s.Adjust = func(cfg *node.Config) {
			if cfg.Kinds, cfg.Shards = first.at("http://first.invalid"), 1; cfg.Name == changed {
				cfg.Kinds = second.at("http://second.invalid")
			}
		}
		c := s.Found().Client()
		time.Sleep(5 * time.Second)
		s.Kill("s1")
		changed = "s1"
		s.Start("s1")
		s.AwaitHealth()
		send := func(data string) {
			_, err := c.Send(t.Context(), &tesselv1.SendRequest{Subject: "s/log/a", Command: "append", Data: []byte(data)})
			require.NoError(t, err)
		}
		send(`{"events":[{"type":"began"}]}`)
		_, err := c.Admin().MoveSubject(t.Context(), &tesselv1.MoveSubjectRequest{Subject: "s/log/a", To: "s1"})
		require.NoError(t, err)
		send(`{"commitments":[{"target":"crane"}]}`)
		time.Sleep(5 * time.Second)
		s.Kill("s1")
		time.Sleep(40 * time.Second)
		require.Equal(t, 1, second.lifts())
		require.Zero(t, first.lifts(), "it was called again")
	})
}

func TestANewServerWithAnotherURLRepeatsNoCall(t *testing.T) {
	t.Parallel()
	first, second := joinDuringADoubt(t, func(string) string { return "http://first.invalid" })
	require.Equal(t, 1, first)
	require.Zero(t, second, "it was called again")
}

func TestANewServerWithAnotherSystemRepeatsNoCallWhereEachHasItsOwnURL(t *testing.T) {
	t.Parallel()
	first, second := joinDuringADoubt(t, func(name string) string { return "http://proxy-of-" + name + ".invalid" })
	require.Equal(t, 1, first)
	require.Zero(t, second, "it was called again")
}

// joinDuringADoubt moves a doubt to a new server that calls another system, and counts the lifts of each.
func joinDuringADoubt(t *testing.T, urlOf func(server string) string) (int, int) {
	first, second := new(oneSystem), new(oneSystem)
	synctest.Test(t, func(t *testing.T) {
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		s.Adjust = func(cfg *node.Config) {
			if cfg.Kinds, cfg.Shards = first.at(urlOf(cfg.Name)), 1; cfg.Name == "s4" {
				cfg.Kinds = second.at("http://second.invalid")
			}
		}
		c := s.Found().Client()
		_, err := c.Send(t.Context(), &tesselv1.SendRequest{Subject: "s/log/a", Command: "append", Data: []byte(`{"commitments":[{"target":"crane"}]}`)})
		require.NoError(t, err)
		time.Sleep(10 * time.Second)
		s.Start("s4")
		time.Sleep(10 * time.Second)
		_, err = c.Admin().MoveSubject(t.Context(), &tesselv1.MoveSubjectRequest{Subject: "s/log/a", To: "s4"})
		require.NoError(t, err)
		time.Sleep(40 * time.Second)
	})
	return first.lifts(), second.lifts()
}

func TestServersThatReachOneSystemByTheirOwnURLsEndEachOthersDoubts(t *testing.T) {
	t.Parallel()
	crane := &lossyCrane{closed: map[string]bool{}}
	synctest.Test(t, func(t *testing.T) {
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		s.Adjust = func(cfg *node.Config) {
			hosted := builtin.Log(map[string]builtin.Target{"crane": {URL: "http://proxy-of-" + cfg.Name + ".invalid/lift", System: "cranes"}}).Hosted()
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
