package host_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host"
)

func requireCode(t *testing.T, code refusal.Code, receipt *tesselv1.Receipt) {
	t.Helper()
	require.Equal(t, string(code), receipt.Refusal.GetCode(), receipt)
}

func entryOf(c *pb.Command) *tesselv1.Entry {
	entry := new(tesselv1.Entry)
	_ = entry.UnmarshalVT(c.GetStep().GetEntry())
	return entry
}

func TestStepsFlyTogetherAndRepliesWaitForThem(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		a.answers.shut()
		var sent []pending
		for range 500 {
			sent = append(sent, a.begin(script{Note: "x"}.to(box)))
		}
		refused := a.begin(script{Note: "x", Refuse: "busy"}.to(box))
		pass(time.Second)
		require.Len(t, s.journal(box), 501)
		require.NotNil(t, s.journal(box)[0].Begin)
		require.Empty(t, sent[0])
		require.Empty(t, refused)

		a.answers.open()
		for i, p := range sent {
			receipt := p.wait(t)
			require.Equal(t, strconv.Itoa(i), string(receipt.Data))
			require.EqualValues(t, i+1, receipt.Position)
		}
		requireCode(t, "busy", refused.wait(t))
		require.Len(t, s.notes(box), 500)
		require.Zero(t, a.lookups.Load())
		require.EqualValues(t, 501, a.Stats().StepsSaved)
	})
}

func TestRepeatsGetTheFirstResult(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		a.answers.shut()
		req := script{Note: "x"}.named(box, "job")
		first, repeat, conflict := a.begin(req), a.begin(req), a.begin(script{Note: "y"}.named(box, "job"))
		pass(time.Second)
		require.Zero(t, len(first)+len(repeat)+len(conflict))
		a.answers.open()
		for _, receipt := range []*tesselv1.Receipt{first.wait(t), repeat.wait(t), a.send(req)} {
			require.EqualValues(t, 1, receipt.Position)
		}
		requireCode(t, refusal.IDConflict, conflict.wait(t))
		require.Len(t, s.journal(box), 1)
		require.EqualValues(t, 1, a.Stats().Loads)
	})
}

func TestLookupsKeepOrderAndHoldUpNoOtherSubject(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		a.save(box, script{})
		a.save(other, script{})
		a.queries.shut()
		first, second := a.begin(script{Note: "1"}.named(box, "job")), a.begin(script{Note: "2"}.to(box))
		a.save(other, script{})
		pass(time.Second)
		require.Empty(t, s.notes(box))
		a.queries.open()
		first.wait(t)
		second.wait(t)
		require.Equal(t, []string{"1", "2"}, s.notes(box))
	})
}

func TestADuplicateStepIsDiscardedAndTheRestRunAgain(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		old := script{Note: "old"}.to(box)
		old.Sequence = 5
		a.send(old)
		conflict, superseded := old.CloneVT(), old.CloneVT()
		conflict.Data, superseded.Sequence = script{Note: "conflict"}.data(), 4
		for i, repeat := range []*tesselv1.SendRequest{old, conflict, superseded} {
			a.commands.shut()
			repeated, next := a.begin(repeat), a.begin(script{Note: "new"}.to(box))
			synctest.Wait()
			a.commands.open()
			requireCode(t, []refusal.Code{"", refusal.IDConflict, refusal.Superseded}[i], repeated.wait(t))
			require.Equal(t, strconv.Itoa(i+1), string(next.wait(t).Data))
		}
		require.Equal(t, []string{"old", "new", "new", "new"}, s.notes(box))
	})
}

