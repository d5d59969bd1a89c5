package edge_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

const briefSpan = 20 * time.Second

// inALaneAtWork has a tractor go offline with a drive that is accepted.
func inALaneAtWork(t *testing.T, test func(t *testing.T, tr *tractor, id, token string)) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		id, token := tr.accepted("to the crane", "")
		tr.awaitHolding().cut()
		test(t, tr, id, token)
	}, func(y *yard) { y.reportWithin = briefSpan })
}

func TestWordThatWaitedInTheInboxCountsFromWhenItWasLastGiven(t *testing.T) {
	for _, want := range []tesselv1.CommitmentState{inDoubt, open} {
		t.Run(want.String(), func(t *testing.T) {
			inALaneAtWork(t, func(t *testing.T, tr *tractor, id, token string) {
				tr.told(tr.client.ReportWorking(tr.ctx, token, ""))
				if tr.awaitState(id, inDoubt); want == open {
					tr.told(tr.client.ReportWorking(tr.ctx, token, ""))
				}
				tr.heal()
				tr.await("the inbox is empty", func() bool { return len(tr.describe().Inbox) == 0 })
				time.Sleep(time.Second)
				c := tr.commitment(id)
				require.Equal(t, want, c.State)
				require.Equal(t, want == open, c.Acceptance.ReportBy.AsTime().After(time.Now()))
			})
		})
	}
}

func TestAServerGivesWordThatWaitedInTheInboxAWholeSpan(t *testing.T) {
	inALaneAtWork(t, func(t *testing.T, tr *tractor, id, token string) {
		tr.told(tr.client.ReportWorking(tr.ctx, token, "half way"))
		time.Sleep(briefSpan / 2)
		takenOver := time.Now()
		tr.takeOver()
		tr.await("a server records it", func() bool { return tr.commitment(id).Acceptance.Reason == "half way" })
		tr.awaitState(id, inDoubt)
		require.GreaterOrEqual(t, time.Since(takenOver), briefSpan)
	})
}

func TestAnUnnamedRulingIsRefusedThoughOnlyTheShardKnewOfTheFirstDoubt(t *testing.T) {
	for _, where := range []string{"on board", "at a server"} {
		t.Run(where, func(t *testing.T) {
			inALaneAtWork(t, func(t *testing.T, tr *tractor, id, token string) {
				to := tr.client
				if tr.awaitState(id, inDoubt); where == "on board" {
					to = tr.onBoard()
				}
				tr.told(to.ReportWorking(tr.ctx, token, ""))
				tr.heal()
				tr.awaitState(id, open)
				ruling := &tesselv1.ResolveCommitmentRequest{Subject: tr.subject, Id: id, State: cancelled, By: "kim", Reason: "never set off"}
				second := tr.awaitState(id, inDoubt)
				_, err := tr.client.API().ResolveCommitment(tr.ctx, ruling)
				require.True(t, refusal.Is(err, refusal.WrongState), err)
				ruling.ReportBy = second.Acceptance.ReportBy
				_, err = tr.client.API().ResolveCommitment(tr.ctx, ruling)
				require.NoError(t, err)
			})
		})
	}
}

func TestACommitmentShowsTheEndingThatWaitsForItsTractor(t *testing.T) {
	inALaneAtWork(t, func(t *testing.T, tr *tractor, id, token string) {
		require.Nil(t, tr.commitment(id).Wait)
		require.True(t, tr.told(tr.client.ReportDone(tr.ctx, token, nil)).Pending)
		for _, c := range []*tesselv1.Commitment{tr.commitment(id), tr.describe().Owes[0]} {
			require.Contains(t, c.Wait.GetReason(), "reported it done")
			require.Equal(t, "t1", c.Wait.Host)
		}
		tr.heal()
		require.Nil(t, tr.awaitState(id, fulfilled).Wait)
	})
}
