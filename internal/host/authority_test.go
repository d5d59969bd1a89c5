package host_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/reply"
	"github.com/tessel-freight/tessel/internal/host"
)

// offer reports whether the host keeps a request that it is offered.
func (n *node) offer(id string) bool {
	var returned atomic.Bool
	n.Offer(0, []*tesselv1.SendRequest{script{}.to(id)}, reply.Func(func(r *tesselv1.Receipt) { returned.Store(r == nil) }))
	synctest.Wait()
	return !returned.Load()
}

func TestAFencedHostNeverTakesASubjectBackByItself(t *testing.T) {
	for name, oust := range map[string]func(*site, *node){
		"fence":    func(s *site, n *node) { s.fence(n, false) },
		"takeover": func(s *site, _ *node) { s.takeOver(box) },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				a := s.start("a")
				require.False(t, a.offer(box))
				a.save(box, script{Note: "1"})
				require.True(t, a.offer(box))
				synctest.Wait()
				firstRun := a.Runs()[0]

				a.commands.shut()
				flying := a.begin(script{Note: "fenced"}.to(box))
				synctest.Wait()
				a.queries.shut()
				waiting := a.begin(script{Note: "waiting"}.named(box, "w"))
				synctest.Wait()
				oust(s, a)
				a.commands.open()
				require.Equal(t, tesselv1.Status_UNKNOWN, flying.wait(t).Status)
				requireCode(t, refusal.Moving, waiting.wait(t))
				a.queries.open()
				pass(time.Minute)
				require.False(t, a.offer(box))
				require.Nil(t, s.describe(box).Holder)
				require.EqualValues(t, 1, a.Stats().FencedWrites)
				require.Equal(t, name == "fence", a.Runs()[0] != firstRun)

				receipt := a.save(box, script{Note: "2"})
				require.EqualValues(t, 2, receipt.Epoch)
				require.Equal(t, "1", string(receipt.Data))
			})
		})
	}
}

func TestAWakeFindsOutAnIdleIncarnationThatWasOusted(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		a.save(box, script{Note: "1"})
		s.takeOver(box)

		// Another host leaves a commitment waiting, and nothing in the inbox.
		b := s.start("b")
		s.crane.ends(kind.NotSent)
		id := b.save(box, lift).Commitments[0]
		synctest.Wait()
		s.chosen.Store(a)
		s.takeOver(box)
		require.Empty(t, s.describe(box).Inbox)

		s.crane.ends(kind.Done)
		pass(10 * time.Second)
		requireSettled(t, s, id, fulfilled, tesselv1.Basis_REPORT, 1)
	})
}

func TestOnlyOneOfTwoHostsBegins(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a, b := s.start("a"), s.start("b")
		a.commands.shut()
		late := a.begin(lift.to(box))
		synctest.Wait()
		b.save(box, script{Note: "b"})
		a.commands.open()
		require.Equal(t, tesselv1.Status_UNKNOWN, late.wait(t).Status)
		requireCode(t, refusal.Moving, a.send(script{}.to(box)))
		require.Zero(t, s.crane.tries.Load())
	})
}

func TestHandOverFinishesStepsAndPins(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a, b, c := s.start("a"), s.start("b"), s.start("c")
		s.chosen.Store(nil)
		require.NoError(t, a.HandOver(t.Context(), box, "b", "never held"))
		require.Error(t, a.HandOver(t.Context(), box, "not a name", ""))
		a.answers.shut()
		flying := a.begin(lift.to(box))
		synctest.Wait()
		moved := make(chan error)
		go func() { moved <- a.HandOver(t.Context(), box, "b", "drain") }()
		synctest.Wait()
		requireCode(t, refusal.Moving, a.send(script{}.to(box)))
		a.answers.open()
		require.NoError(t, <-moved)

		id := flying.wait(t).Commitments[0]
		require.Nil(t, s.commitment(box, id).Release, "the unstarted release is handed back")
		require.Zero(t, a.Stats().Releases)
		requireCode(t, refusal.Moving, c.send(script{}.to(box)))
		require.EqualValues(t, 2, b.save(box, script{}).Epoch)
		synctest.Wait()
		requireSettled(t, s, id, fulfilled, tesselv1.Basis_REPORT, 1)
	})
}

