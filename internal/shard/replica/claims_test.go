package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/shard"
)

// claimant is an outbox relay whose keys are all of one shard, and whose host records each grant at once.
type claimant struct {
	*outboxRelay
	batches [][]string
	answers []func(*pb.Result)
	offered []string
}

func newClaimant(format uint32) *claimant {
	c, t := new(claimant), &tenure{outgoing: syncx.NewBell()}
	r := &Replica{claims: make(claimBatches, 1), Config: &Config{
		Clock:     stoppedClock{},
		Reachable: func(shard.Queue) *tesselv1.Refusal { return nil },
		Submit: func(_ uint32, command *pb.Command, done func(*pb.Result)) {
			c.batches, c.answers = append(c.batches, command.GetClaims().Keys), append(c.answers, done)
		},
		Grant: func(_, commitment string, _ bool, done func(bool, bool)) bool {
			c.offered = append(c.offered, commitment)
			done(true, false)
			return true
		},
	}}
	t.format.Store(format)
	r.tenure.Store(t)
	c.outboxRelay = newOutboxRelay(r, t)
	return c
}

const claimer = "site/job/1"

func (c *claimant) claim(keys ...string) {
	for _, key := range keys {
		c.addClaims([]shard.LoneClaim{{From: claimer, Key: key, Commitment: key}})
	}
}

// ready lists the keys of the queues that wait for a trip of their own.
func (c *claimant) ready() (keys []string) {
	for next := c.takeReady(); len(next) > 0; next = c.takeReady() {
		keys = append(keys, next[0].Key)
	}
	return keys
}

func TestClaimsLeaveAtOnceUntilTheyMustWaitAndThenTogether(t *testing.T) {
	c := newClaimant(shard.BatchFormat)
	c.claim("a", "b", "c", "d")
	require.Equal(t, [][]string{{"a"}}, c.batches)
	c.answers[0](&pb.Result{Granted: []bool{true}})
	require.Equal(t, []string{"b", "c", "d"}, c.batches[1])
	const large = claimBatchesAtOnce - 1
	for i := range large*largeBatchOfClaims + mostClaimsInBatch + largeBatchOfClaims {
		c.claim(fmt.Sprint(i))
	}
	require.Len(t, c.batches, 2+large, "a large batch waits for no answer, while few are under way")
	c.answers[1](nil)
	c.answers[2](nil)
	require.Len(t, c.batches[2+large], mostClaimsInBatch)
	require.Len(t, c.batches[3+large], largeBatchOfClaims)
}

func TestAClaimThatDidNotFitInABatchLeavesWithTheLastAnswer(t *testing.T) {
	c := newClaimant(shard.BatchFormat)
	for i := range 1 + (claimBatchesAtOnce-1)*largeBatchOfClaims + mostClaimsInBatch {
		c.claim(fmt.Sprint(i))
	}
	c.claim("left over")
	for i := range claimBatchesAtOnce + 1 {
		c.answers[i](nil)
	}
	require.Len(t, c.batches[claimBatchesAtOnce], mostClaimsInBatch)
	require.Equal(t, [][]string{{"left over"}}, c.batches[claimBatchesAtOnce+1:])
}

func TestAQueueIsForgottenOnlyIfItsOneClaimWasGranted(t *testing.T) {
	c := newClaimant(shard.BatchFormat)
	c.claim("refused", "taken", "granted", "given up")
	c.add([]shard.Queue{{From: claimer, Key: "given up"}})
	c.answers[0](&pb.Result{Verdict: pb.Verdict_REFUSED})
	c.answers[1](&pb.Result{Granted: []bool{false, true, true}})
	require.Equal(t, []string{"granted", "given up"}, c.offered)
	require.Equal(t, []string{"refused", "taken", "given up"}, c.ready())
	require.Len(t, c.queues, 3)
	require.Empty(t, c.routes, "no bytes are under way")
}

func TestAHoldStopsClaimsAndTheirGrants(t *testing.T) {
	c := newClaimant(shard.BatchFormat)
	c.claim("before")
	c.tenure.holds.Add(1)
	c.claim("during")
	c.answers[0](&pb.Result{Granted: []bool{true}})
	require.Len(t, c.batches, 1)
	require.Empty(t, c.offered)
	c.tenure.holds.Add(-1)
	require.ElementsMatch(t, []string{"before", "during"}, c.ready())
}

func TestClaimsGoOneByOneUntilTheFinish(t *testing.T) {
	c := newClaimant(4)
	c.claim("a")
	require.Empty(t, c.batches)
	require.Equal(t, []string{"a"}, c.ready())
}

type stoppedClock struct{ SiteClock }

func (stoppedClock) Uptime() time.Duration { return 0 }
