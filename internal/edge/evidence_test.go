package edge_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/edge"
)

// rebootWith gives the tractor alone another performer for an action.
func (tr *tractor) rebootWith(action string, performer kind.Performer) {
	tr.kill()
	cfg := tr.config()
	cfg.Kinds[0].Performers[action] = performer
	var err error
	tr.Tractor, err = edge.Start(cfg)
	require.NoError(tr.T, err)
	tr.awaitHolding()
}

// startInALane saves a call, which starts once the tractor is offline.
func (tr *tractor) startInALane(target string) (id string) {
	call := within("job", 20*time.Second, 0)
	call.Target = target
	id = tr.record(saved, "owe", call).Commitments[0]
	tr.awaitHolding().goOffline()
	return id
}

func TestAReportThatAgreesWithARejectedCheckOutlastsATakeover(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr, cab := y.tractor("t1"), &vehicle{tokens: map[string][]string{}}
		tr.rebootWith("drive", cab)
		id := tr.record(saved, "owe", &tesselv1.Call{Target: "drive", Data: []byte("no reply")}).Commitments[0]
		tr.awaitState(id, inDoubt)
		tr.awaitHolding().goOffline()
		cab.answerChecks(kind.Done)
		time.Sleep(time.Minute)
		require.Equal(t, fulfilled, y.told(tr.onBoard().ReportDone(y.ctx, cab.calls(id)[0], []byte("there"))).State)
		tr.takeOver()
		tr.heal()
		require.Equal(t, "there", string(tr.awaitState(id, fulfilled).Settlement.Data))
	})
}

func TestDoneOnAnActionThatStartedOfflineOutlastsATakeover(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		id := tr.startInALane("coast")
		y.await("it starts", func() bool { return len(y.vehicle.calls(id)) == 1 })
		require.Equal(t, fulfilled, y.told(tr.onBoard().ReportDone(y.ctx, y.vehicle.calls(id)[0], []byte("there"))).State)
		tr.takeOver()
		tr.heal()
		require.Equal(t, "there", string(tr.awaitState(id, fulfilled).Settlement.Data))
		require.Len(t, y.vehicle.calls(id), 1)
	})
}

func TestDoneOnACallWhoseReleaseWasNeverSavedCountsAtAServer(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		id := tr.startInALane("coast")
		y.await("it starts", func() bool { return len(y.vehicle.calls(id)) == 1 })
		first := y.vehicle.calls(id)[0]
		tr.takeOver()
		tr.heal()
		y.await("its release is rejected", func() bool { return tr.describe().RejectedCount > 0 })
		_, err := y.client.Admin().MoveSubject(y.ctx, &tesselv1.MoveSubjectRequest{Subject: tr.subject, To: "t1"})
		require.NoError(t, err)
		y.await("it is repeated", func() bool { return len(y.vehicle.calls(id)) == 2 })
		tr.refusalOf(y.client.ReportFailed(y.ctx, first, "the repeat may be at work"))
		for range 2 {
			y.told(y.client.ReportDone(y.ctx, first, []byte("there")))
			require.Equal(t, "there", string(tr.awaitState(id, fulfilled).Settlement.Data))
		}
	})
}

func TestDoneOnARejectedOfflineCallCountsBeforeTheActionIsRepeated(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		id := tr.startInALane("coast")
		y.await("it starts", func() bool { return len(y.vehicle.calls(id)) == 1 })
		tr.takeOver()
		y.told(y.client.ReportDone(y.ctx, y.vehicle.calls(id)[0], []byte("there")))
		require.Equal(t, "there", string(tr.awaitState(id, fulfilled).Settlement.Data))
		tr.heal()
		y.await("its release is rejected", func() bool { return tr.describe().RejectedCount > 0 })
		require.Len(t, y.vehicle.calls(id), 1)
	})
}

func TestDoneOnARejectedOfflineCallCountsThoughItsStepIsAheadOfTheJournal(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr, later := y.tractor("t1"), within("later", 20*time.Second, 0)
		later.Target = "coast"
		id := tr.record(saved, "later", later).Commitments[0]
		tr.awaitHolding().goOffline()
		for i := range 30 {
			if i < 4 { // Each start takes an epoch.
				tr.kill()
				tr.start()
			}
			tr.record(provisional, fmt.Sprint("position ", i))
		}
		y.await("it starts", func() bool { return len(y.vehicle.calls(id)) == 1 })
		tr.takeOver()
		tr.heal()
		y.await("its release is rejected", func() bool { return tr.describe().RejectedCount > 0 })
		_, err := y.client.Admin().MoveSubject(y.ctx, &tesselv1.MoveSubjectRequest{Subject: tr.subject, To: "t1"})
		require.NoError(t, err)
		tr.awaitHolding()
		y.told(y.client.ReportDone(y.ctx, y.vehicle.calls(id)[0], []byte("there")))
		require.Equal(t, "there", string(tr.awaitState(id, fulfilled).Settlement.Data))
	})
}

// strictBrake refuses a key that a check has closed. Until it is well, its calls end unknown.
type strictBrake struct {
	mu           sync.Mutex
	well, broken bool
	closed       map[string]bool
}

func (b *strictBrake) Do(_ context.Context, c *tesselv1.Commitment) (result kind.Result) {
	b.with(func() {
		if b.closed[c.IdempotencyKey] || b.broken {
			result.Ending = kind.Failed
		} else if b.well {
			result.Ending = kind.Done
		}
	})
	return result
}

