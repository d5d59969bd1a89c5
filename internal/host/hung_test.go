package host_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

var hangs = script{Sleep: 3 * time.Hour}

func TestAHungOutcomeHandlerDoesNotCostAGoroutineAtEveryRetry(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		id := a.save(box, script{Opens: []*tesselv1.Promise{{Action: "lift", Data: hangs.data()}}}).Commitments[0]
		pass(time.Hour)
		require.Equal(t, tesselv1.CommitmentState_FULFILLED, s.commitment(box, id).State)
		require.EqualValues(t, 2, a.Stalled().HungHandlers)
		require.Contains(t, s.describe(box).Parked[0].Failure.Reason, refusal.HandlerHung)

		s.unpark(&pb.Unpark{Subject: box})
		pass(time.Minute)
		require.EqualValues(t, 3, s.commitment(box, id).HandlerFailures, "an operator can have it tried")
		pass(hangs.Sleep)
	})
}

func TestARetryOfAParkedRequestDoesNotRunItsHandler(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		s.post(queued("q", hangs, time.Hour))
		pass(time.Minute)
		began := time.Now()
		require.Equal(t, tesselv1.Status_QUEUED, a.send(hangs.named(box, "q")).Status)
		require.Zero(t, time.Since(began))
		require.EqualValues(t, 1, a.Stalled().HungHandlers)
		pass(2 * hangs.Sleep)
	})
}

func TestTimeForWhichAHostWasFrozenMakesNoHandlerHung(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		var frozen fault.Skipper
		a := s.start("a", func(cfg *host.Config) { cfg.Clock = frozen.Wrap(cfg.Clock) })
		a.save(box, script{Timers: []*tesselv1.Timer{timer("slow", 0, script{Note: "sound", Sleep: 2 * time.Second})}})
		pass(time.Second)
		frozen.Skip(time.Minute)
		pass(time.Minute)
		require.Empty(t, s.describe(box).Parked)
		require.Len(t, s.notes(box), 1)
	})
}

// On a tractor, which takes its host's word, such a step would answer the request for good.
func TestAQueuedRequestThatIsLostInAnOutcomeHandlerIsNotRunWithoutItsCommand(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		s.stuck.Store(true) // So the commitment waits for its key, and a cancel settles it at once.
		id := a.save(box, script{Opens: []*tesselv1.Promise{{Action: "lift", Key: "k", Data: script{Exit: true}.data()}}}).Commitments[0]
		var answeredWithout atomic.Bool
		a.setRefuse(func(c *pb.Command) *pb.Result {
			entry := entryOf(c)
			answeredWithout.CompareAndSwap(false, entry.Request != nil && (entry.Request.Refusal != nil || len(entry.Events) == 0))
			return nil
		})
		s.post(queued("q", script{Note: "called off", Cancels: []string{id}}, time.Hour))
		pass(500 * time.Millisecond)
		require.Equal(t, []string{"called off"}, s.notes(box))
		require.Equal(t, tesselv1.CommitmentState_CANCELLED, s.commitment(box, id).State)
		require.False(t, answeredWithout.Load())
	})
}

func TestASubjectThatGetsOnWithItsInboxBetweenKillsIsNotSetAside(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		const requests = 100
		for i := range requests {
			s.post(queued(fmt.Sprint(i), script{Note: "slow", Sleep: time.Second}, time.Hour))
		}
		for range 2 * limits.Trials {
			before := len(s.notes(box))
			n := s.start("killed")
			pass(7 * time.Second)
			require.Greater(t, len(s.notes(box)), before, "%v", s.describe(box).Parked)
			n.commands.shut()
			s.chosen.Store(nil)
			n.Close()
			s.fence(n, true)
		}
		s.start("spared")
		pass(2 * time.Minute)
		require.Len(t, s.notes(box), requests)
	})
}

func TestAHandOverDoesNotWaitForABacklogOfSlowHandlers(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		for i := range 100 {
			s.post(queued(fmt.Sprint(i), script{Sleep: 800 * time.Millisecond}, time.Hour))
		}
		a := s.start("a")
		pass(3 * time.Second)
		s.chosen.Store(nil)
		began := time.Now()
		require.NoError(t, a.HandOver(t.Context(), box, "", "stop"))
		require.Less(t, time.Since(began), time.Second)
	})
}

func TestATryThatAMoveCutShortDoesNotCountAsAHang(t *testing.T) {
	for name, hang := range map[string]func() script{
		"of a timer":    func() script { return script{Timers: []*tesselv1.Timer{timer("hangs", 0, hangs)}} },
		"of an outcome": func() script { return script{Opens: []*tesselv1.Promise{{Action: "lift", Data: hangs.data()}}} },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				a := s.start("a")
				a.save(box, hang())
				pass(2 * time.Second)
				s.post(&tesselv1.InboxItem{Item: &tesselv1.InboxItem_Move{Move: &tesselv1.MoveWish{Epoch: 1, HandOver: new(tesselv1.HandOver)}}})
				pass(2 * time.Second)
				a.save(box, script{})
				pass(time.Hour)
				parked := s.describe(box).Parked
				pass(hangs.Sleep)
				require.Len(t, parked, 1)
				require.EqualValues(t, 3, parked[0].Failures, "the one that was cut short, a hang, and one more try")
			})
		})
	}
}

func TestAWaitForCodeThatIsAwayDoesNotCountAsAHang(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		back := time.Now().Add(time.Minute)
		a := s.start("a", func(c *host.Config) { c.Kinds[0].Away = func() bool { return time.Now().Before(back) } })
		a.save(box, script{Timers: []*tesselv1.Timer{timer("waits", 0, script{Sleep: 70 * time.Second})}})
		pass(80 * time.Second)
		require.Empty(t, s.describe(box).Parked)
		require.Empty(t, s.describe(box).Timers)
	})
}
