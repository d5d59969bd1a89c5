package edge_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

func (tr *tractor) relabel(via *client.Client, labels map[string]string, due *tesselv1.Due) error {
	_, err := via.Send(tr.ctx, &tesselv1.SendRequest{Subject: tr.subject, Command: "append.proto", Data: pb.Encode(&tesselv1.Append{Labels: labels, Due: due})})
	return err
}

func (y *yard) lateOf(label string) (ids []string) {
	page, err := y.client.API().ListSubjects(y.ctx, &tesselv1.ListSubjectsRequest{Labels: []string{label}, Late: true})
	require.NoError(y.T, err)
	for _, s := range page.Subjects {
		ids = append(ids, s.Subject)
	}
	return ids
}

func TestATractorLabelsItsSubjectOfflineWithinTheSameBound(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr, ashore := y.park("t1"), map[string]string{}
		for i := range limits.Labels - 1 {
			ashore[fmt.Sprint("l", i)] = "v"
		}
		require.NoError(t, tr.relabel(y.client, ashore, nil))
		tr.start().awaitHolding().goOffline()
		due := &tesselv1.Due{By: timestamppb.Now(), Reason: "to the crane"}
		require.NoError(t, tr.relabel(tr.onBoard(), map[string]string{"vessel": "aurora"}, due))
		tr.reboot()
		cab := tr.onBoard()
		require.True(t, refusal.Is(tr.relabel(cab, map[string]string{"one": "more"}, nil), refusal.TooLarge))
		own, err := cab.API().Describe(tr.ctx, &tesselv1.DescribeRequest{Subject: tr.subject, Provisional: true})
		require.NoError(t, err)
		require.Equal(t, []string{"aurora", due.Reason}, []string{own.Labels["vessel"], own.Due.GetReason()})
		require.Empty(t, y.lateOf("vessel=aurora"))

		tr.heal()
		require.Zero(t, tr.awaitHolding().describe().RejectedCount)
		require.Equal(t, []string{tr.subject}, y.lateOf("vessel=aurora"))
		tr.dock()
		tr.awaitAshore()
		require.Equal(t, []string{tr.subject}, y.lateOf("l0=v"))

		tr.undock()
		tr.awaitHolding().goOffline()
		require.NoError(t, tr.relabel(cab, map[string]string{"vessel": "rejected"}, new(tesselv1.Due)))
		tr.takeOver()
		tr.heal()
		y.await("the step is rejected", func() bool { return tr.describe().RejectedCount > 0 })
		require.Equal(t, []string{tr.subject}, y.lateOf("vessel=aurora"))
	})
}

func (tr *tractor) ruleNotStarted(id string) (*tesselv1.Decided, error) {
	tr.awaitState(id, inDoubt)
	return tr.client.API().ResolveCommitment(tr.ctx, &tesselv1.ResolveCommitmentRequest{Subject: tr.subject, Id: id, State: cancelled, NotStarted: true, By: "kim", Reason: "it never came"})
}

func TestAnyReportContradictsARulingThatWorkNeverStarted(t *testing.T) {
	for _, outcome := range []tesselv1.ReportCommitmentRequest_Outcome{tesselv1.ReportCommitmentRequest_DONE, tesselv1.ReportCommitmentRequest_FAILED, tesselv1.ReportCommitmentRequest_WORKING} {
		for _, where := range []string{"ashore", "behind the ruling", "on board"} {
			t.Run(fmt.Sprint(outcome, " ", where), func(t *testing.T) {
				inYard(t, 1, func(t *testing.T, y *yard) {
					tr, via := y.park("t1"), y.client
					if where != "ashore" {
						tr.start().awaitHolding()
					}
					id, token := tr.drive("no reply", "")
					if tr.awaitState(id, inDoubt); where == "behind the ruling" {
						tr.awaitHolding().goOffline()
					}
					decided, err := tr.ruleNotStarted(id)
					require.NoError(t, err)
					require.Equal(t, where == "behind the ruling", decided.Pending)
					if where == "on board" {
						tr.awaitHolding().goOffline()
						via = tr.onBoard()
					}
					_, _ = via.API().ReportCommitment(tr.ctx, &tesselv1.ReportCommitmentRequest{Token: token, Outcome: outcome, By: "the crane"})
					tr.heal()
					y.await("the status warns", tr.warnsOfAContradiction)
					c := tr.commitment(id)
					require.Equal(t, []any{true, "the crane"}, []any{c.Settlement.NotStarted, c.Contradiction.By})
					require.Len(t, y.vehicle.calls(id), 1)
				})
			})
		}
	}
}

func TestWorkThatWasAcceptedCannotBeRuledNotStarted(t *testing.T) {
	inALaneAtWork(t, func(t *testing.T, tr *tractor, id, _ string) {
		_, err := tr.ruleNotStarted(id)
		require.ErrorContains(t, err, "did start")
	})
}

func TestARulingThatWorkNeverStartedYieldsToAReportOnBoard(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		id, token := tr.drive("no reply", "")
		tr.awaitState(id, inDoubt)
		tr.awaitHolding().goOffline()
		tr.told(tr.onBoard().ReportWorking(tr.ctx, token, ""))
		_, err := tr.ruleNotStarted(id)
		require.NoError(t, err)
		tr.heal()
		tr.awaitAccepted(id)
		time.Sleep(5 * time.Second)
		entries := tr.awaitHolding().journal()
		require.Equal(t, "kim", entries[len(entries)-1].OvertakenRulings[0].Settlement.By)
		require.Equal(t, open, tr.commitment(id).State)
	})
}

func TestATractorRecordsADiscardThatWasMadeWhileItWasOffline(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		const typo = "yrad/radio/job-1"
		tr := y.radioTractor("hear@" + typo)
		_, saved, err := radioCall.Send(y.ctx, tr, tr.subject, typo)
		require.NoError(t, err)
		tr.goOffline()
		_, _, err = radioCall.Send(y.ctx, tr, tr.subject, typo)
		require.NoError(t, err)
		request := &tesselv1.DiscardMessagesRequest{Subject: tr.subject, To: typo, Through: saved.Position, By: "kim", Reason: "a typo"}
		_, err = y.client.API().DiscardMessages(y.ctx, request)
		require.NoError(t, err)
		tr.heal()
		y.await("the journal has it", func() bool {
			return slices.ContainsFunc(tr.journal(), func(e *tesselv1.Entry) bool { return e.Discarded.GetReason() == request.Reason })
		})
		d := tr.describe()
		require.Equal(t, []uint32{1, 0}, []uint32{d.UndeliveredCount, uint32(d.RejectedCount)})
	}, withTLS, withRadios)
}
