package host_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host"
)

// buggy gives a host code that cannot apply the note "new".
func buggy(cfg *host.Config) { cfg.Kinds[0].Kind = scripted{unreadable: "new from " + box} }

type logged struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (l *logged) Write(line []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(line)
}

func (l *logged) String() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.String()
}

func (l *logged) option(cfg *host.Config) { cfg.Log = slog.New(slog.NewTextHandler(l, nil)) }

func (s *site) unpark(u *pb.Unpark) { s.accept(&pb.Command{Command: &pb.Command_Unpark{Unpark: u}}) }

func TestAFailedMessageHoldsUpOnlyItsSenderAndRunsAtOnceOnNewCode(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		const third = "s/k/third"
		a := s.start("a", buggy)
		a.repeat.Store(true)
		messages, want := []*tesselv1.Message{message(script{Note: "first"}), message(script{Note: "new"})}, []string{"new from " + box}
		for i := range 600 { // Several pages, and more than goes back to the inbox at once.
			messages = append(messages, message(script{Note: fmt.Sprint(i), Cancels: []string{strings.Repeat("x", 2000)}}))
			want = append(want, fmt.Sprint(i, " from ", box))
		}
		s.chosen.Store(nil)
		a.save(box, script{Messages: messages[:300]})
		a.save(box, script{Messages: messages[300:]})
		pass(2 * time.Second)
		s.chosen.Store(a)
		pass(2 * time.Second)
		a.save(box, script{Messages: []*tesselv1.Message{message(script{Note: "last"})}})
		a.save(third, script{Messages: []*tesselv1.Message{message(script{Note: "past"})}})
		pass(time.Second)
		a.save(other, script{Note: "direct"})
		pass(time.Hour)
		before := []string{"first from " + box, "past from " + third, "direct"}
		require.Equal(t, before, s.notes(other))
		d := s.describe(other)
		require.EqualValues(t, 602, d.ParkedCount)
		require.EqualValues(t, 15, d.Parked[0].Failures)
		require.Contains(t, d.Parked[0].Failure.Reason, "cannot apply")
		require.Equal(t, d.Parked[0].Id, d.Parked[1].Behind)

		s.start("b")
		require.NoError(t, a.HandOver(t.Context(), other, "", "a deploy"))
		pass(time.Millisecond)
		require.Equal(t, append(append(before, want...), "last from "+box), s.notes(other))
		require.Zero(t, s.describe(other).ParkedCount)
	})
}

func TestAFailedTimerStaysSetUntilItIsReplacedOrDiscarded(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		var log logged
		a := s.start("a", log.option)
		a.save(box, script{Timers: []*tesselv1.Timer{
			timer("replaced", time.Second, script{Panic: true}), timer("cancelled", time.Second, script{Exit: true}),
			timer("discarded", time.Second, script{Panic: true}), timer("refused", time.Second, script{Refuse: "invalid"}),
		}})
		pass(time.Minute)
		require.Regexp(t, `subject=s/k/box handler=run reason=.*as scripted.*kind_test.go`, log.String())
		require.Len(t, s.describe(box).Timers, 3)
		require.EqualValues(t, 3, s.describe(box).ParkedCount)

		a.save(box, script{Timers: []*tesselv1.Timer{timer("replaced", time.Second, script{Note: "replacement"}), {Name: "cancelled"}}})
		left := s.describe(box).Parked
		require.Len(t, left, 1)
		s.unpark(&pb.Unpark{Subject: box, Id: left[0].Id, Discard: refusal.New(refusal.Discarded, "by ann")})
		pass(time.Millisecond)
		journal := s.journal(box)
		require.Equal(t, "discarded", journal[len(journal)-1].Cause.Timer)
		require.Equal(t, "by ann", journal[len(journal)-1].Request.Refusal.Reason)
		pass(time.Hour)
		require.Equal(t, []string{"replacement"}, s.notes(box))
		require.Empty(t, s.describe(box).Timers)
		require.Len(t, s.journal(box), len(journal)+1)
	})
}

func TestAParkedRequestStaysQueuedUntilItExpires(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a, failing := s.start("a"), script{Panic: true}
		item := queued("q", failing, 100*time.Second)
		item.GetRequest().Seconds = 100
		s.post(item)
		s.post(queued("next", script{Note: "next"}, time.Hour))
		pass(99 * time.Second)
		require.Equal(t, []string{"next"}, s.notes(box))
		require.Equal(t, tesselv1.Status_QUEUED, a.send(failing.named(box, "q")).Status)
		requireCode(t, refusal.IDConflict, a.send(script{}.named(box, "q")))
		pass(2 * time.Second)
		requireCode(t, refusal.Expired, a.send(failing.named(box, "q")))
		require.Zero(t, s.describe(box).ParkedCount)
	})
}

