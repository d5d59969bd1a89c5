package host_test

import (
	"context"
	"fmt"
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

// leaveOnTrial gives subjects a journal, a queued request and no host, and leaves each with some trials that never ended.
func (s *site) leaveOnTrial(subjects int, input pb.TrialInput, deaths uint32) (ids []string) {
	a := s.start("a")
	for i := range subjects {
		ids = append(ids, fmt.Sprint(box, i))
		a.save(ids[i], script{Note: "first"})
	}
	s.chosen.Store(nil)
	a.Close()
	s.fence(a, true)
	var commands []*pb.Command
	for _, id := range ids {
		commands = append(commands, &pb.Command{Command: &pb.Command_Post{Post: &pb.Post{Subject: id, Item: queued("q", script{Note: "sound"}, time.Hour)}}})
		for count := range deaths {
			commands = append(commands, &pb.Command{Command: &pb.Command_Trial{Trial: &pb.Trial{Subject: id, Input: input, Id: uint64(count + 1), Count: count + 1}}})
		}
	}
	s.apply(commands...)
	return ids
}

func TestTheTrialsThatAKillLeftOpenDoNotRunOneAtATime(t *testing.T) {
	// A kill leaves open as many trials as may run at once.
	for deaths, subjects := range map[uint32]int{1: 800, 2: 256, 3: 16} {
		t.Run(fmt.Sprint(deaths), func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				ids := s.leaveOnTrial(subjects, pb.TrialInput_INBOX_INPUT, deaths)
				s.start("b").delay.Store(int64(20 * time.Millisecond))
				pass(6 * time.Second)
				for _, id := range ids {
					require.Equal(t, []string{"first", "sound"}, s.notes(id), id)
				}
			})
		})
	}
}

func TestTheTrialThatCanSetASubjectAsideRunsAlone(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		s.leaveOnTrial(8, pb.TrialInput_INBOX_INPUT, limits.Trials-1)
		b, open, most := s.start("b"), 0, 0
		b.setRefuse(func(c *pb.Command) *pb.Result {
			if trial := c.GetTrial(); trial.GetCount() == limits.Trials {
				open += map[pb.TrialStage]int{pb.TrialStage_TRIAL_BEGUN: 1, pb.TrialStage_TRIAL_ENDED: -1}[trial.Stage]
				most = max(most, open)
			}
			return nil
		})
		b.delay.Store(int64(20 * time.Millisecond))
		pass(time.Minute)
		require.Equal(t, 1, most)
	})
}

func TestRebuildsThatWaitForTheirTrialsHoldUpNoOtherLoad(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		ids := s.leaveOnTrial(100, pb.TrialInput_JOURNAL_INPUT, limits.Trials-1)
		b := s.start("b")
		pass(1100 * time.Millisecond)
		began := time.Now()
		b.save(other, script{})
		require.Zero(t, time.Since(began))
		pass(10 * time.Second)
		for _, id := range ids {
			require.Equal(t, []string{"first", "sound"}, s.notes(id))
		}
	})
}

func TestASubjectThatIsSetAsideIsTriedAgainAtGrowingGaps(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		s.post(queued("q", script{Note: "sound"}, time.Hour))
		for range limits.Trials {
			require.True(t, s.dieOnTrial())
		}
		require.False(t, s.dieOnTrial())
		pass(45 * time.Second)
		require.False(t, s.dieOnTrial())
		pass(10 * time.Second)
		require.True(t, s.dieOnTrial(), "after a minute")

		a := s.start("a")
		pass(9 * time.Minute)
		requireCode(t, refusal.Stopped, a.send(script{}.to(box)))
		require.Contains(t, s.describe(box).Parked[0].Failure.Reason, "tried again at")
		pass(70 * time.Second)
		require.Equal(t, []string{"sound"}, s.notes(box))
		require.Empty(t, s.describe(box).Parked)
	})
}

