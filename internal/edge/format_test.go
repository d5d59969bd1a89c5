package edge_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

func TestATractorShowsAHandedBackCommitmentAsItsShardDoes(t *testing.T) {
	inYard(t, 22, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		id := tr.released("lift")
		tr.takeOver()
		y.await("it is handed back", func() bool { return tr.commitment(id).GetHandedBack() })
		tr.undock()
		tr.awaitHolding()
		y.await("it is released again", func() bool { return tr.commitment(id).GetRelease() != nil })
		onBoard, err := tr.ownAPI().Describe(y.ctx, &tesselv1.DescribeRequest{Subject: tr.subject, Provisional: true})
		require.NoError(t, err)
		require.True(t, onBoard.Owes[0].HandedBack)
	})
}

// recordAfterAReboot has the tractor record a step whose time it cannot know, which only format 7 can say.
func (tr *tractor) recordAfterAReboot(id string) {
	tr.goOffline()
	tr.reboot()
	tr.record(tesselv1.Status_PROVISIONAL, id)
}

func (tr *tractor) lastEntryIsUndated() bool {
	tr.heal()
	after := tr.awaitHolding().describe().Position - 1
	page, err := tr.client.API().ReadJournal(tr.ctx, &tesselv1.ReadJournalRequest{Subject: tr.subject, After: after, AnyHistory: true})
	require.NoError(tr.T, err)
	return page.Entries[0].Entry.Undated != nil
}

func TestATractorHearsOfAFinishAtOnceAndRemembersItOffline(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.recordAfterAReboot("early")
		require.False(t, tr.lastEntryIsUndated())

		y.Finish()
		time.Sleep(100 * time.Millisecond)
		tr.recordAfterAReboot("offline")
		require.True(t, tr.lastEntryIsUndated())
	}, func(y *yard) { y.Unfinished() })
}

func TestASiteRestoredToBeforeItsFinishListsATractorsNewerSteps(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.record(tesselv1.Status_SAVED, "before")
		file := y.Backup()
		y.Finish()
		time.Sleep(time.Second)
		tr.released("put off")
		tr.goOffline()
		tr.record(tesselv1.Status_PROVISIONAL, "plain")
		tr.recordAfterAReboot("undated")
		time.Sleep(time.Minute)
		y.Restore(file)
		tr.heal()
		tr.awaitHolding()
		require.Equal(t, []string{"plain", "undated"}, tr.rejectedEvents())

		tr.recordAfterAReboot("after")
		require.False(t, tr.lastEntryIsUndated(), "the new chain has the site's format")
		require.Equal(t, []string{"before", "after"}, tr.events())
	}, func(y *yard) { y.Unfinished() })
}