func TestAnActionUnderWayFinishesAfterAHandOver(t *testing.T) {
	for name, ending := range map[string]kind.Ending{"done": kind.Done, "not sent": kind.NotSent} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				a := s.start("a")
				s.crane.busy.shut()
				s.crane.ends(ending)
				id := a.owe()
				synctest.Wait()
				s.start("b")
				require.NoError(t, a.HandOver(t.Context(), box, "", "drain"))
				pass(time.Minute)
				require.Equal(t, "b", s.describe(box).Holder.Name)
				require.EqualValues(t, 1, a.Stats().Releases)
				s.crane.ends(kind.Done)
				s.crane.busy.open()
				pass(time.Second)
				require.Empty(t, requireSettled(t, s, id, fulfilled, tesselv1.Basis_REPORT, 1).Doubt)
				require.Zero(t, a.Stats().Releases)
			})
		})
	}
}

func TestHandOverOfManySubjectsThatAreNotInMemory(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		const subjects = 1000
		a := s.start("a", func(c *host.Config) { c.Memory.Idle = time.Second })
		var sent []pending
		for i := range subjects {
			sent = append(sent, a.begin(script{}.to(fmt.Sprint(box, i))))
		}
		pass(10 * time.Second)
		require.Zero(t, a.Stats().Awake)
		var moves sync.WaitGroup
		for i, p := range sent {
			require.Equal(t, tesselv1.Status_SAVED, p.wait(t).Status)
			moves.Go(func() { assert.NoError(t, a.HandOver(t.Context(), fmt.Sprint(box, i), "", "drain")) })
		}
		moves.Wait()
		for i := range subjects {
			require.Nil(t, s.describe(fmt.Sprint(box, i)).Holder)
		}
	})
}

func TestCloseAnswersEverythingAndHandsNothingOver(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		s.crane.busy.shut()
		a.owe()
		synctest.Wait()
		a.commands.shut()
		a.queries.shut()
		flying, loading := a.begin(script{}.to(box)), a.begin(script{}.to(other))
		synctest.Wait()
		a.Close()
		require.Equal(t, tesselv1.Status_UNKNOWN, flying.wait(t).Status)
		requireCode(t, refusal.Unavailable, loading.wait(t))
		requireCode(t, refusal.Unavailable, a.send(script{}.to(box)))
		require.Error(t, a.HandOver(t.Context(), box, "", ""))
		require.Zero(t, a.Stats().Actions)
		require.Zero(t, a.Stats().Awake)
		require.Equal(t, "a", s.describe(box).Holder.Name)
	})
}

func TestARequestFromBeforeAFenceBeginsNoEpochAfterIt(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		a.save(other, script{})
		a.queries.shut()
		early := a.begin(script{}.to(box))
		synctest.Wait()
		s.fence(a, false)
		require.Equal(t, tesselv1.Status_UNKNOWN, a.send(script{}.to(other)).Status)
		a.queries.open()
		requireCode(t, refusal.Moving, early.wait(t))
		require.Empty(t, s.journal(box))
	})
}

func TestAReleaseGivenUpBeforeItsRunEndsIsStillCarriedOut(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		s.crane.busy.shut()
		s.crane.ends(kind.NotSent)
		id := a.owe()
		synctest.Wait()
		b := s.start("b")
		require.NoError(t, a.HandOver(t.Context(), box, "", "drain"))
		synctest.Wait()
		b.commands.shut()
		s.crane.busy.open()
		synctest.Wait()
		s.fence(a, true)
		s.crane.ends(kind.Done)
		b.commands.open()
		pass(time.Second)
		require.EqualValues(t, 2, s.crane.tries.Load())
		require.Empty(t, requireSettled(t, s, id, fulfilled, tesselv1.Basis_REPORT, 1).Doubt)
		require.Equal(t, []string{"FULFILLED"}, s.notes(box))
	})
}