func TestABadRequestIsRefusedInTheJournalAndHurtsNoOther(t *testing.T) {
	timers := make([]*tesselv1.Timer, limits.Timers+1)
	for i := range timers {
		timers[i] = timer(fmt.Sprint(i), time.Hour, script{})
	}
	for name, test := range map[string]struct {
		script
		code refusal.Code
	}{
		"panic":     {script{Panic: true}, refusal.HandlerFailed},
		"bad event": {script{Note: "poison", Opens: lift.Opens}, refusal.HandlerFailed},
		"large":     {script{Note: "x", Pad: limits.EntryBytes}, refusal.TooLarge},
		"timers":    {script{Timers: timers}, refusal.TooLarge},
		"address":   {script{Messages: []*tesselv1.Message{{To: "nowhere", Command: "run"}}}, refusal.HandlerFailed},
		"key":       {script{Opens: []*tesselv1.Promise{{Action: "lift", Key: "a\x00b"}}}, refusal.HandlerFailed},
		"code":      {script{Refuse: strings.Repeat("x", 1000)}, refusal.HandlerFailed},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				a := s.start("a")
				a.delay.Store(int64(time.Millisecond))
				before, bad, after := a.begin(script{Note: "1"}.to(box)), a.begin(test.named(box, "bad")), a.begin(script{Note: "2"}.to(box))
				require.Equal(t, "0", string(before.wait(t).Data))
				receipt := bad.wait(t)
				requireCode(t, test.code, receipt)
				require.EqualValues(t, 2, receipt.Position)
				require.Equal(t, "1", string(after.wait(t).Data))
				require.Equal(t, []string{"1", "2"}, s.notes(box))
				require.Zero(t, s.crane.tries.Load())
			})
		})
	}
}

func TestRequestsThatNoSubjectCanTake(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		requireCode(t, refusal.Invalid, a.send(script{}.to("box")))
		requireCode(t, refusal.NoHost, a.send(script{}.to("s/unknown/box")))
		requireCode(t, refusal.TooLarge, a.send(script{Note: strings.Repeat("x", limits.RequestBytes)}.to(box)))
		synctest.Wait()
		require.Zero(t, a.Stats().Awake)
	})
}

func TestAStepThatTheShardRefusesBecomesARefusal(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		a.setRefuse(func(c *pb.Command) *pb.Result {
			if events := entryOf(c).Events; len(events) > 0 && string(events[0].Data) == "banned" {
				return &pb.Result{Verdict: pb.Verdict_REFUSED, Refusal: refusal.New(refusal.Invalid, "banned")}
			}
			return nil
		})
		s.post(queued("q", script{Note: "banned"}, time.Hour))
		bad, good := a.begin(script{Note: "banned"}.to(box)), a.begin(script{Note: "fine"}.to(box))
		requireCode(t, refusal.Invalid, bad.wait(t))
		require.EqualValues(t, 3, good.wait(t).Position)
		require.Equal(t, []string{"fine"}, s.notes(box))
	})
}

func TestAShardThatRefusesEverythingIsNotHammered(t *testing.T) {
	for _, verdict := range []pb.Verdict{pb.Verdict_REFUSED, pb.Verdict_BROKEN_CHAIN} {
		t.Run(verdict.String(), func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				a := s.start("a")
				a.setRefuse(func(*pb.Command) *pb.Result { return &pb.Result{Verdict: verdict} })
				require.Equal(t, tesselv1.Status_UNKNOWN, a.send(script{}.to(box)).Status)
				s.post(queued("q", script{Note: "x"}, time.Hour))
				pass(10 * time.Second)
				require.Less(t, a.Stats().Loads, uint64(40))
				a.refuse.Store(nil)
				pass(3 * time.Second)
				journal := s.journal(box)
				if verdict == pb.Verdict_REFUSED {
					require.Equal(t, "q", journal[0].Parked.GetRequest().GetName(), "only the shard's refusal parks it")
					journal = journal[1:]
				}
				require.Len(t, journal, 1)
				require.Equal(t, "q", journal[0].Request.Id.Name)
				require.Equal(t, []string{"x"}, s.notes(box))
				require.Zero(t, s.describe(box).InboxCount)
			})
		})
	}
}

func TestAFullOutboxHoldsUpOnlyStepsThatSend(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		a.setRefuse(func(c *pb.Command) *pb.Result {
			if len(entryOf(c).Messages) == 0 {
				return nil
			}
			return &pb.Result{Verdict: pb.Verdict_REFUSED, Refusal: refusal.New(refusal.Overloaded, "full")}
		})
		a.save(box, script{})
		sender := script{Messages: []*tesselv1.Message{message(script{Note: "hi"})}}
		require.Equal(t, tesselv1.Status_UNKNOWN, a.send(sender.to(box)).Status)
		loads := a.Stats().Loads
		requireCode(t, refusal.Overloaded, a.send(sender.to(box)))
		a.save(box, script{})
		require.Equal(t, loads, a.Stats().Loads)

		s.post(queued("q", sender, time.Hour))
		pass(10 * time.Second)
		require.EqualValues(t, 1, s.describe(box).ParkedCount)
		a.save(box, script{})
		a.refuse.Store(nil)
		pass(8 * time.Second)
		require.Zero(t, s.describe(box).InboxCount+s.describe(box).ParkedCount)
		require.Equal(t, []string{"hi from " + box}, s.notes(other))
	})
}

