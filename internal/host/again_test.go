package host_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host"
)

func TestAfterAClosedKeyACommitmentGoesOnUnderAFreshOne(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a, _, id := strand(s)
		key := s.commitment(box, id).IdempotencyKey
		a.Close()
		s.crane.busy.open()
		s.crane.finds(kind.Failed)
		pass(2 * time.Second)
		require.Equal(t, key+".1", requireSettled(t, s, id, fulfilled, tesselv1.Basis_REPORT, 2).IdempotencyKey)
		require.Equal(t, []string{"FULFILLED"}, s.notes(box))
		fresh := s.journal(box)[2].Commitments[0].GetFreshKey()
		require.Equal(t, []string{key, key + ".1"}, []string{fresh.GetOldKey(), fresh.GetNewKey()})
		for _, key := range []string{key, key + ".1"} {
			listed := s.shard.Query(&pb.Query{Query: &pb.Query_Commitments{Commitments: &tesselv1.ListCommitmentsRequest{Key: key}}})
			require.Len(t, listed.GetCommitments().GetCommitments(), 1)
		}
	})
}

func TestALateRefusalCancelsOnlyIfNoCheckCanHaveCausedIt(t *testing.T) {
	for wait, want := range map[time.Duration]tesselv1.CommitmentState{lease / 2: cancelled, 2 * lease: fulfilled} {
		t.Run(want.String(), func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				s.crane.ends(kind.Failed)
				_, _, id := strand(s)
				s.crane.ends(kind.Done)
				pass(wait)
				s.crane.busy.open()
				pass(2 * time.Second)
				require.Equal(t, want, s.commitment(box, id).State)
			})
		})
	}
}

// holdBack leaves a release in doubt that its run, a, will report as unstarted once its answers flow again.
func holdBack(s *site) (a, b *node, id string) {
	a = s.start("a")
	a.answers.shut()
	a.begin(lift.to(box))
	synctest.Wait()
	b = s.start("b")
	s.fence(a, false)
	pass(2 * lease)
	return a, b, s.describe(box).Owes[0].Id
}

func TestADecisionThatWaitsBehindTheProofComesFirst(t *testing.T) {
	for _, basis := range []tesselv1.Basis{tesselv1.Basis_RULING, tesselv1.Basis_UNSTARTED} {
		t.Run(basis.String(), func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				a, b, id := holdBack(s)
				// b reads the proof, and then hears nothing more of its inbox for a while.
				b.commands.shut()
				a.answers.open()
				pass(10 * time.Millisecond)
				b.queries.shut()
				if basis == tesselv1.Basis_RULING {
					ruling := &tesselv1.Ruling{Commitment: id, Settlement: &tesselv1.Settlement{State: cancelled, By: "operator"}}
					s.post(&tesselv1.InboxItem{Item: &tesselv1.InboxItem_Ruling{Ruling: ruling}})
				} else {
					s.post(&tesselv1.InboxItem{Item: &tesselv1.InboxItem_Cancel{Cancel: &tesselv1.CancelWish{Commitment: id, By: "operator"}}})
				}
				b.commands.open()
				pass(time.Second)
				require.Equal(t, open, s.commitment(box, id).State)
				b.queries.open()
				pass(time.Minute)
				requireSettled(t, s, id, cancelled, basis, 0)
			})
		})
	}
}

func TestNoCheckIsMadeWhileTheFencedRunIsAtWork(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		s.crane.busy.shut()
		s.crane.finds(kind.Done)
		id := a.owe()
		synctest.Wait()
		var silent atomic.Bool
		s.start("b", func(c *host.Config) {
			c.Inquire = func(_ context.Context, name, subject, commitment string) bool {
				answer := make(chan bool, 1)
				a.AtWork(subject, commitment, func(atWork bool) { answer <- atWork })
				return <-answer && name == "a" && !silent.Load()
			}
		})
		s.fence(a, false)
		pass(time.Minute)
		require.Zero(t, s.crane.checks.Load())
		silent.Store(true)
		pass(time.Minute)
		requireSettled(t, s, id, fulfilled, tesselv1.Basis_LOOKUP, 1)
	})
}

