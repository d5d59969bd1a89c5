package host_test

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/host"
)

func TestACommitmentThatIsRefusedAgainAndAgainShowsWhileOthersSucceed(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a, _ := s.startWith(func(c *tesselv1.Commitment) kind.Result {
			if c.Subject == box {
				return kind.Result{Ending: kind.NotSent, Reason: "HTTP 403"}
			}
			return kind.Result{Ending: kind.Done}
		})
		id := a.owe()
		for range 600 {
			a.save(other, lift)
			pass(time.Second)
		}
		require.Equal(t, "HTTP 403", s.commitment(box, id).LastFailure)
		require.Len(t, a.Breakers(), 1)
		b := a.Breakers()[0]
		require.Equal(t, []any{tesselv1.Breaker_CALLS_FAIL, "HTTP 403", box, id}, []any{b.Trouble, b.Reason, b.Subject, b.Commitment})

		s.post(&tesselv1.InboxItem{Item: &tesselv1.InboxItem_Cancel{Cancel: &tesselv1.CancelWish{Commitment: id, By: "ann"}}})
		pass(time.Second)
		require.Empty(t, s.commitment(box, id).LastFailure)
		require.Empty(t, a.Breakers())
	})
}

func TestACheckThatKeepsFailingShowsAndCostsOneEntry(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		s.crane.ends(kind.Unknown)
		a := s.start("a")
		id := a.owe()
		pass(10 * time.Minute)
		require.Contains(t, s.commitment(box, id).LastFailure, "its check")
		require.Len(t, s.journal(box), 3)
		require.Equal(t, tesselv1.Breaker_CHECKS_FAIL, a.Breakers()[0].Trouble)
		s.crane.finds(kind.Done)
		pass(time.Minute)
		require.Empty(t, a.Breakers())
	})
}

func TestAHostThatHasLostAShardWarnsOfNoneOfItsCommitments(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		s.crane.ends(kind.Unknown)
		a := s.start("a")
		a.owe()
		pass(10 * time.Minute)
		require.Equal(t, tesselv1.Breaker_CHECKS_FAIL, a.Breakers()[0].Trouble)
		ended := a.Runs()[0]
		s.fence(a, false)
		a.RunEnded(0, ended)
		require.Empty(t, a.Breakers())
	})
}

func TestARunOfCancellationsShowsThoughItIsOver(t *testing.T) {
	for name, destination := range map[string]func(int) string{"one": func(int) string { return "crane 7" }, "many": func(i int) string { return fmt.Sprint(i) }} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				a, _ := s.startWith(func(c *tesselv1.Commitment) kind.Result {
					if c.Promise.Destination != "" {
						return kind.Result{Ending: kind.Failed, Reason: "HTTP 413"}
					}
					return kind.Result{Ending: kind.Done}
				})
				for i := range 20 {
					require.Equal(t, i >= 10, len(a.Breakers()) == 1)
					a.save(box, script{Opens: []*tesselv1.Promise{{Action: "lift", Destination: destination(i)}}})
					pass(time.Second)
				}
				a.owe()
				pass(9 * time.Minute)
				b := a.Breakers()[0]
				require.Equal(t, []any{tesselv1.Breaker_CANCELS, "HTTP 413", uint32(20)}, []any{b.Trouble, b.Reason, b.Commitments})
				pass(time.Minute)
				require.Empty(t, a.Breakers())
			})
		})
	}
}

func TestMoreDestinationsThanAHostKeepsAreServedAndFewAreListed(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		const count = 5000
		back := time.Now().Add(20 * time.Second)
		a, to := s.startWith(func(*tesselv1.Commitment) kind.Result {
			if wait := time.Until(back); wait > 0 {
				return tryLater(wait)
			}
			return kind.Result{Ending: kind.Done}
		})
		opens := make([]*tesselv1.Promise, count)
		for i := range opens {
			opens[i] = &tesselv1.Promise{Action: "lift", Destination: fmt.Sprint(i)}
		}
		for i, some := range slices.Collect(slices.Chunk(opens, 10)) {
			a.save(fmt.Sprint(box, i), script{Opens: some})
		}
		pass(time.Second)
		listed := a.Breakers()
		require.Len(t, listed, 16)
		require.EqualValues(t, 4096+1-16, listed[15].Unlisted, "the rest share one")
		pass(time.Minute)
		_, done, _ := to.record()
		require.Equal(t, count, done)
	})
}

