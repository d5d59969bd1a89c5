package edge_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

func TestATractorThatOutlivesItsSiteHasItsStepsRejectedAndItsReportsBelieved(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		reported, dropped := tr.released("reported"), tr.released("dropped")
		file := y.Backup()
		tr.record(tesselv1.Status_SAVED, "lost")
		y.crane.set(func() { y.crane.early["dropped"] = false })
		tr.awaitState(dropped, fulfilled)
		tr.awaitHolding().goOffline()
		y.crane.set(func() { y.crane.early["reported"] = false })
		y.await("the action runs offline", func() bool { return y.crane.started("reported") == 1 })
		opened := tr.promise(tesselv1.Status_PROVISIONAL, "opened")

		y.Restore(file)
		tr.awaitState(reported, inDoubt)
		// The tractor may yet start what it was released after the backup.
		next := tr.call("next", &tesselv1.Call{Target: "crane", Data: []byte("next")}).Commitments[0]
		time.Sleep(time.Minute)
		require.Zero(t, y.crane.started("next"))

		tr.heal()
		require.Equal(t, tesselv1.Basis_REPORT, tr.awaitState(reported, fulfilled).Settlement.Basis)
		tr.awaitState(next, fulfilled)
		tr.awaitHolding().record(tesselv1.Status_SAVED, "again")
		require.Equal(t, inDoubt, tr.commitment(dropped).State)
		require.Nil(t, tr.commitment(opened), "nothing proves that it never started")
		require.Equal(t, []string{"reported", "dropped", "next", "again"}, tr.events())
		require.Equal(t, []string{"opened"}, tr.rejectedEvents())
		page, err := y.client.API().ListRejected(y.ctx, &tesselv1.ListRejectedRequest{Subject: tr.subject})
		require.NoError(t, err)
		require.Contains(t, page.Steps[0].Reason, "restored from its backup")
		require.Equal(t, map[string]int{"reported": 1, "dropped": 1, "next": 1}, y.crane.starts)
	})
}

func TestATractorsReportSettlesWhatOnlyWaitedInTheBackup(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		owed := tr.released("owed")
		tr.dock()
		tr.awaitAshore()
		file := y.Backup()
		tr.undock()
		tr.awaitHolding()
		y.await("it is released again", func() bool { return tr.commitment(owed).GetRelease().GetEpoch() == tr.describe().Epoch })
		tr.awaitHolding().goOffline()
		y.crane.set(func() { y.crane.early["owed"] = false })
		y.await("the action runs offline", func() bool { return y.crane.started("owed") == 1 })

		y.Restore(file)
		tr.awaitState(owed, inDoubt)
		tr.heal()
		tr.awaitState(owed, fulfilled)
		require.Equal(t, 1, y.crane.started("owed"))
	})
}

func TestTractorsWithNothingToUploadRejoinARestoredSite(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		known := y.tractor("t1")
		file := y.Backup()
		tractors := []*tractor{known, y.tractor("t2")}
		for _, tr := range tractors {
			tr.recordMany(tesselv1.Status_SAVED, "lost", 5)
		}
		y.Restore(file)
		began := time.Now()
		for _, tr := range tractors {
			tr.awaitHolding().record(tesselv1.Status_SAVED, "again")
			require.Equal(t, []string{"again"}, tr.events())
			require.Greater(t, tr.describe().Epoch, uint64(began.Add(-time.Minute).UnixMilli()))
		}
		require.Less(t, time.Since(began), 10*time.Second, "they do not wait for their next renewal")
	})
}

func TestWhatATractorRanAfterTheBackupRunsAgainFromTheInbox(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.dock()
		tr.awaitAshore()
		tr.goOffline()
		tr.undock() // The subject now waits for the tractor, so no server takes its inbox.
		tr.await("the server has let go", func() bool { return tr.describe().Holder == nil })
		req := tr.request("queued")
		req.QueueSeconds = 3600
		receipt, err := y.client.Send(y.ctx, req)
		require.NoError(t, err)
		require.Equal(t, tesselv1.Status_QUEUED, receipt.Status)
		file := y.Backup()
		tr.heal()
		tr.await("it has run", func() bool { return len(tr.events()) == 1 })
		tr.awaitHolding().record(tesselv1.Status_SAVED, "retried")

		y.Restore(file)
		tr.await("the inbox is empty", func() bool { return tr.describe().InboxCount == 0 })
		require.Equal(t, []string{"queued"}, tr.events())
		tr.awaitHolding()
		y.AllowUndated()
		again := tr.call("retried")
		require.Equal(t, []string{"queued", "retried"}, tr.events())
		require.Equal(t, again.Position, tr.record(tesselv1.Status_SAVED, "retried").Position)
	})
}

func TestATractorLearnsTheIDsAtPositionsThatARestoreUsesAgain(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		file := y.Backup()
		tr.recordMany(tesselv1.Status_SAVED, "lost", 20)
		tr.goOffline()
		y.Restore(file)
		first := tr.call("ashore")
		tr.heal()
		tr.await("it holds the subject", func() bool { return tr.describe().Holder.IsTractor() })
		require.Equal(t, first.Position, tr.awaitHolding().record(tesselv1.Status_SAVED, "ashore").Position)
		require.Equal(t, []string{"ashore"}, tr.events())
	})
}

