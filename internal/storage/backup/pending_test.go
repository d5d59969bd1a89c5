package backup_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

func TestAnEchoThatGoesByATimetableStartsNothingTwice(t *testing.T) {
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
		for _, from := range y.Servers() {
			for _, to := range y.Servers() {
				y.Net.SetDelay(from, to, 5*time.Millisecond)
			}
		}
		// Claims are made all through the backup, so that some are on their way at its cut.
		var claiming sync.WaitGroup
		backingUp, done := context.WithCancel(t.Context())
		for lane := range 8 {
			claiming.Go(func() {
				for n := 0; backingUp.Err() == nil; n++ {
					key := fmt.Sprint(lane, "-", n)
					_, _, err := y.obey.Send(t.Context(), y.client, named(fmt.Sprint(lane)), order{Job: key, Key: key})
					assert.NoError(t, err)
				}
			})
		}
		file := y.Backup()
		done()
		claiming.Wait()

		y.Restore(file)
		var waited []string
		for job, found := range y.commitments() {
			if found[0].KeyUnsure {
				waited = append(waited, job)
				y.crane.locked(func() { y.crane.done[found[0].IdempotencyKey] = true }) // As by a rival that came after the backup.
			}
		}
		require.NotEmpty(t, waited)
		y.crane.setAway(false)
		time.Sleep(time.Minute)
		now := y.commitments()
		for _, job := range waited {
			require.Equal(t, inDoubt, now[job][0].State, job)
		}
	})
}
