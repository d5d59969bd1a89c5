package node_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

func TestAFailoverWakesOnlyTheSubjectsThatCanAct(t *testing.T) {
	const waiting = 600
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		type crane struct {
			works atomic.Bool
			lifts atomic.Int32
		}
		var overdue atomic.Int32
		cranes, jobs := map[string]*crane{"dead": {}, "mended": {}}, tessel.Define[int]("job")
		lift := tessel.Action[int, string](jobs, "lift", nil).OnOverdue(func(*tessel.Decision, int, tessel.Owed[string]) { overdue.Add(1) })
		type order struct {
			Crane  string
			Within time.Duration
		}
		owe := tessel.Command(jobs, "owe", func(d *tessel.Decision, _ int, o order) error {
			lift.Owe(d, o.Crane, tessel.Destination(o.Crane), tessel.Deadline(d.Now().Add(o.Within)))
			return nil
		})
		bound, err := jobs.Bind(lift.With(tessel.Performer[string]{Do: func(_ context.Context, call tessel.Call[string]) ([]byte, error) {
			if !cranes[call.Payload].works.Load() {
				return nil, tessel.TryLater(errors.New("it is down"), 0)
			}
			cranes[call.Payload].lifts.Add(1)
			return nil, nil
		}}))
		require.NoError(t, err)
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		s.Adjust = func(cfg *node.Config) { cfg.Shards, cfg.Kinds = 1, []kind.Hosted{bound.Hosted()} }
		c := s.Found().Client()
		send := func(job any, o order) {
			_, _, err := owe.Send(t.Context(), c, fmt.Sprint("s/job/", job), o)
			require.NoError(t, err)
		}
		for job := range waiting {
			send(job, order{"dead", time.Hour})
		}
		send("pressed", order{"dead", 2 * time.Second})
		send("the-last", order{"mended", time.Hour})

		s.Kill(s.AwaitHealth().Shards[0].Leader)
		cranes["mended"].works.Store(true)
		send("new", order{"dead", time.Hour})
		time.Sleep(100 * time.Millisecond)
		require.EqualValues(t, 1, cranes["mended"].lifts.Load(), "it waits behind those that cannot act")

		time.Sleep(3 * time.Second)
		require.EqualValues(t, 1, overdue.Load())
		awake := 0
		for job := range waiting {
			d, err := c.API().Describe(t.Context(), &tesselv1.DescribeRequest{Subject: fmt.Sprint("s/job/", job)})
			if require.NoError(t, err); d.Holder != nil {
				awake++
			}
			require.Equal(t, tesselv1.Wait_BREAKER, d.Owes[0].Wait.Cause)
		}
		require.Less(t, awake, waiting/3)

		cranes["dead"].works.Store(true)
		require.Eventually(t, func() bool { return cranes["dead"].lifts.Load() > 0 }, time.Minute, 10*time.Millisecond, "a probe")
		time.Sleep(2 * time.Second)
		require.EqualValues(t, waiting+2, cranes["dead"].lifts.Load())
	})
}
