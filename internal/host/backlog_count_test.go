package host_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/host"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// steadyCrane gives every call the same result, after the same time.
type steadyCrane struct {
	result kind.Result
	takes  time.Duration
}

func (c steadyCrane) Do(ctx context.Context, _ *tesselv1.Commitment) kind.Result {
	syncx.Sleep(ctx, c.takes)
	return c.result
}

func (steadyCrane) Check(context.Context, *tesselv1.Commitment) kind.Result { return kind.Result{} }

func TestABacklogThatWaitsForItsTargetIsNoOverload(t *testing.T) {
	for name, crane := range map[string]steadyCrane{
		"down":            {result: kind.Result{Ending: kind.NotSent}},
		"asks for a wait": {result: tryLater(time.Minute)},
		"slow":            {kind.Result{Ending: kind.Done}, 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				a := s.start("a", func(c *host.Config) {
					c.Kinds[0].Performers["lift"] = crane
					c.Kinds[0].Limits = map[string]kind.Limits{"lift": {MaxCalls: 4}}
				})
				const subjects = 50
				owe := func(i int) { a.save(fmt.Sprint(box, i), lift) }
				for i := range subjects {
					owe(i)
				}
				pass(3 * time.Second)
				for i := range 2 * subjects {
					owe(i)
					require.Zero(t, a.Settling())
				}
			})
		})
	}
}

func TestSettlingABacklogMakesNoRoomForOtherCommitments(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		const backlog = 5
		done := kind.Result{Ending: kind.Done}
		crane := &limiter{
			results: []kind.Result{tryLater(260 * time.Millisecond), done, done, done, done, done, done},
			takes:   []time.Duration{backlog + 1: time.Second},
		}
		a := s.start("a", crane.option)
		for i := range backlog {
			a.save(fmt.Sprint(box, i), lift)
			pass(10 * time.Millisecond)
		}
		pass(350 * time.Millisecond)
		require.Equal(t, backlog+1, crane.called())
		a.owe()
		require.EqualValues(t, 1, a.Settling())
	})
}

func TestABacklogCountsWhileTheCoresAreFull(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a", func(c *host.Config) {
			c.Kinds[0].Performers["lift"] = steadyCrane{result: tryLater(time.Minute)}
			c.Cores = func() (int, int) { return 1, 100 }
		})
		a.owe()
		pass(time.Second)
		a.owe()
		require.EqualValues(t, 2, a.Settling())
	})
}