// Such kills leave just what a deadly handler does, so they cost a rest.
func TestKillsFromOutsideCostASoundSubjectAMinuteAndLoseNothing(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		s.post(queued("q", script{Note: "sound"}, time.Hour))
		for range limits.Trials {
			require.True(t, s.dieOnTrial())
		}
		a := s.start("spared")
		pass(15 * time.Second)
		require.Len(t, s.describe(box).Parked, 1)
		requireCode(t, refusal.Stopped, a.send(script{Note: "refused"}.to(box)))
		s.post(queued("r", script{Note: "queued meanwhile"}, time.Hour))

		pass(50 * time.Second)
		a.save(box, script{Note: "later"})
		require.Equal(t, []string{"sound", "queued meanwhile", "later"}, s.notes(box))
		require.Empty(t, s.describe(box).Parked)
	})
}

// dieInOutcome is dieOnTrial for a host that lives until it has run an outcome handler.
func (s *site) dieInOutcome(n *node) (died bool) {
	n.setRefuse(func(c *pb.Command) *pb.Result {
		for _, change := range entryOf(c).Commitments {
			died = died || change.GetSettle() != nil
		}
		if !died {
			return nil
		}
		n.answers.shut()
		return pb.Accepted
	})
	pass(10 * time.Second)
	s.chosen.Store(nil)
	n.Close()
	s.fence(n, true)
	return died
}

func TestAnOutcomeHandlerThatKeepsKillingItsHostIsSetAside(t *testing.T) {
	for _, repeat := range []tesselv1.Repeat{tesselv1.Repeat_DEDUPLICATED, tesselv1.Repeat_HARMLESS} {
		t.Run(repeat.String(), func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				s.crane.busy.shut()
				first := s.start("first", declaring(repeat))
				first.oweWith(repeat)
				time.AfterFunc(time.Second, s.crane.busy.open)
				require.True(t, s.dieInOutcome(first))
				for range limits.Trials {
					require.True(t, s.dieInOutcome(s.start("doomed", declaring(repeat))))
				}
				require.False(t, s.dieInOutcome(s.start("spared", declaring(repeat))))
				require.Contains(t, s.describe(box).Parked[0].Failure.Reason, "the end of a commitment")
			})
		})
	}
}

func TestTheHandlerOfACancelThatKeepsKillingItsHostIsSetAside(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		s.crane.busy.shut()
		s.crane.ends(kind.NotSent)
		first := s.start("first")
		id := first.owe()
		pass(time.Millisecond)
		first.save(box, script{Cancels: []string{id}})
		time.AfterFunc(time.Second, s.crane.busy.open)
		require.True(t, s.dieInOutcome(first))
		for range limits.Trials {
			require.True(t, s.dieInOutcome(s.start("doomed")))
		}
		require.False(t, s.dieInOutcome(s.start("spared")))
	})
}

// liveUntil starts a host that dies in the first step that is deadly, and otherwise when it has done some work.
func (s *site) liveUntil(work func(*node), options ...func(*host.Config)) bool {
	var died atomic.Bool
	n := s.start("doomed", options...)
	n.setRefuse(func(c *pb.Command) *pb.Result {
		if events := entryOf(c).Events; !died.Load() && (len(events) == 0 || string(events[0].Data) != "deadly") {
			return nil
		}
		died.Store(true)
		n.answers.shut()
		return pb.Accepted
	})
	work(n)
	s.chosen.Store(nil)
	n.Close()
	s.fence(n, true)
	return died.Load()
}

func retryOf(s script) *tesselv1.SendRequest {
	request := s.to(box)
	request.Retry = true
	return request
}

func TestADeadlyRequestIsSetAsideWhateverElseItsSubjectDoes(t *testing.T) {
	for name, sound := range map[string]func(*site, *node){
		"first attempts": func(_ *site, n *node) { n.begin(script{}.to(box)) },
		"retries":        func(_ *site, n *node) { n.begin(retryOf(script{})) },
		"its inbox":      func(s *site, _ *node) { s.post(queued(fmt.Sprint(lanes.Add(1)), script{}, time.Hour)) },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				work := func(n *node) {
					for i := range 25 {
						sound(s, n)
						if pass(300 * time.Millisecond); i == 4 {
							n.begin(retryOf(script{Note: "deadly"}))
						}
					}
				}
				for range limits.Trials {
					require.True(t, s.liveUntil(work))
				}
				require.False(t, s.liveUntil(work))
			})
		})
	}
}

