package backup_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

func departures() []time.Time {
	return []time.Time{time.Now().Add(20 * time.Second), time.Now().Add(5 * time.Minute)}
}

// restoreAfterDeparture has a plan pending in a backup. The earlier site lifts at the first departure, and the restored one picks the second.
func (y *yard) restoreAfterDeparture(plan order) {
	y.hosted = false
	y.found().send(named("planner"), plan, tessel.Queue(time.Hour))
	file := y.Backup()
	y.hosted = true
	y.restart()
	y.awaitStart("job")
	y.Restore(file)
}

// picking has a plan pick a departure, and hand it on to the step that waits for it.
func picking(plan order) order {
	plan.Picks, plan.Then = departures(), &order{Same: plan.Same, Then: &order{Job: "job"}}
	return plan
}

func TestADepartureThatOneStepPicksAndAnotherAwaitsStartsNothingTwice(t *testing.T) {
	longtest.Only(t)
	for name, plan := range map[string]order{
		"a time in a message":                     {To: named("a")},
		"a wait in a message":                     {To: named("a"), AsWait: true},
		"a time in a timer":                       {After: time.Second},
		"a time in a timer with the same command": {After: time.Second, Same: true},
		"a wait in a timer":                       {After: time.Second, AsWait: true},
		"a time in a commitment":                  {Job: "book"},
		"a wait in a commitment":                  {Job: "book", AsWait: true},
	} {
		t.Run(name, func(t *testing.T) {
			inYard(t, func(_ *testing.T, y *yard) {
				y.restoreAfterDeparture(picking(plan))
				if plan.Job != "" {
					y.rule(y.awaitState(plan.Job, inDoubt), fulfilled)
				}
				y.requireReopenedAfter(5 * time.Minute)
			})
		})
	}
}

func TestADepartureThatAHarmlessActionReadsDoesNotEndAnEcho(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		clerks := defineClerk()
		clerks.lift.Harmless()
		y := newYardOf(nodetest.NewSite(t, nodetest.NewNetwork(1), "yard", 3), clerks)
		y.restoreAfterDeparture(order{Job: "read", Asks: departures(), Then: &order{Then: &order{Job: "job"}}})
		time.Sleep(5 * time.Minute)
		require.True(t, y.awaitState("job", fulfilled).Reopened, "any other action would have been in doubt")
	})
}

func TestAWaitThatIsPickedAfterSeveralRoundsStartsNothingTwice(t *testing.T) {
	longtest.Only(t)
	inYard(t, func(t *testing.T, y *yard) {
		plan := picking(order{After: time.Second, AsWait: true})
		for range 3 {
			plan = order{Logs: true, After: time.Second, Then: new(plan)}
		}
		y.restoreAfterDeparture(plan)
		time.Sleep(5 * time.Minute)
		require.Equal(t, 1, y.crane.started()["job"], "lifted twice")
	})
}

// Overdue timers fire together, so some planners take their two bookings in the other order.
func TestBookingsThatComeInAnotherOrderStartNothingTwice(t *testing.T) {
	longtest.Only(t)
	inYard(t, func(_ *testing.T, y *yard) {
		y.found()
		times := departures()
		for planner := range 8 {
			for _, after := range []time.Duration{10 * time.Second, 12 * time.Second} {
				job := fmt.Sprint("job-", planner, "-", after)
				book := &order{Note: job, Books: times, To: named(job), Then: &order{Then: &order{Job: job}}}
				y.send(named(job), order{After: after, Then: &order{To: named(fmt.Sprint("planner-", planner)), Then: book}})
			}
		}
		file := y.Backup()
		time.Sleep(30 * time.Second)
		require.Len(y.T, y.crane.started(), 8)

		y.Restore(file)
		time.Sleep(5 * time.Minute)
		y.requireNoRepeat()
	})
}

// endEcho returns how many of a subject's timers become new work, and how many stay echoes.
func (y *yard) endEcho(subject string) []uint32 {
	y.T.Helper()
	answer, err := y.client.API().EndEcho(y.T.Context(), &tesselv1.EndEchoRequest{Subject: subject, By: "ops", Reason: "I looked"})
	require.NoError(y.T, err)
	return []uint32{answer.Ending, answer.Staying}
}

// The earlier site did the work at once, in place of the timer that is in the backup. The restored site comes too late for that.
func TestATimerThatTheEarlierSiteBroughtForwardStartsNothingTwice(t *testing.T) {
	longtest.Only(t)
	inYard(t, func(_ *testing.T, y *yard) {
		job := &order{Job: "job"}
		y.found().send(named("a"), order{After: 100 * time.Second, Then: job})
		hurry := &order{Cutoff: time.Now().Add(13 * time.Second), Early: &order{After: time.Second, Then: job}}
		y.send(named("b"), order{After: 10 * time.Second, Then: &order{To: named("a"), Then: hurry}})
		file := y.Backup()
		y.awaitStart("job")
		time.Sleep(5 * time.Second)

		y.Restore(file)
		y.requireReopenedAfter(90 * time.Second)
	})
}

