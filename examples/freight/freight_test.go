package freight_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/examples/freight"
	"github.com/tessel-freight/tessel/tesseltest"
)

const (
	job       = "test/job/J-88"
	container = "test/container/K-4471"
	t17       = "test/tractor/T-17"
	t18       = "test/tractor/T-18"
)

var kinds = []tesseltest.Kind{freight.Jobs, freight.Tractors, freight.Containers}

// dispatch has T-17 move K-4471 to crane 14 by 10:42.
func dispatch(site *tesseltest.Site, job string, spares ...string) {
	tesseltest.Send(site, freight.Dispatch, job, freight.Order{
		Move:       freight.Move{Container: "K-4471", Crane: "14", By: site.Now().Add(42 * time.Minute)},
		Assignment: freight.Assignment{Tractor: "T-17"},
		Spares:     spares,
	})
}

func status(site *tesseltest.Site, job string) freight.Status {
	return tesseltest.State(site, freight.Jobs, job).Status
}

func isLate(site *tesseltest.Site) bool {
	by, _ := site.Due(job)
	return !by.IsZero() && !site.Now().Before(by)
}

func TestAJobMovesItsContainer(t *testing.T) {
	tesseltest.Run(t, kinds, func(t *testing.T, site *tesseltest.Site) {
		dispatch(site, job)
		haul := site.LastCommitment(t17)
		require.Equal(t, "test/k/"+job, haul.Saved().IdempotencyKey)
		require.Equal(t, job, tesseltest.State(site, freight.Tractors, t17).Job)

		haul.Complete(nil)
		site.Advance(time.Hour)
		require.Equal(t, []freight.Progress{{Status: freight.Accepted}, {Status: freight.Done}}, tesseltest.Events(site, freight.Progressed, job))
		require.False(t, isLate(site))
		require.Zero(t, tesseltest.State(site, freight.Tractors, t17))
		require.Equal(t, "crane 14", tesseltest.Send(site, freight.Place, container, freight.Location{Place: "ship"}).Place)
	})
}

func TestACrashMidHaulKeepsTheTractorBusyUntilThereIsEvidence(t *testing.T) {
	tesseltest.Run(t, kinds, func(t *testing.T, site *tesseltest.Site) {
		dispatch(site, job)
		site.Crash()
		haul := site.LastCommitment(t17)
		require.Equal(t, tessel.InDoubt, haul.State())

		dispatch(site, "test/job/J-89")
		require.Equal(t, freight.Unassigned, status(site, "test/job/J-89"))

		haul.CheckFinds(tessel.Fulfilled)
		require.Equal(t, freight.Done, status(site, job))
		require.Equal(t, 1, haul.Starts())
	})
}

func TestAReassignedJobCannotRunTwice(t *testing.T) {
	tesseltest.Run(t, kinds, func(t *testing.T, site *tesseltest.Site) {
		dispatch(site, job)
		tesseltest.Send(site, freight.Reassign, job, freight.Assignment{Tractor: "T-18"})
		second := site.LastCommitment(t18)
		require.Equal(t, tessel.Cancelled, second.State())
		require.Zero(t, second.Starts())

		site.LastCommitment(t17).Complete(nil)
		require.Equal(t, freight.Done, status(site, job))
	})
}

func TestAHaulThatNeverStartedCanGoToAnotherTractor(t *testing.T) {
	tesseltest.Run(t, kinds, func(t *testing.T, site *tesseltest.Site) {
		site.Disconnect()
		dispatch(site, job)
		// The first offer may find the key not yet given up.
		for range 2 {
			tesseltest.Send(site, freight.Reassign, job, freight.Assignment{Tractor: "T-18"})
		}
		site.Reconnect()
		site.LastCommitment(t18).Complete(nil)
		require.Equal(t, freight.Done, status(site, job))
		require.Equal(t, tessel.Cancelled, site.LastCommitment(t17).State())
		require.Zero(t, site.LastCommitment(t17).Starts())
	})
}

func TestAnOverdueHaulIsLateAndMayStillFail(t *testing.T) {
	tesseltest.Run(t, kinds, func(t *testing.T, site *tesseltest.Site) {
		dispatch(site, job)
		site.Advance(41 * time.Minute)
		require.False(t, isLate(site))
		site.Advance(time.Minute)
		require.True(t, isLate(site))

		site.LastCommitment(t17).Fail("the lane is blocked")
		require.Equal(t, freight.Progress{Status: freight.Failed, Reason: "the lane is blocked"}, tesseltest.State(site, freight.Jobs, job).Progress)
		_, _, err := freight.Reassign.Send(t.Context(), site, job, freight.Assignment{Tractor: "T-18"})
		require.Equal(t, "not_under_way", tessel.RefusalCode(err))
	})
}