func (b *strictBrake) Check(_ context.Context, c *tesselv1.Commitment) kind.Result {
	b.with(func() { b.closed[c.IdempotencyKey] = true })
	return kind.Result{Ending: kind.Failed}
}

func (b *strictBrake) with(do func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	do()
}

func TestAKeyThatRejectedStepsClosedCancelsNoHalt(t *testing.T) {
	for _, want := range []tesselv1.CommitmentState{fulfilled, cancelled} {
		t.Run(want.String(), func(t *testing.T) {
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr, brake := y.tractor("t1"), &strictBrake{closed: map[string]bool{}}
				tr.rebootWith("brake", brake)
				id := tr.startInALane("brake")
				for closed := 0; closed < 2; time.Sleep(time.Second) {
					brake.with(func() { closed = len(brake.closed) })
				}
				tr.takeOver()
				tr.heal()
				y.await("its steps are rejected", func() bool { return tr.describe().RejectedCount > 0 && tr.Status().Backlog == 0 })
				brake.with(func() { brake.well, brake.broken = true, want == cancelled })
				tr.undock()
				key := tr.awaitState(id, want).IdempotencyKey
				brake.with(func() { require.False(t, brake.closed[key], "it ended under a closed key") })
			})
		})
	}
}

func TestAKeptReportOnWhatARestoreLostShowsInTheStatus(t *testing.T) {
	for name, docks := range map[string]bool{"kept": true, "in a rejected step": false} {
		t.Run(name, func(t *testing.T) {
			inYard(t, 1, func(_ *testing.T, y *yard) {
				tr := y.tractor("t1")
				if docks {
					tr.dock()
					tr.awaitAshore()
				}
				file := y.Backup()
				id, token := tr.accepted("after the backup", "")
				tr.goOffline()
				y.told(tr.onBoard().ReportDone(y.ctx, token, nil))
				y.Restore(file)
				y.client = y.Client()
				tr.heal()
				y.await("the status names it", func() bool {
					status, _ := y.client.Admin().GetSite(y.ctx, new(tesselv1.GetSiteRequest))
					return strings.Contains(strings.Join(status.GetWarnings(), " "), id)
				})
			})
		})
	}
}

func TestAnOldWordOfWorkFromATractorEndsNoDoubt(t *testing.T) {
	for name, docks := range map[string]bool{"kept": true, "in a rejected step": false} {
		t.Run(name, func(t *testing.T) {
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr := y.tractor("t1")
				if docks {
					tr.dock()
					tr.awaitAshore()
				}
				id, token := tr.accepted("to the crane", "")
				tr.goOffline()
				_, _ = tr.ownAPI().ReportCommitment(y.ctx, &tesselv1.ReportCommitmentRequest{Token: token, Outcome: tesselv1.ReportCommitmentRequest_WORKING})
				if !docks {
					tr.takeOver()
				}
				time.Sleep(reportWithin + time.Minute)
				tr.heal()
				for range 30 {
					require.Equal(t, inDoubt, tr.commitment(id).State)
					time.Sleep(time.Second)
				}
			})
		})
	}
}

func TestACheckAfterARestoreCreditsNoWorkUnderAKeyThatARivalMayHave(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		ashore := y.park("job")
		id, _ := ashore.drive("no reply", "box")
		y.Restore(y.Backup())
		y.client = y.Client()
		ashore.awaitState(id, inDoubt)
		y.vehicle.answerChecks(kind.Accepted)
		time.Sleep(2 * time.Minute)
		c := ashore.commitment(id)
		require.Equal(t, inDoubt, c.State)
		require.Equal(t, refusal.WrongState, y.refusalOf(y.client.ReportDone(y.ctx, commitment.TokenOf(c), nil)), "a check's token")
	})
}

func TestARulingCancelsNoWorkThatWasReportedSinceItsDoubt(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		job := y.park("job")
		id, token := job.drive("no reply", "")
		cancel := func(reportBy *timestamppb.Timestamp) error {
			_, err := y.client.API().ResolveCommitment(y.ctx, &tesselv1.ResolveCommitmentRequest{Subject: job.subject, Id: id, State: cancelled, By: "kim", Reason: "no order", ReportBy: reportBy})
			return err
		}
		doubtAgain := func() *timestamppb.Timestamp {
			y.told(y.client.ReportWorking(y.ctx, token, ""))
			time.Sleep(reportWithin)
			return job.awaitState(id, inDoubt).Acceptance.ReportBy
		}
		job.awaitState(id, inDoubt)
		second := doubtAgain()
		require.ErrorContains(t, cancel(nil), "was reported under way")
		third := doubtAgain()
		require.ErrorContains(t, cancel(second), "was reported under way")
		require.NoError(t, cancel(third))
		job.awaitState(id, cancelled)

		id, _ = job.accepted("silent", "")
		time.Sleep(reportWithin)
		job.awaitState(id, inDoubt)
		require.NoError(t, cancel(nil), "a first doubt need not be named")
	})
}

func TestARulingCancelsNoWorkWhoseReportWaitsForItsHolder(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		id, token := tr.drive("no reply", "")
		tr.awaitState(id, inDoubt)
		tr.awaitHolding().goOffline()
		require.True(t, y.told(y.client.ReportWorking(y.ctx, token, "")).Pending)
		_, err := y.client.API().ResolveCommitment(y.ctx, &tesselv1.ResolveCommitmentRequest{Subject: tr.subject, Id: id, State: cancelled, By: "kim", Reason: "no order"})
		require.ErrorContains(t, err, "a report on it waits")
	})
}
