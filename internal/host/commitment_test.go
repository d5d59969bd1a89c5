package host_test

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host"
)

const (
	open      = tesselv1.CommitmentState_OPEN
	fulfilled = tesselv1.CommitmentState_FULFILLED
	cancelled = tesselv1.CommitmentState_CANCELLED
	inDoubt   = tesselv1.CommitmentState_IN_DOUBT
)

// requireSettled checks how a commitment of box ended, and how often the crane was called for it.
func requireSettled(t *testing.T, s *site, id string, state tesselv1.CommitmentState, basis tesselv1.Basis, calls int) *tesselv1.Commitment {
	t.Helper()
	c := s.commitment(box, id)
	require.Equal(t, state, c.State, c)
	require.Equal(t, basis, c.Settlement.Basis, c)
	require.Equal(t, calls, s.crane.called(id))
	return c
}

func TestAnActionStartsOnlyOnceItsReleaseIsSaved(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		a.repeat.Store(true)
		a.answers.shut()
		p := a.begin(lift.to(box))
		pass(lease / 2)
		require.Zero(t, s.crane.tries.Load())
		a.answers.open()
		id := p.wait(t).Commitments[0]
		synctest.Wait()
		c := requireSettled(t, s, id, fulfilled, tesselv1.Basis_REPORT, 1)
		require.Equal(t, "slot 7", string(c.Settlement.Data))
		require.Len(t, s.journal(box), 2)
		require.Equal(t, []string{"FULFILLED"}, s.notes(box))
		require.Zero(t, a.Stats().Releases)
	})
}

func TestALapsedLeaseIsConfirmedFirst(t *testing.T) {
	for name, oust := range map[string]func(*site, *node){
		"held":     nil,
		"fence":    func(s *site, n *node) { s.fence(n, false) },
		"takeover": func(s *site, _ *node) { s.takeOver(box) },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				a := s.start("a")
				a.answers.shut()
				p := a.begin(lift.to(box))
				synctest.Wait()
				if oust != nil {
					s.start("b")
					oust(s, a)
				}
				pass(lease)
				a.answers.open()
				id := p.wait(t).Commitments[0]
				pass(2 * time.Second)
				caller := "a"
				if oust != nil {
					caller = "b"
				}
				require.Equal(t, caller, requireSettled(t, s, id, fulfilled, tesselv1.Basis_REPORT, 1).Settlement.By)
			})
		})
	}
}

func TestAFailureCancels(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		s.crane.ends(kind.Failed)
		id := s.start("a").owe()
		synctest.Wait()
		require.Equal(t, "the crane says so", requireSettled(t, s, id, cancelled, tesselv1.Basis_REPORT, 1).Settlement.Reason)
	})
}

func TestAnActionThatWasNotSentWaitsUnreleased(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		s.crane.ends(kind.NotSent)
		a := s.start("a")
		id := a.owe()
		pass(5 * time.Minute)
		require.InDelta(t, 16, s.crane.tries.Load(), 2)
		require.Len(t, s.journal(box), 2*int(s.crane.tries.Load()))
		a.Close()
		s.fence(a, false)
		require.Equal(t, open, s.commitment(box, id).State)
		s.crane.ends(kind.Done)
		s.start("b")
		pass(2 * time.Second)
		requireSettled(t, s, id, fulfilled, tesselv1.Basis_REPORT, 1)
	})
}

func TestAnUnknownOutcomeIsOnlyEverChecked(t *testing.T) {
	for name, spoil := range map[string]func(*crane){
		"unknown": func(c *crane) { c.ends(kind.Unknown) },
		"panic":   func(c *crane) { c.panics.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				spoil(s.crane)
				id := s.start("a").save(box, script{Opens: []*tesselv1.Promise{{Action: "lift", Key: "job-88"}}}).Commitments[0]
				pass(5 * time.Minute)
				require.Equal(t, inDoubt, s.commitment(box, id).State)
				require.InDelta(t, 15, s.crane.checks.Load(), 2)
				s.crane.finds(kind.Failed)
				pass(time.Minute)
				requireSettled(t, s, id, cancelled, tesselv1.Basis_KEY_CLOSED, 1)
				require.Equal(t, []string{"CANCELLED"}, s.notes(box))
			})
		})
	}
}

