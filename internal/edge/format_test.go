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

func TestATractorHearsOfAFinishAtOnceAndRemembersItOffline(t *testing.T) {
	t.Skip("needs a feature of format 7")
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		call := &tesselv1.Call{Target: "crane", Destination: "north", Data: []byte("lift")}
		_, err := tr.Send(y.ctx, tr.request("early", call))
		require.ErrorContains(t, err, "upgrade finish")

		y.Finish()
		time.Sleep(100 * time.Millisecond)
		tr.record(tesselv1.Status_SAVED, "linked", call)

		tr.goOffline()
		tr.reboot()
		id := tr.record(tesselv1.Status_PROVISIONAL, "offline", call).Commitments[0]
		tr.heal()
		require.Equal(t, "north", tr.awaitState(id, fulfilled).Promise.Destination)
	}, func(y *yard) { y.Unfinished() })
}

func TestASiteRestoredToBeforeItsFinishListsATractorsNewerSteps(t *testing.T) {
	t.Skip("needs a feature of format 7")
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.record(tesselv1.Status_SAVED, "before")
		file := y.Backup()
		y.Finish()
		time.Sleep(time.Second)
		tr.released("put off")
		tr.goOffline()
		tr.record(tesselv1.Status_PROVISIONAL, "plain")
		tr.record(tesselv1.Status_PROVISIONAL, "named", &tesselv1.Call{Target: "crane", Destination: "north", Data: []byte("named")})
		time.Sleep(time.Minute)
		y.Restore(file)
		tr.heal()
		tr.awaitHolding()
		require.Equal(t, []string{"plain", "named"}, tr.rejectedEvents())

		_, err := tr.Send(y.ctx, tr.request("again", &tesselv1.Call{Target: "crane", Destination: "north"}))
		require.ErrorContains(t, err, "upgrade finish", "the new chain has the site's format")
		tr.record(tesselv1.Status_SAVED, "after")
		require.Equal(t, []string{"before", "after"}, tr.events())
	}, func(y *yard) { y.Unfinished() })
}

func TestARetryOnATractorThatMissedTheFinishUsesUpNoQueuedRequest(t *testing.T) {
	t.Skip("needs a feature of format 7")
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.goOffline()
		y.Finish()
		request := tr.request("queued", &tesselv1.Call{Target: "crane", Destination: "north", Data: []byte("lift")})
		request.QueueSeconds = 600
		receipt, err := y.client.Send(y.ctx, request)
		require.NoError(t, err)
		require.Equal(t, tesselv1.Status_QUEUED, receipt.Status)

		receipt, _ = tr.Send(y.ctx, request)
		require.True(t, receipt.Refusal.Retryable(), receipt)
		tr.heal()
		y.await("it has run", func() bool { return len(tr.events()) > 0 })
		require.Equal(t, []string{"queued"}, tr.events())
	}, func(y *yard) { y.Unfinished() })
}
