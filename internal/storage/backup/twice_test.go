package backup_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"

	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

// departing lifts at the next of two departures.
func departing(first, second time.Duration) *order {
	return &order{Timetable: []time.Time{time.Now().Add(first), time.Now().Add(second)}, Then: &order{Job: "job"}}
}

func (y *yard) requireReopenedAfter(wait time.Duration) {
	y.T.Helper()
	time.Sleep(wait)
	y.requireNoRepeat()
	require.True(y.T, y.awaitState("job", inDoubt).Reopened)
}

func TestAnEchoKeepsItsTimeThroughASecondRestore(t *testing.T) {
	longtest.Only(t)
	inYard(t, func(_ *testing.T, y *yard) {
		y.hosted = false
		y.found().send(named("a"), *departing(20*time.Second, 5*time.Minute), tessel.Queue(time.Hour))
		file := y.Backup()
		y.hosted = true
		y.restart()
		y.awaitStart("job")

		y.hosted = false
		y.Restore(file)
		time.Sleep(30 * time.Second)
		file = y.Backup()
		y.hosted = true
		y.Restore(file)
		y.requireReopenedAfter(5 * time.Minute)
	})
}

func TestAnEchoKeepsItsTimeAtASiteThatIsRestoredLater(t *testing.T) {
	longtest.Only(t)
	inYard(t, func(_ *testing.T, y *yard) {
		quay := y.foundWithQuay()
		y.send(named("a"), order{After: 10 * time.Second, Then: &order{To: "quay/clerk/a", Then: departing(13*time.Second, 5*time.Minute)}})
		first, second := y.Backup(), quay.Backup()
		quay.awaitStart("job")
		quay.Kill(quay.Servers()...)

		y.Restore(first)
		time.Sleep(30 * time.Second)
		quay.Restore(second)
		quay.requireReopenedAfter(5 * time.Minute)
	})
}

func TestAMessageThatIsSentAgainEchoesFromTheBackupThatForgotIt(t *testing.T) {
	longtest.Only(t)
	inYard(t, func(_ *testing.T, y *yard) {
		quay := y.foundWithQuay()
		file := y.Backup()
		quay.send("quay/clerk/a", order{To: named("a"), Then: &order{After: 100 * time.Second, Then: &order{Job: "job"}}})
		y.awaitStart("job")
		away := quay.Servers()
		quay.Kill(away...)

		y.Restore(file)
		y.Restore(y.Backup())
		quay.Start(away...)
		y.requireReopenedAfter(2 * time.Minute)
	})
}

func TestAMessageThatIsSentFromAJournalEchoesFromTheBackupThatForgotIt(t *testing.T) {
	longtest.Only(t)
	inYard(t, func(_ *testing.T, y *yard) {
		quay := y.foundWithQuay()
		file := quay.Backup()
		y.send(named("voice"), order{To: "quay/clerk/a", Then: &order{After: 100 * time.Second, Then: &order{Job: "job"}}})
		for i := range 30 {
			y.send(named("voice"), order{To: dock, Then: &order{Note: fmt.Sprint(i), Else: &order{Note: strings.Repeat("x", 200<<10)}}})
		}
		quay.awaitStart("job")
		away := y.Servers()
		y.Kill(away...)

		quay.Restore(file)
		file = quay.Backup()
		y.Start(away...)
		quay.awaitNote("29")
		time.Sleep(5 * time.Second)
		quay.Restore(file)
		quay.requireReopenedAfter(2 * time.Minute)
	})
}

func TestAnEchoLastsForAsLongAsItsReceiversEarlierSiteRan(t *testing.T) {
	longtest.Only(t)
	inYard(t, func(_ *testing.T, y *yard) {
		quay := y.foundWithQuay()
		y.hosted = false
		y.restart()
		y.send(named("a"), order{To: "quay/clerk/a", Then: &order{After: 100 * time.Second, Then: &order{Job: "job"}}}, tessel.Queue(time.Hour))
		first, second := y.Backup(), quay.Backup()
		y.hosted = true
		y.restart()
		time.Sleep(5 * time.Second)

		y.hosted = false
		y.Restore(first)
		quay.awaitStart("job")
		quay.Restore(second)
		y.hosted = true
		y.restart()
		quay.requireReopenedAfter(2 * time.Minute)
	})
}