func TestMessagesThatMeetALimitRunWhenThereIsRoom(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		s.crane.busy.shut()
		big := script{Opens: []*tesselv1.Promise{{Action: "lift", Data: make([]byte, 500<<10)}}}
		for range 12 {
			a.save(box, script{Messages: []*tesselv1.Message{message(big)}})
		}
		pass(time.Hour)
		require.EqualValues(t, 8, s.describe(other).OwesCount)
		require.EqualValues(t, refusal.Overloaded, s.describe(other).Parked[0].Failure.Code)
		s.crane.busy.open()
		pass(31 * time.Second)
		require.EqualValues(t, 12, s.crane.tries.Load())
	})
}

func TestHandlersThatEndTheirGoroutinesCostTheHostNothing(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		for i := range 300 { // More than may be slow at once.
			requireCode(t, refusal.HandlerFailed, a.send(script{Exit: true}.to(fmt.Sprint(box, i))))
		}
		began := time.Now()
		a.save(box+"0", script{Note: "well"})
		require.Zero(t, time.Since(began))
	})
}

func TestAHungHandlerIsNamedAndThenLeftBehind(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		var log logged
		a := s.start("a", log.option)
		a.save(box, script{Timers: []*tesselv1.Timer{timer("hangs", 0, script{Note: "late", Sleep: time.Hour, Opens: lift.Opens})}})
		pass(9 * time.Second)
		require.Zero(t, a.Stalled().HungHandlers)
		pass(3 * time.Second)
		require.Equal(t, box+", on a", a.Stalled().HungHandlerExample)
		require.Regexp(t, `does not return.*subject=s/k/box.*kind_test.go`, log.String())

		a.save(box, script{Note: "on"})
		require.EqualValues(t, refusal.HandlerHung, s.describe(box).Parked[0].Failure.Code)
		requireCode(t, refusal.HandlerHung, a.send(script{Sleep: time.Hour}.to(box)))
		pass(30 * time.Minute)
		require.EqualValues(t, 3, a.Stalled().HungHandlers, "the timer has one more try")

		pass(time.Hour)
		require.Zero(t, a.Stalled().HungHandlers)
		require.Equal(t, []string{"on"}, s.notes(box), "what a handler decides after it was given up is dropped")
		require.Zero(t, s.crane.tries.Load())
		require.EqualValues(t, 2, s.describe(box).Parked[0].Failures)
	})
}

func TestAHungHandlerDoesNotHoldUpAStop(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		a.save(box, script{})
		hung, began := a.begin(script{Sleep: time.Hour}.to(box)), time.Now()
		pass(time.Millisecond)
		require.NoError(t, a.HandOver(t.Context(), box, "", "a stop"))
		requireCode(t, refusal.Moving, hung.wait(t))
		a.Close()
		require.Less(t, time.Since(began), 2*time.Second)
		pass(time.Hour)
	})
}

// dieOnTrial starts a host whose trials and steps are lost with it, and reports whether it ran a handler.
func (s *site) dieOnTrial(options ...func(*host.Config)) (died bool) {
	n := s.start("doomed", options...)
	n.setRefuse(func(c *pb.Command) *pb.Result {
		if c.GetStep() == nil && c.GetTrial().GetStage() != pb.TrialStage_TRIAL_ENDED {
			return nil
		}
		died = true
		n.answers.shut()
		return pb.Accepted
	})
	pass(4 * time.Second)
	n.Close()
	return died
}

func TestASubjectThatKeepsKillingItsHostIsSetAside(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		s.post(queued("deadly", script{Note: "deadly"}, time.Hour))
		s.post(queued("next", script{Note: "next"}, time.Hour))
		for range limits.Trials {
			require.True(t, s.dieOnTrial())
		}
		require.False(t, s.dieOnTrial())
		require.True(t, s.describe(box).Parked[0].SetAside)

		newBuild := func(cfg *host.Config) { cfg.Build = "next" }
		require.True(t, s.dieOnTrial(newBuild), "another build gets one trial")
		require.False(t, s.dieOnTrial(newBuild))
		require.False(t, s.dieOnTrial())
		s.unpark(&pb.Unpark{Subject: box})
		require.True(t, s.dieOnTrial(), "and so does an operator")

		a := s.start("a")
		requireCode(t, refusal.Stopped, a.send(script{}.to(box)))
		a.save(other, script{})
		s.unpark(&pb.Unpark{Subject: box, Id: s.describe(box).Inbox[0].Sequence, Discard: refusal.New(refusal.Discarded, "")})
		s.unpark(&pb.Unpark{Subject: box})
		pass(14 * time.Second)
		require.Equal(t, []string{"next"}, s.notes(box))
		require.Empty(t, s.describe(box).Parked)
	})
}

func TestASubjectThatOnlyDiedBesideAnotherIsCleared(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		for round := range 2 {
			s.post(queued(fmt.Sprint(round), script{Note: "innocent"}, time.Hour))
			for range limits.Trials - 1 {
				require.True(t, s.dieOnTrial())
			}
			a := s.start("a")
			pass(6 * time.Second) // Rebuilding its state may be on trial too.
			require.Len(t, s.notes(box), round+1)
			a.Close()
			s.fence(a, true)
		}
	})
}

