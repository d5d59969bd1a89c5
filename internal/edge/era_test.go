package edge_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
)

func TestARetryThroughATractorDoesNotRunAgainAfterARestore(t *testing.T) {
	for _, where := range []string{"on board", "docked"} {
		t.Run(where, func(t *testing.T) {
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr := y.tractor("t1")
				if where == "docked" {
					tr.dock()
					tr.awaitAshore()
				}
				api, file := tr.ownAPI(), y.Backup()
				dated, unnamed := tr.request("dated"), tr.request("unnamed")
				dated.FirstSentUnixMs, unnamed.RequestId, unnamed.QueueSeconds = time.Now().UnixMilli(), "", 600
				var retries []*tesselv1.SendRequest
				for _, req := range []*tesselv1.SendRequest{dated, unnamed} {
					receipt, err := api.Send(y.ctx, req)
					require.NoError(t, err)
					retries = append(retries, client.Again(req, receipt))
				}

				y.Restore(file)
				time.Sleep(10 * time.Second)
				require.Equal(t, where == "on board", tr.Status().Holds)
				for _, retry := range retries {
					_, err := api.Send(y.ctx, retry)
					require.ErrorContains(t, err, "restored from a backup", retry.RequestId)
				}
				_, err := api.GetOutcome(y.ctx, &tesselv1.GetOutcomeRequest{Subject: tr.subject, RequestId: retries[1].RequestId})
				require.ErrorContains(t, err, "restored from a backup")
				require.Empty(t, tr.events())

				// New requests run, whoever gives them their ids.
				unnamed.QueueSeconds = 0
				_, err = api.Send(y.ctx, unnamed)
				require.NoError(t, err)
				_, err = tr.Send(y.ctx, unnamed)
				require.NoError(t, err)
				_, err = tr.onBoard().Send(y.ctx, unnamed)
				require.NoError(t, err)
				require.Len(t, tr.events(), 3)
			})
		})
	}
}

func TestARequestThatATractorSendsWithoutAnIDCanBeRetried(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		req := tr.request("once")
		req.RequestId = ""
		ctx, cancel := context.WithTimeout(y.ctx, time.Microsecond)
		defer cancel()
		receipt, _ := tr.Send(ctx, req)
		require.Equal(t, tesselv1.Status_UNKNOWN, receipt.Status)
		_, err := tr.Send(y.ctx, client.Again(req, receipt))
		require.NoError(t, err)
		require.Equal(t, []string{"once"}, tr.events())
	})
}

func TestATractorThatUndockedAfterTheBackupGetsItsSubjectBack(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.dock()
		tr.awaitAshore()
		file := y.Backup()
		tr.undock()
		tr.awaitHolding()

		y.Restore(file)
		tr.await("it holds the subject", func() bool { return tr.describe().Holder.IsTractor() })
		tr.awaitHolding().dock()
		tr.awaitAshore()
		time.Sleep(time.Minute)
		require.False(t, tr.Status().Holds, "a dock after the restore stands")
	})
}

func TestARestoreUndoesNoTakeover(t *testing.T) {
	// Reboots offline begin epochs that no site has saved.
	away := func(tr *tractor) {
		tr.goOffline()
		for range 3 {
			tr.reboot()
		}
	}
	undockedSinceBackup := func(tr *tractor) (file []byte) {
		tr.dock()
		tr.awaitAshore()
		file = tr.Backup()
		tr.undock()
		tr.awaitHolding()
		return file
	}
	for name, story := range map[string]func(*tractor){
		"before the backup": func(tr *tractor) {
			away(tr)
			tr.takeOver()
			tr.call("ashore")
			tr.Restore(tr.Backup())
		},
		"after the restore": func(tr *tractor) {
			file := undockedSinceBackup(tr)
			away(tr)
			tr.Restore(file)
			tr.takeOver()
			tr.call("ashore")
			tr.Restore(tr.Backup()) // This ends the pin, as its server's death would.
		},
		"after the backup, which the tractor heard of before it rebooted": func(tr *tractor) {
			file := undockedSinceBackup(tr)
			tr.takeOver()
			tr.awaitAshore()
			away(tr)
			tr.Restore(file)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr := y.tractor("t1")
				story(tr)
				tr.heal()
				time.Sleep(time.Minute)
				require.True(t, tr.Status().Online)
				require.False(t, tr.Status().Holds)
				tr.undock()
				tr.awaitHolding()
			})
		})
	}
}
