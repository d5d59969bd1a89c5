package host_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/host"
)

const backlogItems = 300

// sendBacklog fills over a page of the inbox of box with messages, whose handlers take so long in all.
func (n *node) sendBacklog(takes time.Duration) {
	const steps = 3
	bulk := strings.Repeat("x", 3*limits.PageBytes/2/backlogItems)
	for range steps {
		n.save(other, mail(backlogItems/steps, script{Note: "mail", Sleep: takes / backlogItems, Bulk: bulk}))
	}
}

// mail makes a script that sends box many of one message.
func mail(count int, s script) script {
	return script{Messages: slices.Repeat([]*tesselv1.Message{{To: box, Command: "run", Data: s.data()}}, count)}
}

// lifts makes a script that owes many, whose outcomes run another.
func lifts(count int, outcome script) script {
	return script{Opens: slices.Repeat([]*tesselv1.Promise{{Action: "lift", Data: outcome.data()}}, count)}
}

func (s *site) noted(prefix string) (count int) {
	for _, note := range s.notes(box) {
		if strings.HasPrefix(note, prefix) {
			count++
		}
	}
	return count
}

// report posts the outside system's word on a commitment's present call.
func (s *site) report(id string, state tesselv1.CommitmentState) {
	c := s.commitment(box, id)
	outside := &tesselv1.OutsideReport{Token: &tesselv1.Token{Release: c.Release, FreshKeys: c.FreshKeys}, State: state, By: "crane"}
	s.post(&tesselv1.InboxItem{Item: &tesselv1.InboxItem_Report{Report: commitment.FromOutside(id, outside)}})
}

// saveWithin runs a script on box.
func (n *node) saveWithin(limit time.Duration, s script) {
	n.site.t.Helper()
	began := time.Now()
	n.save(box, s)
	require.Less(n.site.t, time.Since(began), limit)
}

func TestARetirementFollowsTheMailThatCameBeforeItsInput(t *testing.T) {
	retires := &tesselv1.Promise{Action: "lift", Data: script{Retire: true}.data()}
	for name, prepare := range map[string]func(*site, *node) (end func()){
		"an outcome": func(s *site, a *node) func() {
			s.crane.busy.shut()
			a.save(box, script{Opens: []*tesselv1.Promise{retires}})
			return s.crane.busy.open
		},
		"a finding": func(s *site, a *node) func() {
			s.crane.ends(kind.Unknown)
			s.crane.finds(kind.Done)
			s.crane.slow.shut()
			a.save(box, script{Opens: []*tesselv1.Promise{retires}})
			return s.crane.slow.open
		},
		"an expiry": func(s *site, a *node) func() {
			s.crane.ends(kind.NotSent)
			a.save(box, script{Opens: []*tesselv1.Promise{{Action: "lift", Data: retires.Data, LatestStart: in(3 * time.Second)}}})
			return func() {}
		},
	} {
		t.Run(name, func(t *testing.T) {
			inEachFormat(t, func(t *testing.T, s *site, a *node) {
				end := prepare(s, a)
				pass(2 * time.Second)
				a.sendBacklog(6 * time.Second)
				pass(time.Second)
				end()
				pass(20 * time.Second)
				require.Equal(t, backlogItems, s.noted("mail"))
				require.True(t, s.describe(box).Retired)
			})
		})
	}
}

func TestLaterMailDoesNotPutARetirementOffForEver(t *testing.T) {
	inEachFormat(t, func(t *testing.T, s *site, a *node) {
		a.save(box, mail(50, script{Again: true, Sleep: 50 * time.Millisecond}))
		a.save(box, lifts(1, script{Retire: true, Sleep: time.Second}))
		pass(15 * time.Second)
		require.True(t, s.describe(box).Retired)
	})
}

// inEachFormat runs a test on a host of long actions, before an upgrade's finish and after it.
func inEachFormat(t *testing.T, test func(*testing.T, *site, *node)) {
	for name, format := range map[string]func() uint32{"format 5": func() uint32 { return commitment.KnowsLongActions }, "this format": nil} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				test(t, s, s.start("a", long, func(config *host.Config) { config.Format = format }))
			})
		})
	}
}

func TestACallsAnswerFollowsAReportThatWaitsBehindABacklog(t *testing.T) {
	for name, call := range map[string]struct {
		key    string
		ending kind.Ending
	}{"refused": {"job-88", kind.Failed}, "done": {"job-88", kind.Done}, "put off": {"", kind.NotSent}, "lost": {"", kind.Unknown}} {
		t.Run(name, func(t *testing.T) {
			inEachFormat(t, func(t *testing.T, s *site, a *node) {
				s.crane.ends(call.ending)
				s.crane.finds(kind.Failed)
				s.crane.busy.shut()
				drive := script{Opens: []*tesselv1.Promise{{Action: "lift", Key: call.key}}}
				id := a.save(box, drive).Commitments[0]
				a.sendBacklog(12 * time.Second)
				pass(time.Second)
				s.report(id, tesselv1.CommitmentState_CANCELLED)
				s.crane.busy.open()
				pass(20 * time.Second)
				require.Equal(t, tesselv1.Basis_OUTSIDE_REPORT, s.commitment(box, id).Settlement.GetBasis())
				if call.key != "" {
					a.save(other, drive)
					pass(time.Second)
				}
				require.EqualValues(t, 1, s.crane.tries.Load())
			})
		})
	}
}

