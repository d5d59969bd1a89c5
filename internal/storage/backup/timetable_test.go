package backup_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/platform/knownbug"
)

// restoreAfterDeparture has a plan pending in a backup. The earlier site lifts at the first departure, and the restored one picks the second.
func (y *yard) restoreAfterDeparture(plan order) {
	plan.Picks, plan.Then = []time.Time{time.Now().Add(20 * time.Second), time.Now().Add(5 * time.Minute)}, &order{Then: &order{Job: "job"}}
	y.hosted = false
	y.found().send(named("planner"), plan, tessel.Queue(time.Hour))
	file := y.Backup()
	y.hosted = true
	y.restart()
	y.awaitStart("job")
	y.Restore(file)
}

func TestADepartureThatOneStepPicksAndAnotherAwaitsStartsNothingTwice(t *testing.T) {
	for name, plan := range map[string]order{
		"a time in a message":    {To: named("a")},
		"a wait in a message":    {To: named("a"), AsWait: true},
		"a time in a timer":      {After: time.Second},
		"a time in a commitment": {Job: "book"},
	} {
		t.Run(name, func(t *testing.T) {
			inYard(t, func(_ *testing.T, y *yard) {
				y.restoreAfterDeparture(plan)
				if plan.Job != "" {
					y.rule(y.awaitState(plan.Job, inDoubt), fulfilled)
				}
				y.requireReopenedAfter(5 * time.Minute)
			})
		})
	}
}

func TestAWaitThatASubjectPicksAndKeepsForALaterStepStartsNothingTwice(t *testing.T) {
	knownbug.Expect(t, "lifted twice")
	inYard(t, func(t *testing.T, y *yard) {
		y.restoreAfterDeparture(order{After: time.Second, AsWait: true})
		time.Sleep(5 * time.Minute)
		require.Equal(t, 1, y.crane.started()["job"], "lifted twice")
	})
}

func TestAnEchoEndsAtATimeThatWasPassedOnUnchanged(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		y.hosted = false
		at := time.Now().Add(5 * time.Minute)
		y.found().send(named("planner"), order{To: named("a"), Then: &order{At: at, Then: &order{Job: "job"}}}, tessel.Queue(time.Hour))
		file := y.Backup()
		y.hosted = true
		y.Restore(file)
		time.Sleep(time.Until(at) + 5*time.Second)
		require.Equal(t, 1, y.crane.started()["job"])
	})
}

func TestAnEchoEndsThoughEachRoundTellsAnotherSubject(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		y.found().send(named("a"), order{Rounds: true, Logs: true, After: 10 * time.Second, Job: "round"})
		y.awaitState("round", fulfilled)
		file := y.Backup()
		y.Kill(y.Servers()...)
		time.Sleep(15 * time.Second)

		y.Restore(file)
		time.Sleep(2 * time.Minute)
		require.Greater(t, y.crane.started()["round"], 1)
	})
}