func TestAPerformerThatEndsItsGoroutineLeavesADoubtThatIsChecked(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		s.crane.exits.Store(true)
		a := s.start("a")
		id := a.owe()
		pass(time.Second)
		require.Equal(t, inDoubt, s.commitment(box, id).State)
		require.Zero(t, a.Stats().Actions)
		require.NotZero(t, s.crane.checks.Load())
		s.crane.exits.Store(false)
		s.crane.finds(kind.Done)
		pass(5 * time.Second)
		requireSettled(t, s, id, fulfilled, tesselv1.Basis_LOOKUP, 1)
	})
}

func TestADoubtIsCheckedThoughItsSubjectDoesNotFitInMemory(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		s.crane.ends(kind.Unknown)
		s.crane.finds(kind.Done)
		a := s.start("a", func(c *host.Config) { c.Memory.Bytes = 1 })
		id := a.owe()
		pass(5 * time.Second)
		requireSettled(t, s, id, fulfilled, tesselv1.Basis_LOOKUP, 1)
		require.Zero(t, a.Stats().Awake)
	})
}

// strand leaves an action under way on a host that was fenced.
func strand(s *site, options ...func(*host.Config)) (a, b *node, id string) {
	a = s.start("a", options...)
	s.crane.busy.shut()
	id = a.owe()
	synctest.Wait()
	b = s.start("b")
	s.fence(a, false)
	synctest.Wait()
	return a, b, id
}

func TestASuccessorSavesAtOnceAndActsAfterTheQuietTime(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a, b, first := strand(s)
		a.Close()
		s.crane.busy.open()
		s.crane.finds(kind.Done)
		second := b.owe()
		pass(lease - time.Millisecond)
		require.Equal(t, inDoubt, s.commitment(box, first).State)
		require.Nil(t, s.commitment(box, second).Release)
		pass(time.Second)
		requireSettled(t, s, first, fulfilled, tesselv1.Basis_LOOKUP, 1)
		requireSettled(t, s, second, fulfilled, tesselv1.Basis_REPORT, 1)
	})
}

func TestAQuietTimeThatTheImageMissedStillHolds(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		s.crane.busy.shut()
		a.owe()
		synctest.Wait()
		b := s.start("b")
		s.chosen.Store(nil)
		b.setRewrite(func(_ *pb.Query, answer *pb.Answer) *pb.Answer {
			if image := answer.GetImage(); image != nil {
				image.QuietMs, image.Inbox = 0, nil
			}
			return answer
		})
		s.fence(a, false)
		id := b.owe()
		pass(lease - time.Millisecond)
		require.Zero(t, s.crane.called(id))
		pass(time.Second)
		require.Equal(t, 1, s.crane.called(id))
	})
}

func TestALongQuietTimeCanBeLifted(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a, b, _ := strand(s, func(c *host.Config) { c.Self.LeaseMs = 30 * 60_000 })
		id := b.owe()
		pass(time.Minute)
		require.Zero(t, s.crane.called(id))
		s.fence(a, true)
		pass(10 * time.Second)
		require.Equal(t, 1, s.crane.called(id))
	})
}

func TestAFencedRunReportsLate(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		_, _, id := strand(s)
		pass(time.Minute)
		s.crane.busy.open()
		pass(time.Second)
		require.Equal(t, "a", requireSettled(t, s, id, fulfilled, tesselv1.Basis_REPORT, 1).Settlement.By)
		require.Equal(t, []string{"FULFILLED"}, s.notes(box))
	})
}

func TestEvidenceAgainstARulingIsFlagged(t *testing.T) {
	for basis, testify := range map[tesselv1.Basis]func(*crane){
		tesselv1.Basis_REPORT: func(c *crane) { c.busy.open() },
		tesselv1.Basis_LOOKUP: func(c *crane) { c.finds(kind.Done); c.slow.open() },
	} {
		t.Run(basis.String(), func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				s.crane.slow.shut()
				_, _, id := strand(s)
				pass(5 * time.Second)
				ruling := &tesselv1.Ruling{Commitment: id, Settlement: &tesselv1.Settlement{State: cancelled, By: "operator"}}
				s.post(&tesselv1.InboxItem{Item: &tesselv1.InboxItem_Ruling{Ruling: ruling}})
				pass(time.Second)
				testify(s.crane)
				pass(time.Second)
				c := requireSettled(t, s, id, cancelled, tesselv1.Basis_RULING, 1)
				require.Equal(t, fulfilled, c.Contradiction.GetState())
				require.Equal(t, basis, c.Contradiction.Basis)
				require.Equal(t, []string{"CANCELLED"}, s.notes(box))
			})
		})
	}
}