func TestQueuesAreBounded(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		a.queries.shut()
		big := script{Note: strings.Repeat("x", limits.RequestBytes/2)}.data()
		fill := func(id string) (taken int, reason string) {
			for ; ; taken++ {
				if p := a.begin(&tesselv1.SendRequest{Subject: id, Command: "run", Data: big, RequestId: "r"}); len(p) > 0 {
					receipt := p.wait(t)
					requireCode(t, refusal.Overloaded, receipt)
					return taken, receipt.Refusal.Reason
				}
			}
		}
		for i := range 8 {
			taken, reason := fill(fmt.Sprint(box, i))
			require.Equal(t, 63, taken)
			require.Contains(t, reason, box)
		}
		_, reason := fill(other)
		require.Contains(t, reason, "host a")
		a.queries.open()
		pass(time.Second)
		a.save(other, script{})
	})
}

func TestSlowHandlersStallNoOtherSubject(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		var slow []pending
		for i := range 100 {
			slow = append(slow, a.begin(script{Sleep: 30 * time.Second}.to(fmt.Sprint(box, i))))
		}
		a.save(other, script{})
		pass(31 * time.Second)
		for _, p := range slow {
			require.Len(t, p, 1)
		}
	})
}

func TestSlowHandlersDelayTheirShardOnlyBriefly(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		const slow = 256
		a := s.start("a")
		for i := range slow + 1 {
			a.save(fmt.Sprint(box, i), script{})
		}
		// The second time shows that those who helped were given back.
		for range 2 {
			synctest.Wait()
			began := time.Now()
			for i := range slow {
				a.begin(script{Sleep: time.Second}.to(fmt.Sprint(box, i)))
			}
			a.save(fmt.Sprint(box, slow), script{})
			require.LessOrEqual(t, time.Since(began), 10*time.Millisecond)
			pass(2 * time.Second)
		}
	})
}

// An application's test ends a handler's goroutine when an assertion in it fails.
func TestAHandlerThatEndsItsGoroutineStopsOnlyItsSubject(t *testing.T) {
	run(t, func(_ *testing.T, s *site) {
		a := s.start("a")
		a.begin(script{Exit: true}.to(box))
		synctest.Wait()
		for i := range 20 {
			a.save(fmt.Sprint(box, i), script{})
		}
	})
}

// bloated makes the first timer of a decision too large.
type bloated struct{ scripted }

type bloatedState struct{ kind.State }

func (k bloated) New() kind.State { return bloatedState{k.scripted.New()} }

func (s bloatedState) Decide(in *kind.Input, out *kind.Output) *tesselv1.Refusal {
	refused := s.State.Decide(in, out)
	out.Timers[0].Data = make([]byte, limits.RequestBytes+1)
	return refused
}

func TestAnOversizedTimerThatItsStepReplacesNeverReachesTheShard(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a", func(cfg *host.Config) { cfg.Kinds[0].Kind = bloated{} })
		a.setRefuse(func(c *pb.Command) *pb.Result {
			assert.Less(t, c.SizeVT(), limits.RequestBytes, "the shard's refusal would take the steps behind it down")
			return nil
		})
		twice := script{Timers: []*tesselv1.Timer{timer("t", time.Hour, script{}), timer("t", time.Hour, script{})}}
		requireCode(t, refusal.TooLarge, a.send(twice.to(box)))
	})
}

func TestAStepThatItsShardCannotJudgeIsNeitherRefusedNorRunAgain(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		a.refuse.Store(new(func(c *pb.Command) *pb.Result {
			if len(entryOf(c).Events) == 0 {
				return nil
			}
			a.refuse.Store(nil)
			s.apply(c)
			return &pb.Result{Verdict: pb.Verdict_REFUSED, Refusal: refusal.New(refusal.Unknown, "it may repeat an old entry")}
		}))
		request := script{Note: "x"}.to(box)
		request.RequestId = ""
		requireCode(t, refusal.Unknown, a.send(request))
		require.Equal(t, tesselv1.Status_SAVED, a.send(script{Note: "y"}.to(box)).Status)
		require.Equal(t, []string{"x", "y"}, s.notes(box))
		require.Len(t, s.journal(box), 2)
	})
}
