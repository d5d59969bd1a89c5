package host_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/host"
)

// deadlyCrane has calls of one sort that last until their host ends. The others are the crane's.
type deadlyCrane struct {
	*crane
	inCheck bool
	entered chan struct{}
}

func (c deadlyCrane) enter(ctx context.Context) kind.Result {
	c.entered <- struct{}{}
	<-ctx.Done()
	return kind.Result{}
}

func (c deadlyCrane) Do(ctx context.Context, commitment *tesselv1.Commitment) kind.Result {
	if c.inCheck {
		return c.crane.Do(ctx, commitment)
	}
	return c.enter(ctx)
}

func (c deadlyCrane) Check(ctx context.Context, commitment *tesselv1.Commitment) kind.Result {
	if !c.inCheck {
		return c.crane.Check(ctx, commitment)
	}
	return c.enter(ctx)
}

func (s *site) crash(n *node) {
	n.commands.shut()
	s.chosen.Store(nil)
	n.Close()
	s.fence(n, true)
}

func TestAPerformerThatKeepsKillingItsHostIsCalledAtGrowingGaps(t *testing.T) {
	for name, test := range map[string]struct {
		repeat  tesselv1.Repeat
		inCheck bool
	}{
		"a check":                {inCheck: true},
		"a harmless call":        {repeat: tesselv1.Repeat_HARMLESS},
		"a deduplicated call":    {repeat: tesselv1.Repeat_DEDUPLICATED},
		"a call under fresh key": {},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				s.crane.ends(kind.Unknown)
				s.crane.finds(kind.Failed)
				entered := make(chan struct{}, 1)
				deadly := func(c *host.Config) {
					declaring(test.repeat)(c)
					c.Kinds[0].Performers["lift"] = deadlyCrane{s.crane, test.inCheck, entered}
				}
				n, deaths := s.start("doomed", deadly), 0
				id := n.oweWith(test.repeat)
				for end, over := time.After(40*time.Minute), false; !over; {
					select {
					case <-entered:
						deaths++
						require.Less(t, deaths, 20, "it is still killed")
						s.crash(n)
						n = s.start("doomed", deadly)
					case <-end:
						over = true
					}
				}
				require.Equal(t, 1+limits.Trials+2, deaths, "it is tried again after about a minute, and after about ten")
				require.Contains(t, n.Stalled().NoPerformerExample, "died 6 times in a row")
				n.save(box, script{Note: "the subject goes on"})

				s.crash(n)
				s.crane.ends(kind.Done)
				s.crane.finds(kind.Done)
				s.start("mended", declaring(test.repeat), func(c *host.Config) { c.Build = "mended" })
				pass(5 * time.Minute)
				require.Equal(t, fulfilled, s.commitment(box, id).State)
				require.Empty(t, s.describe(box).Parked)
			})
		})
	}
}

func TestACallThatOutlastsManyKillsIsNotBlamedForThem(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		s.crane.busy.shut()
		n := s.start("a", declaring(tesselv1.Repeat_HARMLESS))
		n.oweWith(tesselv1.Repeat_HARMLESS)
		for calls := int64(1); calls < 3*limits.Trials; calls++ {
			pass(4 * time.Minute)
			require.Equal(t, calls, s.crane.tries.Load())
			require.Empty(t, n.Stalled().GetNoPerformerExample())
			s.crash(n)
			n = s.start("a", declaring(tesselv1.Repeat_HARMLESS))
		}
	})
}