func declaring(repeat tesselv1.Repeat) func(*host.Config) {
	return func(c *host.Config) { c.Kinds[0].Repeats = map[string]tesselv1.Repeat{"lift": repeat} }
}

func (n *node) oweWith(repeat tesselv1.Repeat) string {
	return n.save(box, script{Opens: []*tesselv1.Promise{{Action: "lift", Repeat: repeat}}}).Commitments[0]
}

func TestOnlySuccessEndsADeduplicatedAction(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		s.crane.ends(kind.Unknown)
		a := s.start("a", declaring(tesselv1.Repeat_DEDUPLICATED))
		id := a.oweWith(tesselv1.Repeat_DEDUPLICATED)
		key := s.commitment(box, id).IdempotencyKey
		pass(time.Second)
		require.Equal(t, 3, s.crane.called(id))
		s.crane.ends(kind.NotSent)
		pass(10 * time.Second)
		require.Equal(t, inDoubt, s.commitment(box, id).State)
		s.crane.ends(kind.Done)
		pass(time.Minute)
		require.Equal(t, key, requireSettled(t, s, id, fulfilled, tesselv1.Basis_REPORT, 4).IdempotencyKey)
		require.Zero(t, s.crane.checks.Load())
	})
}

func TestARefusedRepeatSettlesOnlyAHarmlessAction(t *testing.T) {
	for repeat, want := range map[tesselv1.Repeat]tesselv1.CommitmentState{tesselv1.Repeat_DEDUPLICATED: inDoubt, tesselv1.Repeat_HARMLESS: cancelled} {
		t.Run(repeat.String(), func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				s.crane.ends(kind.Unknown)
				id := s.start("a", declaring(repeat)).oweWith(repeat)
				synctest.Wait()
				s.crane.ends(kind.Failed)
				pass(5 * time.Minute)
				require.Equal(t, want, s.commitment(box, id).State)
				if want == cancelled {
					require.Equal(t, 2, s.crane.called(id))
					return
				}
				refused := s.crane.called(id)
				require.Less(t, refused, 30, "the repeats back off")
				s.crane.ends(kind.Done)
				pass(31 * time.Second)
				requireSettled(t, s, id, fulfilled, tesselv1.Basis_REPORT, refused+1)
			})
		})
	}
}

func TestARepeatNeedsBothThePromiseAndTheCode(t *testing.T) {
	for promised, declared := range map[tesselv1.Repeat]tesselv1.Repeat{
		tesselv1.Repeat_NEVER: tesselv1.Repeat_DEDUPLICATED, tesselv1.Repeat_DEDUPLICATED: tesselv1.Repeat_NEVER,
	} {
		t.Run(promised.String(), func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				s.crane.ends(kind.Unknown)
				id := s.start("a", declaring(declared)).oweWith(promised)
				pass(time.Minute)
				require.Equal(t, 1, s.crane.called(id))
			})
		})
	}
}

func TestActionsGoOnWhenASaveTakesLongerThanTheLease(t *testing.T) {
	for _, save := range []time.Duration{lease, 10 * lease} {
		t.Run(save.String(), func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				a := s.start("a")
				a.save(box, script{})
				a.delay.Store(int64(save))
				id := a.owe()
				pass(6 * save)
				requireSettled(t, s, id, fulfilled, tesselv1.Basis_REPORT, 1)
			})
		})
	}
}

// slowDialler takes a while to connect, and then asks for its lease.
type slowDialler struct{ *crane }

func (d slowDialler) Do(ctx context.Context, c *tesselv1.Commitment) kind.Result {
	time.Sleep(3 * lease)
	if err := kind.CheckLease(ctx); err != nil {
		return kind.Result{Ending: kind.NotSent}
	}
	return d.crane.Do(ctx, c)
}