// slowWithPayload takes longer over a call that has a payload.
type slowWithPayload struct{ *crane }

func (p slowWithPayload) Do(ctx context.Context, c *tesselv1.Commitment) kind.Result {
	if sleep(ctx, 300*time.Millisecond); len(c.Promise.Data) > 0 {
		sleep(ctx, 3*time.Second)
	}
	return p.crane.Do(ctx, c)
}

func TestADeadlyOutcomeHandlerIsSetAsideThoughOthersEndFirst(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		const repeat = tesselv1.Repeat_DEDUPLICATED
		slow := func(c *host.Config) {
			declaring(repeat)(c)
			c.Kinds[0].Performers["lift"] = slowWithPayload{s.crane}
		}
		owe := func(n *node, data []byte) {
			n.begin(script{Opens: []*tesselv1.Promise{{Action: "lift", Repeat: repeat, Data: data}}}.to(box))
		}
		work := func(n *node) {
			for range 100 {
				owe(n, nil)
				pass(200 * time.Millisecond)
			}
		}
		require.True(t, s.liveUntil(func(n *node) {
			owe(n, script{Note: "deadly"}.data())
			work(n)
		}, slow))
		for range limits.Trials {
			require.True(t, s.liveUntil(work, slow))
		}
		require.False(t, s.liveUntil(work, slow))
	})
}

func TestTheTrialsOfARequestThatIsNotSentAgainAreForgotten(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		for range 3 {
			require.True(t, s.liveUntil(func(n *node) {
				n.begin(retryOf(script{Note: "deadly"}))
				pass(5 * time.Second)
			}))
		}
		s.liveUntil(func(n *node) {
			n.save(box, script{})
			pass(time.Minute)
		})
		require.Empty(t, s.shard.Query(&pb.Query{Query: &pb.Query_Load{Load: &pb.Load{Subject: box}}}).GetImage().Trials)
	})
}

func TestAHostThatStopsDuringATrialIsNoDeath(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		s.post(queued("q", script{Note: "sound", Sleep: 12 * time.Second}, time.Hour))
		for range limits.Trials + 1 {
			n := s.start("stopped")
			pass(5 * time.Second)
			s.chosen.Store(nil)
			n.Leave(0)
			_, err := n.Yield(t.Context(), 0)
			require.NoError(t, err)
			n.commands.shut() // Its process ends.
			n.Close()
			s.fence(n, true)
		}
		s.start("spared")
		pass(20 * time.Second)
		require.Equal(t, []string{"sound"}, s.notes(box))
	})
}

// retryMany begins a thousand sound retries, which all differ.
func (n *node) retryMany(id string) (retries []pending) {
	for i := range 1000 {
		request := script{Note: fmt.Sprint(i)}.to(id)
		request.Retry = true
		retries = append(retries, n.begin(request))
	}
	return retries
}

// catchUp returns how long retryMany takes on a new host whose saves take 20 ms.
func (s *site) catchUp(id string) time.Duration {
	b, began := s.start("b"), time.Now()
	b.delay.Store(int64(20 * time.Millisecond))
	for _, retry := range b.retryMany(id) {
		require.Equal(s.t, tesselv1.Status_SAVED, retry.wait(s.t).Status)
	}
	return time.Since(began)
}

// killOnTrial starts a host with many retries. It dies once the shard has saved so many of its trials, whatever they are.
func (s *site) killOnTrial(id string, trials int) {
	n, left := s.start("killed"), trials
	n.delay.Store(int64(20 * time.Millisecond))
	n.setRefuse(func(c *pb.Command) *pb.Result {
		if left == 0 {
			n.answers.shut()
			return pb.Accepted
		}
		if trial := c.GetTrial(); trial.GetInput() == pb.TrialInput_REQUEST_INPUT && trial.Stage == pb.TrialStage_TRIAL_BEGUN {
			left--
		}
		return nil
	})
	n.retryMany(id)
	pass(10 * time.Second)
	s.chosen.Store(nil)
	n.Close()
	s.fence(n, true)
}