func TestRoundsStayEchoesUntilTheirEchoIsSpentAndAnOperatorEndsIt(t *testing.T) {
	longtest.Only(t)
	inYard(t, func(t *testing.T, y *yard) {
		y.found().send(named("a"), order{Rounds: true, Logs: true, After: 10 * time.Second, Job: "round"})
		y.awaitState("round", fulfilled)
		file := y.Backup()
		y.Kill(y.Servers()...)
		time.Sleep(15 * time.Second)

		y.Restore(file)
		require.Equal(t, []uint32{0, 1}, y.endEcho(named("a")), "the earlier site had the time for more rounds")
		time.Sleep(2 * time.Minute)
		require.Equal(t, 1, y.crane.started()["round"])
		require.Equal(t, []uint32{1, 0}, y.endEcho(named("a")))
		time.Sleep(21 * time.Second)
		require.Equal(t, 3, y.crane.started()["round"])
		require.Equal(t, []uint32{0, 0}, y.endEcho(named("a")))
	})
}

func TestAnEchoThatHasPassedToAHarmlessActionCanBeEnded(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		clerks := defineClerk()
		clerks.lift.Harmless()
		y := newYardOf(nodetest.NewSite(t, nodetest.NewNetwork(1), "yard", 3), clerks)
		y.found().crane.setAway(true)
		y.send(named("a"), order{After: 70 * time.Second, Then: &order{Job: "poll", Then: &order{Job: "next"}}})
		y.Restore(y.Backup())
		y.await("it polls", func() bool { return len(y.commitments()["poll"]) > 0 })
		require.Equal(t, []uint32{1, 0}, y.endEcho(named("a")))
		time.Sleep(time.Second)
		y.crane.setAway(false)
		require.False(t, y.awaitState("next", fulfilled).Reopened)
	})
}

func TestTheEchoOfAHarmlessActionThatWasInTheBackupCanBeEnded(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		clerks := defineClerk()
		clerks.lift.Harmless()
		y := newYardOf(nodetest.NewSite(t, nodetest.NewNetwork(1), "yard", 3), clerks)
		y.found().crane.setAway(true)
		y.send(named("a"), order{Job: "poll", Then: &order{Job: "next"}})
		y.Restore(y.Backup())
		require.Equal(t, []uint32{0, 1}, y.endEcho(named("a")), "the earlier site had the time for more rounds")
		time.Sleep(70 * time.Second)
		require.Equal(t, []uint32{1, 0}, y.endEcho(named("a")), "no ruling reaches it")
		time.Sleep(time.Second)
		y.crane.setAway(false)
		require.False(t, y.awaitState("next", fulfilled).Reopened)
	})
}

func TestAListOfEchoesEndsNone(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		y.found().send(named("a"), order{After: time.Hour, Then: &order{Job: "job"}})
		y.Restore(y.Backup())
		for range 2 {
			answer, err := y.client.API().EndEcho(t.Context(), &tesselv1.EndEchoRequest{Subject: named("a"), DryRun: true})
			require.NoError(t, err)
			require.EqualValues(t, 1, answer.Ending)
			time.Sleep(time.Second)
		}
	})
}

func TestTheStatusNamesTimersThatAreEchoes(t *testing.T) {
	inYard(t, func(_ *testing.T, y *yard) {
		y.found().send(named("a"), order{After: time.Hour, Then: &order{Job: "job"}})
		y.send(named("b"), order{After: time.Second, Then: &order{After: 30 * time.Second, Then: &order{Note: "done"}}})
		y.Restore(y.Backup())
		awaitWarning := func(words string, want bool) {
			y.Await(words, func(status *tesselv1.SiteStatus) bool {
				return len(status.Problems) == 0 && strings.Contains(strings.Join(status.Warnings, "\n"), words) == want
			})
		}
		time.Sleep(5 * time.Second)
		awaitWarning("2 timers are echoes", true)
		awaitWarning("a timer is an echo of a restore or an abandonment ("+named("a"), true)
		awaitWarning("tessel subject end-echo", true)
		y.endEcho(named("a"))
		awaitWarning("echo", false)
	})
}

func TestNewMessagesFollowOnceTheHeldRoundsOfAnEchoAreRuledOn(t *testing.T) {
	longtest.Only(t)
	inYard(t, func(t *testing.T, y *yard) {
		quay := y.foundWithQuay()
		var round *order
		for i := 9; i > 0; i-- {
			round = &order{After: 20 * time.Second, Then: &order{To: dock, Then: &order{Note: fmt.Sprint(i)}, Also: round}}
		}
		y.send(named("voice"), *round)
		file := y.Backup()
		quay.awaitNote("1")

		y.Restore(file)
		time.Sleep(90 * time.Second)
		require.Equal(t, []uint32{1, 0}, y.endEcho(named("voice")))
		time.Sleep(20 * time.Second)
		require.Equal(t, []string{"1"}, quay.notes(dock), "new ones wait behind the held ones")
		_, err := quay.client.API().DiscardParked(t.Context(), &tesselv1.DiscardParkedRequest{Subject: dock, Id: quay.awaitHeld(dock).Id, By: "ops", Reason: "it came"})
		require.NoError(t, err)
		for _, note := range []string{"2", "3", "4", "5"} {
			if time.Sleep(time.Second); !slices.Contains(quay.notes(dock), note) {
				_, err = quay.client.API().RetryParked(t.Context(), &tesselv1.RetryParkedRequest{Subject: dock, Id: quay.awaitHeld(dock).Id})
				require.NoError(t, err)
			}
			quay.awaitNote(note)
		}
		quay.awaitNote("7")
		require.Equal(t, []string{"1", "2", "3", "4", "5", "6", "7"}, quay.notes(dock))
	})
}