func TestCancelling(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		s.crane.busy.shut()
		waiting := a.save(box, script{Opens: []*tesselv1.Promise{{Action: "unbound"}, {Action: "unbound"}}}).Commitments
		started := a.owe()
		synctest.Wait()
		a.answers.shut()
		p := a.begin(lift.to(box))
		synctest.Wait()
		released := s.describe(box).Owes[3].Id
		a.begin(script{Cancels: []string{waiting[0], started, released, "unknown"}}.to(box))
		s.post(&tesselv1.InboxItem{Item: &tesselv1.InboxItem_Cancel{Cancel: &tesselv1.CancelWish{Commitment: waiting[1], By: "operator"}}})
		synctest.Wait()
		a.answers.open()
		p.wait(t)
		s.crane.busy.open()
		synctest.Wait()
		requireSettled(t, s, waiting[0], cancelled, tesselv1.Basis_UNSTARTED, 0)
		require.Equal(t, "operator", requireSettled(t, s, waiting[1], cancelled, tesselv1.Basis_UNSTARTED, 0).Settlement.By)
		requireSettled(t, s, released, cancelled, tesselv1.Basis_UNSTARTED, 0)
		require.True(t, requireSettled(t, s, started, fulfilled, tesselv1.Basis_REPORT, 1).CancelRequested)
		require.Len(t, s.notes(box), 4)
	})
}

func TestTheLoserOfAKeyIsToldWhoHoldsIt(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		keyed := script{Opens: []*tesselv1.Promise{{Action: "lift", Key: "job-88"}}}
		winner := a.save(other, keyed).Commitments[0]
		pass(time.Second)
		loser := a.save(box, keyed).Commitments[0]
		pass(time.Second)
		require.Equal(t, 1, s.crane.called(winner))
		require.Contains(t, requireSettled(t, s, loser, cancelled, tesselv1.Basis_UNSTARTED, 0).Settlement.Reason, winner+" of "+other)
		require.False(t, s.commitment(box, loser).AwaitingKey)
	})
}

func TestADeadlineIsOneMessage(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		id := s.start("a").save(box, script{Opens: []*tesselv1.Promise{{Action: "unbound", Deadline: in(time.Second)}}}).Commitments[0]
		pass(10 * time.Second)
		require.True(t, s.commitment(box, id).Overdue)
		require.Equal(t, []string{"overdue"}, s.notes(box))
	})
}

func TestASettlementIsSavedThoughItsHandlerFails(t *testing.T) {
	for name, handler := range map[string]script{"panic": {Panic: true}, "bad event": {Note: "poison"}} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				a := s.start("a")
				ids := a.save(box, script{Opens: []*tesselv1.Promise{
					{Action: "lift", Data: handler.data()}, {Action: "unbound", Data: handler.data()}, {Action: "unbound"},
				}}).Commitments
				a.save(box, script{Cancels: ids[1:]})
				synctest.Wait()
				requireSettled(t, s, ids[0], fulfilled, tesselv1.Basis_REPORT, 1)
				requireSettled(t, s, ids[1], cancelled, tesselv1.Basis_UNSTARTED, 0)
				require.Equal(t, []string{"CANCELLED"}, s.notes(box))
				require.Equal(t, "1", string(a.save(box, script{}).Data))
			})
		})
	}
}

// handlerFailures lists what the journal says of failed handlers, by commitment.
func handlerFailures(s *site) map[string]string {
	failures := map[string]string{}
	for _, entry := range s.journal(box) {
		for _, change := range entry.Commitments {
			if change.HandlerFailure != "" {
				failures[change.Id] = change.HandlerFailure
			}
		}
	}
	return failures
}

func TestAFailedOutcomeHandlerShowsInTheJournalAndTheCommitment(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		ids := s.start("a").save(box, script{Opens: []*tesselv1.Promise{{Action: "lift", Data: script{Panic: true}.data()}, {Action: "lift"}}}).Commitments
		synctest.Wait()
		failures := handlerFailures(s)
		require.Len(t, failures, 1)
		require.Contains(t, failures[ids[0]], "as scripted")
		require.Equal(t, failures[ids[0]], s.commitment(box, ids[0]).HandlerFailure)
		require.Empty(t, s.commitment(box, ids[1]).HandlerFailure)
	})
}