func TestAJobStopsWaitingForASilentTractor(t *testing.T) {
	tesseltest.Run(t, []tesseltest.Kind{freight.Jobs}, func(t *testing.T, site *tesseltest.Site) {
		dispatch(site, job)
		require.Equal(t, freight.Offered, status(site, job))
		site.Advance(freight.AnswerTime)
		require.Equal(t, freight.Unassigned, status(site, job))
	})
}

func TestKindsNeedADriver(t *testing.T) {
	_, err := freight.Kinds(tessel.Performer[freight.Move]{})
	require.ErrorContains(t, err, "has no Do")

	hostables, err := freight.Kinds(tessel.Performer[freight.Move]{
		Do: func(context.Context, tessel.Call[freight.Move]) ([]byte, error) { return nil, nil },
	})
	require.NoError(t, err)
	var names []string
	for _, hostable := range hostables {
		names = append(names, hostable.Hosted().Kind.Name())
	}
	require.ElementsMatch(t, []string{"job", "tractor", "container"}, names)
}

// overdueAndSilent has T-17 fall silent with a move, and returns the job's question to the crane.
func overdueAndSilent(t *testing.T, site *tesseltest.Site) *tesseltest.Commitment {
	dispatch(site, job, "T-18", "T-19")
	site.Silence(t17)
	site.Advance(41 * time.Minute)
	require.Empty(t, site.Commitments(job), "nothing is overdue")
	site.Advance(time.Minute)
	return site.LastCommitment(job)
}

func TestTheMoveOfASilentTractorGoesToASpareOnceTheCraneHasClosedItsKey(t *testing.T) {
	tesseltest.Run(t, kinds, func(t *testing.T, site *tesseltest.Site) {
		const t19 = "test/tractor/T-19"
		site.Silence(t18)
		lookup := overdueAndSilent(t, site)
		site.LastCommitment(t17).Fail("the crane has closed the key")
		site.Hear(t17)
		site.Silence(t17)
		site.Advance(time.Minute)
		require.Empty(t, site.Commitments(t19), "the crane has yet to answer the job")

		lookup.FindsKeyClosed()
		site.Advance(2 * time.Second)
		require.Equal(t, "test/k/"+job+"#2", site.LastCommitment(t19).Saved().IdempotencyKey)
		site.Silence(t19)
		site.Advance(10 * time.Minute)
		require.Len(t, site.Commitments(job), 1, "the spare has time to pass through a lane")
		site.LastCommitment(t19).Complete(nil)
		require.Equal(t, freight.Accepted, status(site, job), "its report waits for the link")
		site.Hear(t19)
		require.Equal(t, freight.Done, status(site, job))
		require.Empty(t, site.Commitments(t18))
	})
}

func TestAMoveThatASilentTractorFinishedIsNotDoneAgain(t *testing.T) {
	tesseltest.Run(t, kinds, func(t *testing.T, site *tesseltest.Site) {
		overdueAndSilent(t, site).FindsKeyUsed(nil)
		require.Equal(t, freight.Done, status(site, job))
		site.LastCommitment(t17).Complete(nil)
		site.Hear(t17)
		site.Advance(time.Hour)
		require.Empty(t, site.Commitments(t18))
		require.Len(t, tesseltest.Events(site, freight.Placed, container), 1)
	})
}

func TestAnOperatorsRulingOnTheQuestionClosesNoKey(t *testing.T) {
	tesseltest.Run(t, kinds, func(t *testing.T, site *tesseltest.Site) {
		lookup := overdueAndSilent(t, site)
		lookup.LoseReply()
		lookup.Rule(tessel.Cancelled, "the crane is off")
		site.Advance(time.Hour)
		require.Zero(t, tesseltest.State(site, freight.Jobs, job).ClosedKeys)
		require.Empty(t, site.Commitments(t18))
	})
}

func TestATractorThatWasTakenOverTakesNoWork(t *testing.T) {
	tesseltest.Run(t, kinds, func(t *testing.T, site *tesseltest.Site) {
		site.TakeOver(t17)
		dispatch(site, job, "T-18")
		site.Advance(time.Second)
		require.Empty(t, site.Commitments(t17))
		require.Equal(t, 1, site.LastCommitment(t18).Starts())
	})
}