func TestARetryOnBoardGetsNoReceiptFromTheLostHistory(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		kept := tr.record(tesselv1.Status_SAVED, "kept")
		file := y.Backup()
		tr.recordMany(tesselv1.Status_SAVED, "lost", 10)
		tr.goOffline()
		tr.record(tesselv1.Status_PROVISIONAL, "unsynced")
		y.Restore(file)
		tr.heal()
		tr.await("it holds the subject", func() bool { return tr.describe().Holder.IsTractor() })
		tr.awaitHolding().reboot()
		tr.awaitHolding()

		_, err := tr.lookUp("lost9")
		require.True(t, refusal.Is(err, refusal.Superseded), err)
		y.AllowUndated()
		time.Sleep(5 * time.Second)
		_, err = tr.lookUp("lost9")
		require.True(t, refusal.Is(err, refusal.NotFound), err)
		verdict, err := tr.lookUp("unsynced")
		require.NoError(t, err)
		require.Equal(t, tesselv1.Status_REJECTED, verdict.Status)
		again := tr.record(tesselv1.Status_SAVED, "lost9")
		require.Equal(t, []string{"kept", "lost9"}, tr.events())
		require.Equal(t, "lost9", tr.journal()[again.Position-1].Events[0].Type)
		tr.goOffline()
		require.Equal(t, kept.Position, tr.record(tesselv1.Status_SAVED, "kept").Position)
	})
}

// A docked tractor has no step to be rejected, and no subject to take up.
func TestADockedTractorStopsVouchingForTheLostHistory(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.dock()
		tr.awaitAshore()
		file := y.Backup()
		tr.undock()
		tr.awaitHolding().recordMany(tesselv1.Status_SAVED, "lost", 10)
		tr.dock()
		tr.awaitAshore()
		tr.goOffline()
		y.Restore(file)
		tr.heal()
		tr.await("it is online", func() bool { return tr.Status().Online })
		time.Sleep(5 * time.Second)

		tr.goOffline()
		tr.reboot()
		_, err := tr.Send(y.ctx, tr.request("lost9"))
		require.True(t, refusal.Is(err, refusal.Offline), err)
		_, err = tr.lookUp("lost9")
		require.True(t, refusal.Is(err, refusal.Offline), err)
		_, err = tr.ownAPI().ReadJournal(y.ctx, &tesselv1.ReadJournalRequest{Subject: tr.subject, Provisional: true, FromHead: true})
		require.Error(t, err)

		tr.heal()
		tr.await("it is online", func() bool { return tr.Status().Online })
		y.AllowUndated()
		again := tr.record(tesselv1.Status_SAVED, "lost9")
		require.Equal(t, "lost9", tr.journal()[again.Position-1].Events[0].Type)
	})
}

func TestAnOperatorCanEndTheWaitForATractorOfTheEarlierSite(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		file := y.Backup()
		tr.kill()
		y.Restore(file)
		next := tr.call("next", &tesselv1.Call{Target: "crane", Data: []byte("next")}).Commitments[0]
		time.Sleep(20 * time.Second)
		require.Equal(t, open, tr.commitment(next).State)
		_, err := y.client.Admin().TakeOverSubject(y.ctx, &tesselv1.TakeOverSubjectRequest{Subject: tr.subject, Stopped: true})
		require.NoError(t, err)
		tr.awaitState(next, fulfilled)
	})
}

var backupAs = flag.String("backup", "", "write a backup of this version to this new `file` in testdata")

// TestArchiveBackup writes a backup with something of every kind. Run it when a stored format changes.
func TestArchiveBackup(t *testing.T) {
	if *backupAs == "" {
		t.Skip("needs -backup")
	}
	inYard(t, 1, func(t *testing.T, y *yard) {
		y.tractor("t1").leaveSomethingOfEveryKind()
		require.NoError(t, os.WriteFile(filepath.Join("testdata", *backupAs), y.Backup(), 0o644))
	})
}

// The backups in testdata were written by released versions, and must never be replaced.
func TestReleasedBackupsRestoreWhole(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.backup")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			file, err := os.ReadFile(path)
			require.NoError(t, err)
			inYard(t, 1, func(t *testing.T, y *yard) {
				y.Restore(file)
				tr := y.park("t1")
				var want []string
				for i := range archivedSteps {
					want = append(want, fmt.Sprint("saved", i))
				}
				want = append(want, "done", "owed", "queued")
				y.await("the inbox is in the journal", func() bool { return len(tr.events()) >= len(want) })
				require.Equal(t, "saved0", tr.journal()[tr.call("saved0").Position-1].Events[0].Type, "its request id is remembered")
				require.Equal(t, want, tr.events())
				require.Equal(t, inDoubt, tr.describe().Owes[0].State)
				time.Sleep(time.Minute) // The backup is dated a little later than this clock.
				_, err := y.client.Admin().TakeOverSubject(y.ctx, &tesselv1.TakeOverSubjectRequest{Subject: tr.subject, Stopped: true})
				require.NoError(t, err)
				y.CloseLoss()
				tr.awaitState(tr.call("again", &tesselv1.Call{Target: "crane", Key: "k", Data: []byte("done")}).Commitments[0], cancelled)
				require.Empty(t, y.crane.starts)
			})
		})
	}
}

func TestAnOfflineTractorLeadsNoReaderWithoutAHashIntoARestoredHistory(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		file := y.Backup()
		lost := tr.record(tesselv1.Status_SAVED, "lost")
		y.Restore(file)
		y.await("it holds its subject in the new history", func() bool {
			d := tr.describe()
			return d.Epoch > lost.Epoch && d.Holder.GetName() == tr.name
		})
		tr.awaitHolding()
		tr.recordMany(tesselv1.Status_SAVED, "new", 5)
		head := tr.describe().Position
		tr.goOffline()
		time.Sleep(5 * time.Second)
		read := &tesselv1.ReadJournalRequest{Subject: tr.subject, After: head - 2, Provisional: true}
		_, err := tr.ownAPI().ReadJournal(y.ctx, read)
		require.ErrorContains(t, err, "needs after_hash")
		read.AnyHistory = true
		_, err = tr.ownAPI().ReadJournal(y.ctx, read)
		require.NoError(t, err)
	})
}