func TestAFindingFollowsAReportThatWaitsBehindABacklog(t *testing.T) {
	inEachFormat(t, func(t *testing.T, s *site, a *node) {
		s.crane.ends(kind.Unknown)
		s.crane.finds(kind.Failed)
		s.crane.slow.shut()
		id := a.owe()
		pass(2 * time.Second)
		a.sendBacklog(12 * time.Second)
		pass(time.Second)
		s.report(id, tesselv1.CommitmentState_CANCELLED)
		s.crane.slow.open()
		pass(20 * time.Second)
		require.Equal(t, tesselv1.Basis_OUTSIDE_REPORT, s.commitment(box, id).Settlement.GetBasis())
		require.EqualValues(t, 1, s.crane.tries.Load())
	})
}

func TestALoopOfOutcomesShutsNothingOut(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		var polls script
		for i := range 100 {
			polls.Opens = append(polls.Opens, &tesselv1.Promise{Action: "lift", Destination: fmt.Sprint("sensor-", i), Data: script{Again: true, Sleep: 40 * time.Millisecond}.data()})
		}
		a.save(box, polls)
		pass(5 * time.Second)
		a.save(other, mail(1, script{Note: "mail"}))
		pass(4 * time.Second)
		require.Equal(t, 1, s.noted("mail"))
		a.saveWithin(3*time.Second, script{})
	})
}

func TestARequestWaitsOnlyForTheMessagesThatCameBeforeIt(t *testing.T) {
	run(t, func(_ *testing.T, s *site) {
		a := s.start("a")
		for range 4 { // Their bytes fill several pages.
			a.save(box, mail(100, script{Again: true, Sleep: 4 * time.Millisecond, Bulk: strings.Repeat("x", 6000)}))
		}
		for range 3 {
			pass(2 * time.Second)
			a.saveWithin(3*time.Second, script{})
		}
	})
}

func TestTheRetriesOfManyFailedHandlersLeaveRoomForRequests(t *testing.T) {
	run(t, func(_ *testing.T, s *site) {
		a := s.start("a")
		a.delay.Store(int64(10 * time.Millisecond))
		a.save(box, lifts(400, script{Refuse: "broken"}))
		for range 8 {
			pass(time.Second)
			a.saveWithin(time.Second, script{})
		}
	})
}

func TestAHaltStartsOnTimeBesideABusyInbox(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		tractor := s.start("t", new(board).carries)
		tractor.save(box, script{Timers: []*tesselv1.Timer{timer("halt", 1500*time.Millisecond, lift)}})
		tractor.save(box, mail(300, script{Sleep: 20 * time.Millisecond}))
		pass(1600 * time.Millisecond)
		require.EqualValues(t, 1, s.crane.tries.Load())
	})
}

func TestAReplanKeepsTheKeysOfTheChainThatItCancels(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a")
		plan := script{Chain: true}
		for i := range 5 {
			plan.Opens = append(plan.Opens, &tesselv1.Promise{Action: "lift", Key: fmt.Sprint("leg-", i), Data: script{Sleep: time.Second / 4}.data()})
		}
		plan.Opens[0].EarliestStart = in(time.Minute)
		plan.Cancels = a.save(box, plan).Commitments[:1]
		pass(time.Second)
		legs := a.save(box, plan).Commitments
		pass(2 * time.Minute)
		require.Len(t, legs, 5)
		for _, id := range legs {
			require.Equal(t, tesselv1.CommitmentState_FULFILLED, s.commitment(box, id).State)
		}
	})
}

func TestAChoreThatWaitsForAnotherInputsTrialIsNotForgotten(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a", long)
		s.crane.busy.shut()
		s.crane.slow.shut()
		s.crane.finds(kind.Failed)
		slowly := &tesselv1.Promise{Action: "lift", Data: script{Sleep: time.Second}.data()}
		ids := a.save(box, script{Chain: true, Opens: []*tesselv1.Promise{slowly, {Action: "lift"}}}).Commitments
		pass(time.Second)
		b := s.start("b", long, func(config *host.Config) { config.MarkSuspect = func(uint32) func() { return func() {} } })
		b.delay.Store(int64(10 * time.Millisecond))
		s.fence(a, true)
		pass(5 * time.Second)
		s.report(ids[0], tesselv1.CommitmentState_CANCELLED)
		pass(time.Second / 2)
		s.crane.slow.open()
		s.chosen.Store(nil) // So nothing reminds it.
		pass(5 * time.Second)
		require.Equal(t, tesselv1.CommitmentState_CANCELLED, s.commitment(box, ids[1]).State)
	})
}