func TestABusySubjectKeepsUpOnceItsLastHostHasEndedItsTrial(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		id := s.leaveOnTrial(1, pb.TrialInput_REQUEST_INPUT, 1)[0]
		time.AfterFunc(time.Second, func() {
			s.apply(&pb.Command{Command: &pb.Command_Trial{Trial: &pb.Trial{Subject: id, Input: pb.TrialInput_REQUEST_INPUT, Id: 1, Count: 1, Stage: pb.TrialStage_TRIAL_ENDED}}})
		})
		require.Less(t, s.catchUp(id), 3*time.Second)
	})
}

func TestABusySubjectKeepsUpAfterAKillDuringItsTrial(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		id := s.leaveOnTrial(1, pb.TrialInput_REQUEST_INPUT, 1)[0]
		require.Less(t, s.catchUp(id), 3*time.Second)
	})
}

func TestABusySubjectKeepsUpAfterAKillDuringManyTrials(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		id := s.leaveOnTrial(1, pb.TrialInput_REQUEST_INPUT, 1)[0]
		s.killOnTrial(id, 129)
		require.Less(t, s.catchUp(id), 7*time.Second)
	})
}

func TestKillsThatEachFindABusySubjectOnTrialDoNotSetItAside(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		id := s.leaveOnTrial(1, pb.TrialInput_REQUEST_INPUT, 1)[0]
		for kill := range 2 * limits.Trials {
			s.killOnTrial(id, 100-10*kill)
		}
		s.catchUp(id)
		require.Empty(t, s.describe(id).Parked)
	})
}

func TestADeadlyRequestAmongManyRetriesCostsNoMoreHosts(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		work := func(n *node) {
			n.delay.Store(int64(20 * time.Millisecond))
			for i := range 300 {
				if n.begin(retryOf(script{Note: fmt.Sprint(i)})); i == 100 {
					n.begin(retryOf(script{Note: "deadly"}))
				}
			}
			pass(20 * time.Second)
		}
		for range limits.Trials {
			require.True(t, s.liveUntil(work))
		}
		require.False(t, s.liveUntil(work))
		for _, trial := range s.shard.Query(&pb.Query{Query: &pb.Query_Load{Load: &pb.Load{Subject: box}}}).GetImage().Trials {
			if trial.Stage != pb.TrialStage_TRIAL_SET_ASIDE {
				require.LessOrEqual(t, trial.Count, uint32(2), "the count of a sound request")
			}
		}
		require.Contains(t, s.describe(box).Parked[0].Failure.Reason, "a request")
	})
}

func TestRequestsInCompanyCountAgainstTheTrialsThatMayRunAtOnce(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		ids := s.leaveOnTrial(8, pb.TrialInput_REQUEST_INPUT, 1)
		b, open, most := s.start("b"), 0, 0
		b.setRefuse(func(c *pb.Command) *pb.Result {
			if trial := c.GetTrial(); trial.GetSuspect() != 0 {
				open += map[pb.TrialStage]int{pb.TrialStage_TRIAL_BEGUN: 1, pb.TrialStage_TRIAL_ENDED: -1}[trial.Stage]
				most = max(most, open)
			}
			return nil
		})
		b.delay.Store(int64(20 * time.Millisecond))
		var requests []pending
		for i := range 300 * len(ids) {
			requests = append(requests, b.begin(script{Note: fmt.Sprint(i)}.to(ids[i%len(ids)])))
		}
		for _, request := range requests {
			require.Equal(t, tesselv1.Status_SAVED, request.wait(t).Status)
		}
		pass(time.Second)
		require.LessOrEqual(t, most, 256)
	})
}

func TestASubjectWithSlowerRequestsKeepsUpAfterAKillDuringItsTrial(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		id := s.leaveOnTrial(1, pb.TrialInput_REQUEST_INPUT, 1)[0]
		b, began := s.start("b"), time.Now()
		b.delay.Store(int64(20 * time.Millisecond))
		var retries []pending
		for i := range 200 {
			request := script{Note: fmt.Sprint(i), Sleep: 5 * time.Millisecond}.to(id)
			request.Retry = true
			retries = append(retries, b.begin(request))
		}
		for _, retry := range retries {
			require.Equal(t, tesselv1.Status_SAVED, retry.wait(t).Status, "it falls behind")
		}
		require.Less(t, time.Since(began), 3*time.Second, "it falls behind")
	})
}
