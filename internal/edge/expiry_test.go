package edge_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/edge"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

func inExpiringYard(t *testing.T, test func(*testing.T, *yard), kinds ...kind.Hosted) {
	const period = 16 * time.Second
	inYard(t, 1, func(t *testing.T, y *yard) {
		require.NoError(t, y.Running["yard1"].ConfirmPeriod(y.ctx, period))
		test(t, y)
	}, func(y *yard) {
		adjust := y.Adjust
		y.Adjust = func(cfg *node.Config) {
			adjust(cfg)
			cfg.Kinds = append(cfg.Kinds, kinds...)
			cfg.KeepHistory, cfg.IDMemory = period, func() time.Duration { return time.Second }
		}
	})
}

func (tr *tractor) awaitExpiry() {
	tr.T.Helper()
	tr.await("all its entries have expired", func() bool {
		_, err := tr.client.API().ReadJournal(tr.ctx, &tesselv1.ReadJournalRequest{Subject: tr.subject})
		return refusal.Is(err, refusal.Expired) && refusal.From(err).HistoryBegins.After == tr.describe().Position
	})
}

func (tr *tractor) requireEvents(count int) {
	tr.T.Helper()
	state, err := tr.client.API().GetState(tr.ctx, &tesselv1.GetStateRequest{Subject: tr.subject, Replay: true})
	require.NoError(tr.T, err)
	require.Contains(tr.T, string(state.Data), fmt.Sprintf(`{"events":%d,`, count))
}

func TestATractorComesBackAfterItsEntriesHaveExpired(t *testing.T) {
	inExpiringYard(t, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.recordMany(tesselv1.Status_SAVED, "before", 300)
		tr.goOffline()
		tr.recordMany(tesselv1.Status_PROVISIONAL, "offline", 300)
		tr.awaitExpiry()
		tr.syncBacklog()
		tr.requireEvents(600)

		tr.dock()
		tr.awaitAshore()
		tr.awaitExpiry()
		tr.undock()
		tr.awaitHolding().record(tesselv1.Status_SAVED, "after")
		tr.reboot()
		tr.awaitHolding().record(tesselv1.Status_SAVED, "rebooted")
		tr.requireEvents(602)
		own, err := tr.ownAPI().GetState(y.ctx, &tesselv1.GetStateRequest{Subject: tr.subject})
		require.NoError(t, err)
		require.Contains(t, string(own.Data), `{"events":602,`)
		require.Empty(t, tr.rejectedEvents())
	})
}

func TestAnOldSpoolIsToldWhichOfItsExpiredStepsWereSaved(t *testing.T) {
	inExpiringYard(t, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.goOffline()
		tr.recordMany(tesselv1.Status_PROVISIONAL, "saved", 40)
		time.Sleep(time.Second)
		early := tr.copyDisk()
		tr.record(tesselv1.Status_PROVISIONAL, "unsaved", &tesselv1.Call{Target: "crane", Data: []byte("never")})
		tr.kill()
		late := tr.disk

		// The site gets only the first steps, from a copy, and then goes on past the position of the last.
		tr.disk = early
		tr.start().syncBacklog()
		tr.kill()
		tr.takeOver()
		for i := range 5 {
			tr.call(fmt.Sprint("ashore", i))
		}
		tr.awaitExpiry()

		tr.disk = late
		tr.start()
		tr.await("its steps are judged", func() bool { return len(tr.rejectedEvents()) > 0 && tr.Status().Backlog == 0 })
		require.Equal(t, []string{"unsaved"}, tr.rejectedEvents())
		tr.requireEvents(45)

		// The rejected step's commitment has an ordinal among those whose openings expire next.
		tr.call("first", &tesselv1.Call{Target: "crane", Data: []byte("first")})
		tr.await("it is done", func() bool { return y.crane.started("first") > 0 && tr.describe().OwesCount == 0 })
		tr.awaitExpiry()
		second := tr.call("second", &tesselv1.Call{Target: "crane", Data: []byte("second")})
		tr.awaitState(second.Commitments[0], fulfilled)
		page, err := tr.client.API().ListCommitments(y.ctx, new(tesselv1.ListCommitmentsRequest))
		require.NoError(t, err)
		var jobs []string
		for _, c := range page.Commitments {
			jobs = append(jobs, string(c.Promise.Data))
		}
		require.Equal(t, []string{"never", "second"}, jobs)
	})
}