func TestARetirementStrandsNoMailWhoseWakeWasLost(t *testing.T) {
	inEachFormat(t, func(t *testing.T, s *site, a *node) {
		a.save(box, script{})
		s.chosen.Store(nil)
		s.post(queued("q", script{Note: "queued"}, time.Hour))
		a.save(box, script{Note: "last", Retire: true})
		require.Equal(t, []string{"queued", "last"}, s.notes(box))
	})
}

func TestACallsAnswerFollowsAReportWhoseWakeWasLost(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		s.crane.busy.shut()
		id := s.start("a", long).owe()
		pass(time.Second)
		s.chosen.Store(nil)
		s.report(id, tesselv1.CommitmentState_CANCELLED)
		s.crane.busy.open()
		pass(time.Second)
		require.Equal(t, tesselv1.Basis_OUTSIDE_REPORT, s.commitment(box, id).Settlement.GetBasis())
		require.Equal(t, []string{"CANCELLED"}, s.notes(box))
	})
}

func TestAHandOverHandsNothingBackAheadOfAReport(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a", long)
		s.crane.ends(kind.NotSent)
		s.crane.busy.shut()
		id := a.owe()
		a.sendBacklog(12 * time.Second)
		pass(time.Second)
		s.report(id, tesselv1.CommitmentState_FULFILLED)
		s.crane.busy.open()
		pass(2 * time.Second)
		require.NoError(t, a.HandOver(t.Context(), box, "b", "planned"))
		s.start("b", long)
		pass(20 * time.Second)
		require.Equal(t, tesselv1.Basis_OUTSIDE_REPORT, s.commitment(box, id).Settlement.GetBasis())
	})
}

func TestNoRepeatPassesAFindingThatWaitsForTheInbox(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		a := s.start("a", func(config *host.Config) {
			config.Kinds[0].Repeats = map[string]tesselv1.Repeat{"lift": tesselv1.Repeat_DEDUPLICATED}
		})
		s.crane.ends(kind.Unknown)
		s.crane.finds(kind.Failed)
		s.crane.slow.shut()
		id := a.save(box, script{Opens: []*tesselv1.Promise{{Action: "lift", Key: "job-88", Repeat: tesselv1.Repeat_DEDUPLICATED}}}).Commitments[0]
		for waited := 0; s.crane.checks.Load() == 0; waited++ {
			require.Less(t, waited, 600)
			pass(time.Second)
		}
		calls := s.crane.called(id)
		a.queries.shut()
		a.Wake(box)
		s.crane.slow.open()
		pass(2 * time.Minute)
		a.queries.open()
		pass(time.Second)
		require.Equal(t, calls, s.crane.called(id))
		require.Equal(t, tesselv1.Basis_KEY_CLOSED, s.commitment(box, id).Settlement.GetBasis())
	})
}

func TestACallsAnswerFollowsAReportThatWasGivenOnBoard(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		tractor := s.start("t", long, new(board).carries, func(config *host.Config) { config.Self.Class = tesselv1.HostClass_TRACTOR })
		s.crane.ends(kind.Failed)
		s.crane.busy.shut()
		id := tractor.owe()
		tractor.begin(script{Sleep: 2 * time.Second}.to(box))
		pass(time.Second)
		failed := &tesselv1.OutsideReport{Token: &tesselv1.Token{Release: s.commitment(box, id).Release}, State: tesselv1.CommitmentState_CANCELLED, By: "crane"}
		tractor.Hear(box, commitment.FromOutside(id, failed))
		s.crane.busy.open()
		pass(2 * time.Second)
		require.Equal(t, tesselv1.Basis_OUTSIDE_REPORT, s.commitment(box, id).Settlement.GetBasis())
	})
}

func TestARetirementFollowsMailThoughAnEarlierOneCameToNothing(t *testing.T) {
	inEachFormat(t, func(t *testing.T, s *site, a *node) {
		expiring := func(span time.Duration, outcome script) []*tesselv1.Promise {
			return []*tesselv1.Promise{{Action: "lift", Data: outcome.data(), LatestStart: in(span)}}
		}
		s.crane.ends(kind.NotSent)
		first := a.save(box, script{Opens: expiring(3*time.Second, script{RetireUnder: backlogItems})}).Commitments[0]
		pass(2 * time.Second)
		a.sendBacklog(6 * time.Second)
		a.save(other, mail(1, script{Cancels: []string{first}}))
		a.save(other, mail(20, script{Sleep: 100 * time.Millisecond}))
		pass(4 * time.Second)
		a.save(other, mail(20, script{Sleep: 100 * time.Millisecond}))
		a.save(other, mail(1, script{Opens: expiring(0, script{Retire: true})}))
		a.sendBacklog(6 * time.Second)
		pass(30 * time.Second)
		require.Equal(t, 2*backlogItems, s.noted("mail"))
		require.True(t, s.describe(box).Retired)
	})
}
