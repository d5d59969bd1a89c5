package backup_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

func TestAnEchoThatGoesByATimetableStartsNothingTwice(t *testing.T) {
	longtest.Only(t)
	inYard(t, func(t *testing.T, y *yard) {
		y.found()
		began := time.Now()
		var timetable []time.Time
		for _, seconds := range []time.Duration{12, 14, 200, 400, 600} {
			timetable = append(timetable, began.Add(seconds*time.Second))
		}
		change := &order{Timetable: timetable, Then: &order{Job: "caught"}}
		y.send(named("a"), order{After: 10 * time.Second, Then: &order{Timetable: timetable, Then: change}})
		y.send(named("b"), order{After: 15 * time.Second, Then: &order{Timetable: timetable, Then: &order{Job: "missed"}}})
		file := y.Backup()
		y.awaitStart("caught")
		time.Sleep(5 * time.Second)

		y.Restore(file)
		time.Sleep(5 * time.Second)
		require.Equal(t, []uint32{1, 0}, y.endEcho(named("b")))
		time.Sleep(time.Until(timetable[3]) + 5*time.Second)
		require.Equal(t, map[string]int{"caught": 1, "missed": 1}, y.crane.started(), "the earlier site was gone before the third departure")
		require.True(t, y.awaitState("caught", inDoubt).Reopened)
	})
}

func TestARestoredSiteDoesNotCallExpiredWhatMayHaveRun(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		y.hosted = false
		y.found().send(named("a"), order{Job: "job"}, tessel.Queue(20*time.Second), tessel.RequestID("r"))
		file := y.Backup()
		y.hosted = true
		y.restart()
		y.awaitStart("job")
		time.Sleep(time.Minute)

		y.Restore(file)
		var receipt *tesselv1.Receipt
		y.await("it is decided", func() bool {
			receipt, _ = y.client.API().GetOutcome(t.Context(), &tesselv1.GetOutcomeRequest{Subject: named("a"), RequestId: "r"})
			return receipt.GetPosition() > 0
		})
		require.True(t, refusal.Is(receipt.Refusal, refusal.Superseded), receipt)
	})
}

func TestACheckDoesNotFulfilAClaimWhoseRivalUsedTheKey(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		y.found().crane.setAway(true)
		id := y.send(named("a"), order{Job: "first", Key: "k"}).Commitments[0]
		time.Sleep(time.Second)
		file := y.Backup()
		_, err := y.client.API().CancelCommitment(t.Context(), &tesselv1.CancelCommitmentRequest{Subject: named("a"), Id: id, By: "ops", Reason: "no"})
		require.NoError(t, err)
		y.awaitState("first", cancelled)
		y.crane.setAway(false)
		y.send(named("b"), order{Job: "rival", Key: "k"})
		y.awaitStart("rival")

		y.Restore(file)
		time.Sleep(time.Minute)
		require.Equal(t, inDoubt, y.commitments()["first"][0].State)
	})
}

func TestAnEchoThatIsLateStartsNothingTwice(t *testing.T) {
	longtest.Only(t)
	inYard(t, func(t *testing.T, y *yard) {
		nextSlot := &order{After: 100 * time.Second, Then: &order{Job: "job"}}
		y.found().send(named("a"), order{After: 10 * time.Second, Then: &order{Job: "job", IfLate: nextSlot}})
		file := y.Backup()
		y.awaitStart("job")
		time.Sleep(5 * time.Second)

		y.Restore(file)
		time.Sleep(2 * time.Minute)
		y.requireNoRepeat()
		require.True(t, y.awaitState("job", inDoubt).Reopened)
	})
}

func TestAnEchoGoesOnIfItsTimerHadAnotherUseAtTheEarlierSite(t *testing.T) {
	longtest.Only(t)
	job := &order{Job: "job"}
	for name, early := range map[string]*order{
		"the work was done at once":       job,
		"the work had a timer of its own": {After: time.Second, Timer: "soon", Then: job},
	} {
		t.Run(name, func(t *testing.T) {
			inYard(t, func(_ *testing.T, y *yard) {
				y.found().send(named("a"), order{After: 10 * time.Second, Then: &order{To: named("b"), Then: &order{
					Cutoff: time.Now().Add(13 * time.Second), Early: &order{Also: early, After: time.Hour, Then: &order{Note: "idle"}},
					After: 100 * time.Second, Then: job,
				}}})
				file := y.Backup()
				y.awaitStart("job")
				time.Sleep(5 * time.Second)

				y.Restore(file)
				y.requireReopenedAfter(2 * time.Minute)
			})
		})
	}
}

// A tractor may hold a step that took an item which was given up, and that must name no new one.
func TestInboxSequencesLeapAtEachAbandonmentThroughARestore(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		y.hosted = false
		y.found()
		leapsAfterAbandoning := func() uint64 {
			y.Kill("yard1", "yard2")
			y.abandonDisks("yard1", "yard2")
			y.send(named("a"), order{}, tessel.Queue(time.Hour))
			described, err := y.client.API().Describe(t.Context(), &tesselv1.DescribeRequest{Subject: named("a")})
			require.NoError(t, err)
			return described.Inbox[len(described.Inbox)-1].Sequence >> 30
		}
		before := leapsAfterAbandoning()
		y.Restore(y.Backup())
		require.Greater(t, leapsAfterAbandoning(), before)
	})
}

// A parked item's id is its sequence, so an id from an earlier listing must name no new item.
func TestNoRestoreUsesAnInboxSequenceAgain(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		y.hosted = false
		file, last := y.found().Backup(), uint64(0)
		for range 3 {
			y.send(named("a"), order{}, tessel.Queue(time.Hour))
			described, err := y.client.API().Describe(t.Context(), &tesselv1.DescribeRequest{Subject: named("a")})
			require.NoError(t, err)
			require.Greater(t, described.Inbox[0].Sequence, last)
			last = described.Inbox[0].Sequence
			y.Restore(file)
		}
	})
}
