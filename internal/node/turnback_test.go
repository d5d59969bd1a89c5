package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

// The plain message shows what an abandonment of its receiver's servers does not lose.
func TestAReplyThatARetiredAskerTurnedBackOutlastsAnAbandonment(t *testing.T) {
	longtest.Only(t)
	withClerks(t, nil, func(t *testing.T, east, west *clerksSite) {
		east.write(memo{westClerk, "later", time.Second})
		require.Equal(t, []string{"later: timeout"}, east.notes())
		westward := west.Servers()
		east.write(memo{eastClerk, "last", 0})
		time.Sleep(time.Second)

		// The reply is on all three disks, and its return on two.
		eastward := east.Servers()
		east.Kill(eastward...)
		west.write(memo{Text: "T-17"})
		time.Sleep(time.Second)
		west.Kill(westward[0])
		east.Start(eastward...)
		time.Sleep(10 * time.Second)
		const other = "east/clerk/c"
		(&clerksSite{Site: east.Site, clerk: other, client: east.client}).write(memo{westClerk, "plain", 0})
		want := []string{"later", "T-17 returned as retired", "plain"}
		require.Equal(t, want, west.notes())

		west.Kill(westward[1:]...)
		west.Start(westward[0])
		awaitProblem(west.Site, "no leader")
		_, err := abandon(t, west.Site, true, westward[1:]...)
		require.NoError(t, err)
		time.Sleep(20 * time.Second)
		notes := west.notes()
		require.Contains(t, notes, "plain")
		require.ElementsMatch(t, want, notes, "the returned reply is lost")
	})
}

// retireAsking leaves the west clerk with an open question, whose asker has retired.
func retireAsking(east *clerksSite) {
	east.write(memo{westClerk, "later", time.Second})
	require.Equal(east.T, []string{"later: timeout"}, east.notes())
	east.write(memo{eastClerk, "last", 0})
	time.Sleep(time.Second)
}

// replyUnheard returns a backup that has the west clerk's reply, and not its return.
func replyUnheard(east, west *clerksSite) (restore func()) {
	eastward := east.Servers()
	east.Kill(eastward...)
	west.write(memo{Text: "T-17"})
	restore = west.backUp()
	east.Start(eastward...)
	time.Sleep(10 * time.Second)
	return restore
}

func (s *clerksSite) backUp() (restore func()) {
	backup := s.Backup()
	return func() {
		s.Restore(backup)
		s.client = s.Client()
		time.Sleep(5 * time.Second)
	}
}

// crowdOut sends so much from the east clerk's shard that it keeps no earlier delivery.
func crowdOut(east *clerksSite) {
	neighbour := *east
	for neighbour.clerk += "x"; subject.Shard(neighbour.clerk, nodetest.Shards) != subject.Shard(eastClerk, nodetest.Shards); {
		neighbour.clerk += "x"
	}
	for i := range 5 {
		neighbour.write(memo{fmt.Sprint("west/clerk/filler-", i), strings.Repeat("x", 900<<10), 0})
	}
	time.Sleep(5 * time.Second)
	require.Zero(east.T, neighbour.describe().UndeliveredCount)
}

func (s *clerksSite) held() *tesselv1.Parked {
	parked := s.describe().Parked
	require.Len(s.T, parked, 1)
	require.True(s.T, refusal.Is(parked[0].Failure, refusal.MayRepeat))
	return parked[0]
}

var returnedOnce = []string{"later", "T-17 returned as retired"}

func TestAReturnThatIsNoLongerKeptOutlastsRestoresOfItsReceiverAndOfBothSites(t *testing.T) {
	longtest.Only(t)
	withClerks(t, nil, func(t *testing.T, east, west *clerksSite) {
		retireAsking(east)
		restoreWest := replyUnheard(east, west)
		crowdOut(east)
		restoreEast := east.backUp()
		for _, restore := range []func(){restoreWest, restoreEast, restoreWest} {
			restore()
			require.Equal(t, returnedOnce, west.notes())
			d := west.describe()
			require.Zero(t, d.ParkedCount)
			require.True(t, slices.ContainsFunc(d.Recent, func(e *tesselv1.JournalEntry) bool { return e.Entry.EchoMs > 0 }))
		}
	})
}

func TestTheReturnOfAReplyThatARestoreLostAwaitsARuling(t *testing.T) {
	longtest.Only(t)
	withClerks(t, nil, func(t *testing.T, east, west *clerksSite) {
		retireAsking(east)
		restore := west.backUp()
		west.write(memo{Text: "T-17"})
		require.Equal(t, returnedOnce, west.notes())
		restore()
		require.Equal(t, []string{"later"}, west.notes())
		require.Contains(t, west.held().Failure.Reason, "a reply whose step may have been lost")
	})
}

func TestAReplyThatARestoredAskerTurnsBackAgainAwaitsARuling(t *testing.T) {
	longtest.Only(t)
	withClerks(t, nil, func(t *testing.T, east, west *clerksSite) {
		retireAsking(east)
		restore := east.backUp()
		west.write(memo{Text: "T-17"})
		require.Equal(t, returnedOnce, west.notes())
		restore()
		require.Equal(t, returnedOnce, west.notes())
		_, err := west.client.API().RetryParked(t.Context(), &tesselv1.RetryParkedRequest{Subject: westClerk, Id: west.held().Id})
		require.NoError(t, err)
		require.Len(t, west.notes(), len(returnedOnce)+1, "the operator has the last word")
	})
}

// retry rules that the one item which is held is to run.
func (s *clerksSite) retry() {
	_, err := s.client.API().RetryParked(s.T.Context(), &tesselv1.RetryParkedRequest{Subject: s.clerk, Id: s.held().Id})
	require.NoError(s.T, err)
}

func TestALateReplyReturnsOnlyToASubjectThatStillHasItsStep(t *testing.T) {
	longtest.Only(t)
	withClerks(t, nil, func(t *testing.T, east, west *clerksSite) {
		east.write(memo{westClerk, "later", time.Second})
		require.Equal(t, []string{"later: timeout"}, east.notes())
		withoutReply := west.backUp()
		withReply := replyUnheard(east, west)
		want := []string{"later", "T-17 returned as late"}
		require.Equal(t, want, west.notes())
		crowdOut(east) // The return is sent again from the journal.

		withReply()
		require.Equal(t, want, west.notes())
		require.Zero(t, west.describe().ParkedCount)

		withoutReply()
		require.Equal(t, []string{"later"}, west.notes(), "it frees what it has not granted")
		require.Contains(t, west.held().Failure.Reason, "a reply whose step may have been lost")
	})
}

// The lost steps sent the asker a plain message. So the reply looks like a repeat, and is none.
func TestARetiredAskerReturnsAPossibleRepeatForARuling(t *testing.T) {
	longtest.Only(t)
	withClerks(t, nil, func(t *testing.T, east, west *clerksSite) {
		restore := west.backUp()
		west.write(memo{eastClerk, "lost", 0})
		require.Equal(t, []string{"lost"}, east.notes())
		westward := west.Servers()
		west.Kill(westward...)
		east.write(memo{westClerk, "first", time.Second})
		require.Equal(t, []string{"lost", "first: timeout"}, east.notes())
		east.write(memo{eastClerk, "last", 0})
		time.Sleep(time.Second)

		restore()
		require.Equal(t, []string{"first"}, west.notes())
		require.Contains(t, west.held().Failure.Reason, "a reply that its asker may have had before")
		west.retry()
		require.Equal(t, []string{"first", "seen returned as retired"}, west.notes())
	})
}
