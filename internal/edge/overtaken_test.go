package edge_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/node"
)

func (tr *tractor) overtakenRulings() (rulings []*tesselv1.OvertakenRuling) {
	for _, entry := range tr.journal() {
		rulings = append(rulings, entry.OvertakenRulings...)
	}
	return rulings
}

func TestARulingThatATractorOvertakesIsInTheJournal(t *testing.T) {
	for _, ruled := range []tesselv1.CommitmentState{cancelled, fulfilled} {
		t.Run(ruled.String(), func(t *testing.T) {
			inALaneAtWork(t, func(t *testing.T, tr *tractor, id, token string) {
				tr.ruleInALane(id, ruled)
				tr.told(tr.onBoard().ReportDone(tr.ctx, token, nil))
				tr.heal()
				tr.await("the inbox is empty", func() bool { return tr.describe().InboxCount == 0 })
				rulings := tr.overtakenRulings()
				require.Len(t, rulings, 1)
				require.Equal(t, []any{id, ruled, "kim", "I looked"}, []any{rulings[0].Commitment, rulings[0].Settlement.State, rulings[0].Settlement.By, rulings[0].Settlement.Reason})
				require.Equal(t, tesselv1.Basis_OUTSIDE_REPORT, tr.commitment(id).Settlement.Basis)
			})
		})
	}
}

func TestNoRulingIsTakenWhileAReportedEndWaits(t *testing.T) {
	inALaneAtWork(t, func(t *testing.T, tr *tractor, id, token string) {
		tr.awaitState(id, inDoubt)
		tr.heal()
		tr.await("the journal has the doubt", func() bool {
			return tr.commitment(id).State == inDoubt && tr.Status().Online && tr.describe().InboxCount == 0
		})
		tr.goOffline()
		tr.told(tr.client.ReportFailed(tr.ctx, token, "stuck"))
		_, err := tr.client.API().ResolveCommitment(tr.ctx, &tesselv1.ResolveCommitmentRequest{Subject: tr.subject, Id: id, State: fulfilled, By: "kim", Reason: "I looked"})
		require.ErrorContains(t, err, "has reported it failed")
		tr.heal()
		require.Nil(t, tr.awaitState(id, cancelled).Contradiction)
	})
}

// The tractor's report and then the ruling reach the inbox while the subject is busy. The report's step is the last.
func TestARulingIsInTheLastEntryIfWhatOvertakesItRetiresTheSubject(t *testing.T) {
	var begun, lifted, free chan struct{}
	k := tessel.Define[int]("job")
	lift := tessel.Action(k, "lift", func(d *tessel.Decision, _ int, _ tessel.Outcome[string]) { d.Retire() })
	order := tessel.Command(k, "order", func(d *tessel.Decision, _ int, box string) error {
		lift.Owe(d, box)
		return nil
	})
	dawdle := tessel.Command(k, "dawdle", func(*tessel.Decision, int, string) error {
		begun <- struct{}{}
		<-free
		return nil
	})
	job, err := k.Bind(lift.With(tessel.Performer[string]{Do: func(context.Context, tessel.Call[string]) ([]byte, error) {
		begun <- struct{}{}
		<-lifted
		return nil, nil
	}}))
	require.NoError(t, err)
	inYard(t, 1, func(t *testing.T, y *yard) {
		begun, lifted, free = make(chan struct{}), make(chan struct{}), make(chan struct{})
		tr := y.park("t1")
		tr.subject = "yard/job/t1"
		request, err := order.Request(tr.subject, "box")
		require.NoError(t, err)
		id := tr.startWith(job.Hosted()).awaitHolding().mustSend(request).Commitments[0]
		<-begun
		tr.goOffline()
		close(lifted)
		y.await("the tractor has recorded it", func() bool { return tr.Status().Backlog > 0 })
		tr.takeOver()
		y.await("the journal has the doubt", func() bool { return tr.describe().InboxCount == 0 })
		go func() { _, _, _ = dawdle.Send(y.ctx, y.client, tr.subject, "") }()
		<-begun
		tr.heal()
		y.await("the report waits", func() bool { return tr.describe().InboxCount > 0 })
		require.Equal(t, fulfilled, tr.describe().Inbox[0].GetReport().GetSettled().GetState())
		tr.ruleInALane(id, cancelled)
		close(free)
		y.await("it has retired", func() bool { return tr.describe().Retired })

		journal := tr.journal()
		last := journal[len(journal)-1]
		require.Equal(t, fulfilled, last.Commitments[0].GetSettle().GetState())
		require.Empty(t, last.Commitments[0].HandlerFailure)
		require.Len(t, last.OvertakenRulings, 1)
		require.Equal(t, "kim", last.OvertakenRulings[0].Settlement.By)
	}, func(y *yard) {
		y.Adjust = func(cfg *node.Config) { cfg.Kinds, cfg.Shards = []kind.Hosted{job.Hosted()}, 1 }
	})
}