func TestARejectedStepsCommitmentOutlastsTheEntryAtItsPosition(t *testing.T) {
	inExpiringYard(t, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.awaitHolding().goOffline()
		id := tr.record(tesselv1.Status_PROVISIONAL, "owe", &tesselv1.Call{Target: "coast"}).Commitments[0]
		y.await("it starts", func() bool { return len(y.vehicle.calls(id)) == 1 })
		tr.takeOver()
		tr.heal()
		y.await("its step is rejected", func() bool { return tr.describe().RejectedCount > 0 })
		for i := range 5 {
			tr.call(fmt.Sprint("ashore", i))
		}
		tr.awaitExpiry()
		require.Equal(t, cancelled, tr.commitment(id).GetState())

		tr.refusalOf(y.client.ReportDone(y.ctx, y.vehicle.calls(id)[0], nil))
		warned := func() bool { return strings.Contains(tr.warnings(), "contradict") }
		y.await("the status warns", warned)
		_, err := y.client.API().ResolveCommitment(y.ctx, &tesselv1.ResolveCommitmentRequest{
			Subject: tr.subject, Id: id, State: cancelled, By: "lee", Reason: "seen", DismissContradiction: true,
		})
		require.NoError(t, err)
		y.await("the warning ends", func() bool { return !warned() })
	})
}

func TestAReceiptWhoseEntryHasExpiredIsNotCalledUnrun(t *testing.T) {
	inExpiringYard(t, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.goOffline()
		receipt := tr.record(tesselv1.Status_PROVISIONAL, "saved")
		tr.syncBacklog()
		tr.awaitExpiry()
		_, err := tr.Await(y.ctx, receipt)
		require.True(t, refusal.Is(err, refusal.Unknown), "%v", err)
	})
}

// A TypeScript app passes over its snapshots after any change to the text of an apply.
func TestATractorsNewBuildGoesOnFromABeginningThatIsPastItsOwnSnapshot(t *testing.T) {
	first, next := nodetest.Tariff{Build: 1, Fee: 10}.Hosted("account"), nodetest.Tariff{Build: 2, Fee: 10}.Hosted("account")
	next.OtherApply = func(*tesselv1.Snapshot) bool { return true }
	for name, c := range map[string]struct{ saved, offline int }{"idle": {300, 0}, "at its snapshot": {256, 0}, "with a backlog": {300, 20}} {
		t.Run(name, func(t *testing.T) {
			inExpiringYard(t, func(t *testing.T, y *yard) {
				tr := y.park("t1")
				tr.subject = "yard/account/t1"
				start := func(code kind.Hosted) {
					cfg := tr.config()
					cfg.Kinds = []kind.Hosted{code}
					var err error
					tr.Tractor, err = edge.Start(cfg)
					require.NoError(t, err)
				}
				send := func(command string, times int) (reply string) {
					for range times {
						receipt, err := tr.Send(y.ctx, &tesselv1.SendRequest{Subject: tr.subject, Command: command})
						require.NoError(t, err)
						reply = string(receipt.Data)
					}
					return reply
				}
				start(first)
				tr.awaitHolding()
				send("lift", c.saved)
				tr.awaitExpiry()
				tr.goOffline()
				send("lift", c.offline)
				tr.kill()
				tr.heal()
				start(next)
				time.Sleep(5 * time.Second)
				require.Equal(t, fmt.Sprint(10*(c.saved+c.offline)), send("owed", 1))
			}, first)
		})
	}
}