// The key may have been closed by a question whose answer the job never got.
func TestAMoveThatTheCraneTurnsAwayForAClosedKeyGoesOnUnderTheNext(t *testing.T) {
	tesseltest.Run(t, kinds, func(t *testing.T, site *tesseltest.Site) {
		lookup := overdueAndSilent(t, site)
		lookup.LoseReply()
		lookup.Rule(tessel.Cancelled, "the crane is off")
		site.LastCommitment(t17).Fail("the crane has closed the key")
		site.Hear(t17)
		site.Advance(2 * time.Second)
		require.Equal(t, freight.Accepted, status(site, job))
		site.LastCommitment(t18).Complete(nil)
		require.Equal(t, freight.Done, status(site, job))
	})
}

func TestASupervisorCanFindAJobAndSeeWhatItWaitsFor(t *testing.T) {
	tesseltest.Run(t, kinds, func(t *testing.T, site *tesseltest.Site) {
		requireDue := func(job string, in time.Duration, want string) {
			t.Helper()
			by, reason := site.Due(job)
			require.Equal(t, want, reason)
			require.WithinDuration(t, site.Now().Add(in), by, time.Second)
		}
		dispatch(site, job)
		require.Equal(t, map[string]string{"container": "K-4471", "crane": "14", "tractor": "T-17"}, site.Labels(job))
		requireDue(job, 42*time.Minute, "under way with T-17")
		dispatch(site, "test/job/J-89")
		requireDue("test/job/J-89", 0, "waiting for a person to reassign it")

		site.LastCommitment(t17).Complete(nil)
		by, _ := site.Due(job)
		require.Zero(t, by)
	})
}

func TestAHaulThatNeverStartedIsOfferedAgainUnderANewKey(t *testing.T) {
	tesseltest.Run(t, kinds, func(t *testing.T, site *tesseltest.Site) {
		dispatch(site, job, "T-18")
		site.Crash()
		site.LastCommitment(t17).RuleNotStarted("it is still in its bay")
		site.Advance(5 * time.Second)
		require.Equal(t, "test/k/"+job+"#2", site.LastCommitment(t18).Saved().IdempotencyKey)
		site.LastCommitment(t18).Complete(nil)
		require.Equal(t, freight.Done, status(site, job))
	})
}

func TestAReassignedJobStopsItsLiftAndGoesOnUnderANewKey(t *testing.T) {
	tesseltest.Run(t, kinds, func(t *testing.T, site *tesseltest.Site) {
		dispatch(site, job, "T-18")
		first := site.LastCommitment(t17)
		first.Accept()
		tesseltest.Send(site, freight.Reassign, job, freight.Assignment{Tractor: "T-18"})
		require.True(t, first.ToldToStop())
		require.Zero(t, site.LastCommitment(t18).Starts(), "the first lift may yet be finished")

		first.ReportFailed(freight.KeyIsClosed)
		require.Equal(t, "test/k/"+job+"#2", site.LastCommitment(t18).Saved().IdempotencyKey)
		site.LastCommitment(t18).Complete(nil)
		require.Equal(t, freight.Done, status(site, job))
	})
}

func TestAJobHearsOfATractorThatTakesItsOfferLate(t *testing.T) {
	tesseltest.Run(t, kinds, func(t *testing.T, site *tesseltest.Site) {
		site.Silence(t17)
		dispatch(site, job)
		site.Advance(time.Minute)
		require.Equal(t, freight.Progress{Status: freight.Unassigned, Reason: "T-17 did not answer"}, tesseltest.State(site, freight.Jobs, job).Progress)
		site.Hear(t17)
		require.Equal(t, freight.Accepted, status(site, job))
	})
}

func TestATractorThatIsStillBusyWithTheOldKeyIsAskedAgain(t *testing.T) {
	tesseltest.Run(t, kinds, func(t *testing.T, site *tesseltest.Site) {
		dispatch(site, job)
		site.LastCommitment(t17).Accept()
		site.Silence(t18)
		tesseltest.Send(site, freight.Reassign, job, freight.Assignment{Tractor: "T-18"})
		site.LastCommitment(t17).ReportFailed(freight.KeyIsClosed)
		site.Hear(t18)
		site.LastCommitment(t18).Complete(nil)
		require.Equal(t, freight.Done, status(site, job))
	})
}