// briefDialler connects within its lease.
type briefDialler struct{ *crane }

func (d briefDialler) Do(ctx context.Context, c *tesselv1.Commitment) kind.Result {
	if time.Sleep(lease / 2); kind.CheckLease(ctx) != nil {
		return kind.Result{Ending: kind.NotSent}
	}
	return d.crane.Do(ctx, c)
}

func TestACallThatIsCancelledWhileItConnectsIsNotSent(t *testing.T) {
	for _, name := range []string{"within its lease", "after its lease"} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				dialler := map[string]kind.Performer{"within its lease": briefDialler{s.crane}, "after its lease": slowDialler{s.crane}}[name]
				a := s.start("a", func(c *host.Config) { c.Kinds[0].Performers["lift"] = dialler })
				id := a.owe()
				synctest.Wait()
				a.save(box, script{Cancels: []string{id}})
				pass(time.Minute)
				requireSettled(t, s, id, cancelled, tesselv1.Basis_UNSTARTED, 0)
			})
		})
	}
}

func TestAPerformerThatWasSlowToConnectSendsOnlyWithALease(t *testing.T) {
	for _, caller := range []string{"a", "b"} {
		t.Run(caller, func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				id := s.start("a", func(c *host.Config) { c.Kinds[0].Performers["lift"] = slowDialler{s.crane} }).owe()
				synctest.Wait()
				if caller == "b" {
					s.start("b")
					s.takeOver(box)
				}
				pass(5 * lease)
				require.Equal(t, caller, requireSettled(t, s, id, fulfilled, tesselv1.Basis_REPORT, 1).Settlement.By)
			})
		})
	}
}

func TestARefusedRepeatIsCheckedAtOnce(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		s.crane.ends(kind.Unknown)
		id := s.start("a", declaring(tesselv1.Repeat_DEDUPLICATED)).oweWith(tesselv1.Repeat_DEDUPLICATED)
		synctest.Wait()
		s.crane.ends(kind.Failed)
		s.crane.finds(kind.Done)
		pass(30 * time.Second)
		requireSettled(t, s, id, fulfilled, tesselv1.Basis_LOOKUP, 2)
	})
}

func TestARepeatMayBeRefusedWhileItsSubjectLoadsAgain(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		s.crane.ends(kind.Unknown)
		a := s.start("a", declaring(tesselv1.Repeat_DEDUPLICATED))
		id := a.oweWith(tesselv1.Repeat_DEDUPLICATED)
		synctest.Wait()
		s.crane.ends(kind.Failed)
		s.crane.busy.shut()
		for s.crane.called(id) < 2 {
			pass(10 * time.Millisecond)
		}
		a.queries.shut()
		a.begin(script{Note: "poison"}.to(box))
		synctest.Wait()
		s.crane.busy.open()
		synctest.Wait()
		s.crane.finds(kind.Done)
		a.queries.open()
		pass(time.Minute)
		require.Equal(t, fulfilled, s.commitment(box, id).State)
	})
}

func TestRepeatsAndTheirChecksAreEachAtMostThirtySecondsApart(t *testing.T) {
	for name, ending := range map[string]kind.Ending{"unknown": kind.Unknown, "refused": kind.Failed} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				s.crane.ends(kind.Unknown)
				id := s.start("a", declaring(tesselv1.Repeat_DEDUPLICATED)).oweWith(tesselv1.Repeat_DEDUPLICATED)
				synctest.Wait()
				s.crane.ends(ending)
				pass(5 * time.Minute)
				for range 10 {
					calls, checks := s.crane.called(id), s.crane.checks.Load()
					pass(31 * time.Second)
					require.Greater(t, s.crane.checks.Load(), checks)
					require.Greater(t, s.crane.called(id), calls)
				}
			})
		})
	}
}
