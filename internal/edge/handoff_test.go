package edge_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/examples/freight"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

// quay is a crane for the freight example. It refuses closed keys, and does not drop repeats.
type quay struct {
	mu sync.Mutex
	// A tractor reaches it at opensAt, and a lift then takes a second.
	opensAt      time.Time
	used, closed map[string]bool
	lifts        []string
	lookups      int
}

func (q *quay) lift(ctx context.Context, call tessel.Call[freight.Move]) ([]byte, error) {
	q.mu.Lock()
	early, closed := time.Now().Before(q.opensAt), q.closed[call.IdempotencyKey]
	if !early && !closed {
		q.used[call.IdempotencyKey], q.lifts = true, append(q.lifts, call.Subject)
	}
	q.mu.Unlock()
	switch {
	case early:
		return nil, tessel.NotSent(errors.New("on its way"))
	case closed:
		return nil, tessel.Failed(errors.New("closed"))
	}
	select {
	case <-ctx.Done():
	case <-time.After(time.Second):
	}
	return nil, ctx.Err()
}

func (q *quay) lookUp(_ context.Context, call tessel.Call[freight.Move]) ([]byte, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.lookups++; q.used[call.IdempotencyKey] {
		return nil, nil
	}
	q.closed[call.IdempotencyKey] = true
	return nil, tessel.Failed(errors.New("closed"))
}

func (q *quay) record() (lifts []string, lookups int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.lifts, q.lookups
}

// terminal is a yard that runs the freight example, with default leases.
type terminal struct {
	*yard
	quay   *quay
	hosted []kind.Hosted
}

const freightJob = "yard/job/J-1"

func inTerminal(t *testing.T, seed uint64, test func(*testing.T, *terminal)) {
	f := &terminal{quay: &quay{used: map[string]bool{}, closed: map[string]bool{}}}
	kinds, err := freight.Kinds(tessel.Performer[freight.Move]{System: "quay", Do: f.quay.lift, Check: f.quay.lookUp})
	require.NoError(t, err)
	for _, k := range kinds {
		f.hosted = append(f.hosted, k.Hosted())
	}
	inYard(t, seed, func(t *testing.T, _ *yard) { test(t, f) }, func(y *yard) {
		f.yard, y.Adjust = y, func(cfg *node.Config) { cfg.Kinds, cfg.Shards = f.hosted, 2 }
	})
}

func (f *terminal) tractor(name string) *tractor {
	tr := f.park(name)
	tr.subject = freight.Tractors.Subject("yard", name)
	return tr.startWith(f.hosted...).awaitHolding()
}

func (f *terminal) dispatch(drive, deadline time.Duration, spares ...string) (by time.Time) {
	f.quay.opensAt, by = time.Now().Add(drive), time.Now().Add(deadline)
	order := freight.Order{Move: freight.Move{Container: "K-1", Crane: "14", By: by}, Assignment: freight.Assignment{Tractor: "first"}, Spares: spares}
	_, _, err := freight.Dispatch.Send(f.ctx, f.client, freightJob, order)
	require.NoError(f.T, err)
	return by
}

func (f *terminal) awaitStatus(want freight.Status) {
	f.T.Helper()
	f.await("the job is "+string(want), func() bool {
		job, _, _ := freight.Jobs.Load(f.ctx, f.client, freightJob)
		return job.Status == want
	})
}

func TestAJobOutlivesItsTractorAndRunsOnce(t *testing.T) {
	longtest.Only(t)
	for seed := range uint64(2 * seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inTerminal(t, seed, func(t *testing.T, f *terminal) {
				random := rand.New(rand.NewPCG(seed, 0))
				within := func(most time.Duration) time.Duration { return time.Duration(random.Int64N(int64(most))) }
				first, dead := f.tractor("first"), f.tractor("dead")
				f.tractor("spare")
				dead.kill()
				by := f.dispatch(within(4*time.Second), 6*time.Second, "dead", "spare")
				// Half of the faults come while the offer, the key and the release are on their way.
				time.Sleep(within([]time.Duration{20 * time.Millisecond, 5 * time.Second}[random.IntN(2)]))
				first.cut()
				if random.IntN(3) > 0 {
					time.Sleep(within(2 * time.Second))
					first.kill()
				}
				if random.IntN(2) == 0 {
					time.Sleep(time.Until(by) + within(time.Second))
					f.Kill(f.Server(1 + random.IntN(3)))
				}
				f.awaitStatus(freight.Done)
				require.Less(t, time.Since(by), 30*time.Second)

				if first.heal(); first.Tractor == nil {
					first.startWith(f.hosted...)
				}
				f.await("the first tractor is free", func() bool {
					now := first.awaitHolding().describe()
					return now.OwesCount == 0 && now.InboxCount == 0
				})
				require.Empty(t, first.rejectedEvents())
				lifts, _ := f.quay.record()
				require.Len(t, lifts, 1)
			})
		})
	}
}

func TestATractorThatIsInALaneForTenMinutesKeepsItsJob(t *testing.T) {
	longtest.Only(t)
	inTerminal(t, 1, func(t *testing.T, f *terminal) {
		first := f.tractor("first")
		f.tractor("spare")
		f.dispatch(9*time.Minute, 11*time.Minute, "spare")
		f.await("the haul is released", func() bool { owes := first.describe().Owes; return len(owes) > 0 && owes[0].Release != nil })
		epoch := first.awaitHolding().describe().Epoch
		first.cut()
		time.Sleep(10 * time.Minute)
		first.heal()
		f.awaitStatus(freight.Done)
		lifts, lookups := f.quay.record()
		require.Equal(t, []string{first.subject}, lifts)
		require.Zero(t, lookups)
		require.Equal(t, epoch, first.describe().Epoch)
	})
}

func TestAnOverdueTractorThatIsHeardIsLeftToFinish(t *testing.T) {
	inTerminal(t, 1, func(t *testing.T, f *terminal) {
		first := f.tractor("first")
		f.dispatch(30*time.Second, 5*time.Second, "spare")
		f.awaitStatus(freight.Done)
		lifts, lookups := f.quay.record()
		require.Equal(t, []string{first.subject}, lifts)
		require.Zero(t, lookups)
	})
}

func TestNoServerHaulsForATractor(t *testing.T) {
	inTerminal(t, 1, func(t *testing.T, f *terminal) {
		first := f.tractor("first")
		f.dispatch(10*time.Second, time.Hour)
		f.awaitStatus(freight.Accepted)
		first.dock()
		first.awaitAshore()
		time.Sleep(20 * time.Second)
		lifts, _ := f.quay.record()
		require.Empty(t, lifts)
		first.undock()
		f.awaitStatus(freight.Done)
	})
}

// The tractor is heard again, but must wait out a lease before it acts.
func TestAnOverdueHaulIsCheckedThoughAnEarlierRunMayStillAct(t *testing.T) {
	inTerminal(t, 1, func(t *testing.T, f *terminal) {
		first := f.tractor("first")
		spare := f.tractor("spare")
		by := f.dispatch(5*time.Second, 20*time.Second, "spare")
		time.Sleep(2 * time.Second)
		first.kill()
		first.disk = vfs.NewCrashableMem()
		first.startWith(f.hosted...).awaitHolding()
		time.Sleep(time.Until(by) - time.Second)
		_, lookups := f.quay.record()
		require.Zero(t, lookups)
		f.awaitStatus(freight.Done)
		require.Less(t, time.Since(by), 30*time.Second)
		lifts, _ := f.quay.record()
		require.Equal(t, []string{spare.subject}, lifts)
	})
}