func TestManyFailedHandlersFitInOneStep(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		doomed := &tesselv1.Promise{Action: "unbound", Data: script{Refuse: strings.Repeat("x", limits.NameBytes)}.data()}
		ids := a.save(box, script{Opens: slices.Repeat([]*tesselv1.Promise{doomed}, 1000)}).Commitments
		a.save(box, script{Cancels: ids, Note: "large", Pad: limits.EntryBytes - 256<<10})
		require.Len(t, handlerFailures(s), len(ids))
	})
}

func TestActionsAreBoundedAndTheRestWaitUnreleased(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		s.crane.busy.shut()
		subjects := []string{box, other, box + "2", box + "3", box + "4"}
		for _, id := range subjects {
			a.save(id, script{Opens: slices.Repeat(lift.Opens, 300)})
		}
		pass(time.Second / 2)
		require.EqualValues(t, 16, a.Stats().Releases)
		pass(2 * time.Minute)
		require.EqualValues(t, 1024, a.Stats().Actions)
		require.EqualValues(t, 1024, a.Stats().Releases)
		s.chosen.Store(nil)
		s.crane.busy.open()
		synctest.Wait()
		require.EqualValues(t, 1500, s.crane.tries.Load())
		for _, id := range subjects {
			require.Zero(t, s.describe(id).OwesCount)
		}
	})
}

func TestTooManyCommitmentsAreRefusedForNow(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		large := script{Opens: []*tesselv1.Promise{{Action: "unbound", Data: make([]byte, limits.UnsettledBytes/7)}}}
		for range 6 {
			a.save(box, large)
		}
		requireCode(t, refusal.Overloaded, a.send(large.to(box)))
		require.EqualValues(t, 7, a.save(box, script{}).Position)
		require.EqualValues(t, 1, a.Stats().Loads)
	})
}

func TestAStaleImageRepeatsNoAction(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a", func(c *host.Config) { c.Memory.Idle = time.Second })
		s.crane.busy.shut()
		s.crane.ends(kind.Unknown)
		id := a.owe()
		stale := s.shard.Query(&pb.Query{Query: &pb.Query_Load{Load: &pb.Load{Subject: box}}})
		s.chosen.Store(nil)
		s.crane.busy.open()
		pass(20 * time.Second)
		require.Zero(t, a.Stats().Awake)
		a.setRewrite(func(q *pb.Query, answer *pb.Answer) *pb.Answer {
			if q.GetLoad() != nil && q.Relaxed {
				return stale
			}
			return answer
		})
		require.EqualValues(t, 4, a.save(box, script{}).Position) // After the release, the doubt and the failure of its checks.
		pass(20 * time.Second)
		s.takeOver(box)
		require.Equal(t, tesselv1.Status_UNKNOWN, a.send(script{}.to(box)).Status)
		s.start("b")
		pass(5 * time.Second)
		require.Equal(t, inDoubt, s.commitment(box, id).State)
		require.Equal(t, 1, s.crane.called(id))
	})
}

func TestAReleaseFromALateCopyOfARefusedStepIsCarriedOut(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		a.setRefuse(func(c *pb.Command) *pb.Result {
			a.refuse.Store(nil)
			s.apply(c)
			return &pb.Result{Verdict: pb.Verdict_REFUSED, Refusal: refusal.New(refusal.Overloaded, "full")}
		})
		id := a.owe()
		pass(time.Second)
		requireSettled(t, s, id, fulfilled, tesselv1.Basis_REPORT, 1)
	})
}

func TestAFailedOutcomeHandlerRunsAgainUntilItsDecisionIsSavedOnce(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		old := s.start("old", func(cfg *host.Config) { cfg.Kinds[0].Kind = scripted{unreadable: "new"} })
		id := old.save(box, script{Opens: []*tesselv1.Promise{{Action: "lift", Data: script{Note: "new"}.data()}}}).Commitments[0]
		pass(time.Minute)
		require.Equal(t, tesselv1.CommitmentState_FULFILLED, s.commitment(box, id).State)
		require.NotEmpty(t, s.commitment(box, id).HandlerFailure)
		require.Empty(t, s.notes(box))
		require.Less(t, len(s.journal(box)), 10, "the tries must be spaced out")

		old.Close()
		s.fence(old, true)
		s.start("mended")
		pass(5 * time.Minute)
		require.Equal(t, []string{"new"}, s.notes(box))
		require.Empty(t, s.commitment(box, id).HandlerFailure)
	})
}