func TestAFailureIsNotShownOnceItsSubjectHasLeftMemoryAndMoved(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a", func(cfg *host.Config) {
			cfg.Kinds[0].Performers["lift"], cfg.Memory.Idle = &cranes{ending: kind.NotSent}, time.Second
		})
		a.owe()
		for second := range 150 {
			if second == 120 {
				s.chosen.Store(nil) // Nothing wakes it any more.
			}
			a.save(other, script{Opens: []*tesselv1.Promise{{Action: "lift", Data: []byte("sound")}}})
			pass(time.Second)
		}
		require.Len(t, a.Breakers(), 1)
		s.start("b")
		require.NoError(t, a.HandOver(t.Context(), box, "", "a deploy"))
		pass(time.Second)
		require.Empty(t, a.Breakers())
	})
}

// resetting fails each check with a reason of its own.
type resetting struct{ *crane }

func (c resetting) Check(context.Context, *tesselv1.Commitment) kind.Result {
	return kind.Result{Reason: fmt.Sprint("connection reset on port ", c.checks.Add(1))}
}

func TestACheckWhoseReasonKeepsChangingCostsFewEntries(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		s.crane.ends(kind.Unknown)
		s.start("a", func(cfg *host.Config) { cfg.Kinds[0].Performers["lift"] = resetting{s.crane} }).owe()
		pass(time.Hour)
		require.Contains(t, s.describe(box).Owes[0].LastFailure, "connection reset")
		require.Less(t, len(s.journal(box)), 10)
	})
}

func TestAHostThatWasTakenOverStopsChecking(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		s.crane.ends(kind.Unknown)
		a := s.start("a")
		a.owe()
		pass(time.Minute)
		s.chosen.Store(nil)
		s.takeOver(box)
		checks := s.crane.checks.Load()
		pass(time.Minute)
		require.Equal(t, checks, s.crane.checks.Load())
		require.Empty(t, a.Breakers())
	})
}

func TestACallThatDoesNotEndIsNamed(t *testing.T) {
	for declared, after := range map[time.Duration]time.Duration{0: 2 * time.Minute, time.Hour: time.Hour} {
		t.Run(declared.String(), func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				thaw := make(chan struct{})
				a := s.start("a", func(cfg *host.Config) {
					cfg.Kinds[0].Performers["lift"] = performerFunc(func() { <-thaw })
					cfg.Kinds[0].Limits = map[string]kind.Limits{"lift": {LongestCall: declared}}
				})
				id := a.owe()
				pass(after - time.Second)
				early := a.Breakers()
				pass(2 * time.Second)
				late := a.Breakers()
				close(thaw)
				require.Empty(t, early)
				require.Len(t, late, 1)
				require.Equal(t, []any{tesselv1.Breaker_SLOW, box, id, uint32(1)}, []any{late[0].Trouble, late[0].Subject, late[0].Commitment, late[0].Commitments})
				require.Contains(t, late[0].Reason, "has not ended")
				pass(time.Second)
				require.Empty(t, a.Breakers())
			})
		})
	}
}

func TestMinCallsHoldAfterAWait(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a", func(cfg *host.Config) {
			cfg.Kinds[0].Performers["lift"] = slowCrane{s.crane, new(atomic.Bool)}
			cfg.Kinds[0].Limits = map[string]kind.Limits{"lift": {MinCalls: 100, MaxCalls: 100}}
		})
		a.owe()
		pass(time.Millisecond)
		a.save(other, script{Opens: slices.Repeat([]*tesselv1.Promise{{Action: "lift", Data: []byte("slow")}}, 100)})
		pass(63 * time.Second) // The probe takes a minute.
		require.GreaterOrEqual(t, a.Stats().Actions, int64(99))
	})
}