func TestHostsThatDieWhileWritesStallCondemnNoSubject(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		s.post(queued("q", script{Note: "innocent"}, time.Hour))
		for range 2 * limits.Trials {
			n := s.start("unlucky")
			// Reads are quick. A write is saved, but the host hears so only 300 ms later, and dies meanwhile if it was a trial's note.
			var died atomic.Bool
			n.setRefuse(func(c *pb.Command) *pb.Result {
				n.answers.shut()
				if c.GetTrial() != nil {
					died.Store(true)
				} else if !died.Load() {
					time.AfterFunc(300*time.Millisecond, n.answers.open)
				}
				return nil
			})
			pass(3 * time.Second)
			n.Close()
			pass(time.Second)
		}
		require.Empty(t, s.describe(box).Parked)

		s.start("slow").delay.Store(int64(300 * time.Millisecond))
		pass(30 * time.Second)
		require.Equal(t, []string{"innocent"}, s.notes(box))
	})
}

func TestHostsThatOvertakeEachOtherCondemnNoSubject(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		s.post(queued("q", script{Note: "innocent"}, time.Hour))
		var slow []*node
		for range limits.Trials {
			n := s.start("slow")
			n.setRefuse(func(c *pb.Command) *pb.Result {
				if trial := c.GetTrial(); trial != nil && trial.Stage == pb.TrialStage_TRIAL_BEGUN {
					n.answers.shut()
					n.refuse.Store(nil)
				}
				return nil
			})
			slow = append(slow, n)
			pass(4 * time.Second)
		}
		s.start("last")
		pass(2 * time.Second)
		require.True(t, s.describe(box).Parked[0].SetAside)

		slow[0].answers.open()
		pass(time.Millisecond)
		require.Empty(t, s.shard.Query(&pb.Query{Query: &pb.Query_Parked{Parked: new(tesselv1.ListParkedRequest)}}).GetParked().Parked)
		require.NoError(t, slow[0].HandOver(t.Context(), box, "", ""))
		require.Empty(t, s.shard.Query(&pb.Query{Query: &pb.Query_Load{Load: &pb.Load{Subject: box}}}).GetImage().Trials)
		require.Equal(t, []string{"innocent"}, s.notes(box))
	})
}

// stalling is a kind whose events take an hour to apply.
type stalling struct{ scripted }

type stallingState struct{ kind.State }

func (k stalling) New() kind.State { return stallingState{k.scripted.New()} }

func (s stallingState) Apply(position uint64, event *tesselv1.Event) error {
	time.Sleep(time.Hour)
	return s.State.Apply(position, event)
}

func TestASubjectWhoseEventsHangOrKillItsHostsIsNamedAndSetAside(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		a.save(box, script{Note: "deadly"})
		require.NoError(t, a.HandOver(t.Context(), box, "", "a deploy"))
		s.chosen.Store(nil)
		s.post(queued("q", script{Note: "next"}, 2*time.Hour))
		stall := func(cfg *host.Config) { cfg.Kinds[0].Kind = stalling{} }
		for range limits.Trials {
			n := s.start("doomed", stall)
			pass(15 * time.Second)
			require.Contains(t, n.Stalled().HungHandlerExample, box)
			n.commands.shut()
			n.Close()
		}
		s.start("spared", stall)
		pass(2 * time.Second)
		require.Contains(t, s.describe(box).Parked[0].Failure.Reason, "its snapshot and events")

		s.start("mended", func(cfg *host.Config) { cfg.Build = "next" })
		pass(4 * time.Second)
		require.Equal(t, []string{"deadly", "next"}, s.notes(box))
		require.Empty(t, s.describe(box).Parked)
		pass(time.Hour)
	})
}

func TestAnOutcomeHandlerThatFindsTheOutboxFullHoldsUpNothing(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		a.setRefuse(func(c *pb.Command) *pb.Result {
			if len(entryOf(c).Messages) == 0 {
				return nil
			}
			return &pb.Result{Verdict: pb.Verdict_REFUSED, Refusal: refusal.New(refusal.Overloaded, "full")}
		})
		sends := script{Messages: []*tesselv1.Message{message(script{Note: "told"})}}
		id := a.save(box, script{Opens: []*tesselv1.Promise{{Action: "lift", Data: sends.data()}}}).Commitments[0]
		s.post(queued("q", script{Note: "past"}, time.Hour))
		pass(5 * time.Second)
		require.Equal(t, tesselv1.CommitmentState_FULFILLED, s.commitment(box, id).State)
		require.Equal(t, []string{"past"}, s.notes(box))
		a.refuse.Store(nil)
		pass(10 * time.Second)
		require.Equal(t, []string{"told from " + box}, s.notes(other))
	})
}
