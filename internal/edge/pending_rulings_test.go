package edge_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// ruleInALane rules on the doubt that the site shows while the tractor is away.
func (tr *tractor) ruleInALane(id string, state tesselv1.CommitmentState) {
	tr.awaitState(id, inDoubt)
	decided, err := tr.client.API().ResolveCommitment(tr.ctx, &tesselv1.ResolveCommitmentRequest{Subject: tr.subject, Id: id, State: state, By: "kim", Reason: "I looked"})
	require.NoError(tr.T, err)
	require.True(tr.T, decided.Pending)
}

func (tr *tractor) warnsOfAContradiction() bool { return strings.Contains(tr.warnings(), "contradict") }

func TestAPendingRulingThatATractorSettledOtherwiseShows(t *testing.T) {
	for _, ruled := range []tesselv1.CommitmentState{cancelled, fulfilled} {
		t.Run(ruled.String(), func(t *testing.T) {
			inALaneAtWork(t, func(t *testing.T, tr *tractor, id, token string) {
				tr.ruleInALane(id, ruled)
				tr.told(tr.onBoard().ReportDone(tr.ctx, token, nil))
				tr.heal()
				c := tr.awaitState(id, fulfilled)
				if ruled == fulfilled {
					require.Nil(t, c.Contradiction)
					return
				}
				require.Equal(t, "kim", c.Contradiction.GetBy())
				tr.await("the status warns", tr.warnsOfAContradiction)
				require.Zero(t, tr.awaitHolding().describe().RejectedCount)
			})
		})
	}
}

func TestARulingThatCancelsWorkReportedOnBoardShows(t *testing.T) {
	for name, silence := range map[string]time.Duration{"at work": 0, "silent again": 2 * briefSpan} {
		t.Run(name, func(t *testing.T) {
			inALaneAtWork(t, func(t *testing.T, tr *tractor, id, token string) {
				tr.awaitState(id, inDoubt)
				cab := tr.onBoard()
				tr.told(cab.ReportWorking(tr.ctx, token, ""))
				tr.ruleInALane(id, cancelled)
				time.Sleep(silence)
				tr.heal()
				require.Equal(t, open, tr.awaitState(id, cancelled).Contradiction.GetState())
				tr.await("the status warns", tr.warnsOfAContradiction)

				_, err := tr.client.API().ResolveCommitment(tr.ctx, &tesselv1.ResolveCommitmentRequest{
					Subject: tr.subject, Id: id, State: cancelled, By: "kim", Reason: "it has stopped", DismissContradiction: true,
				})
				require.NoError(t, err)
				tr.await("the warning ends", func() bool { return !tr.warnsOfAContradiction() })
				tr.refusalOf(tr.client.ReportDone(tr.ctx, token, nil))
				tr.await("its end shows", func() bool { return tr.commitment(id).Contradiction.GetState() == fulfilled })
				tr.await("the status warns again", tr.warnsOfAContradiction)
			})
		})
	}
}

func TestARulingThatATractorAppliesToSilentWorkRaisesNoWarning(t *testing.T) {
	inALaneAtWork(t, func(t *testing.T, tr *tractor, id, _ string) {
		tr.ruleInALane(id, cancelled)
		tr.heal()
		require.Nil(t, tr.awaitState(id, cancelled).Contradiction)
	})
}

func TestARulingThatCancelsWorkReportedOnBoardShowsAfterATakeover(t *testing.T) {
	for name, silence := range map[string]time.Duration{"at work": 0, "silent again": 2 * briefSpan} {
		t.Run(name, func(t *testing.T) {
			inALaneAtWork(t, func(t *testing.T, tr *tractor, id, token string) {
				tr.awaitState(id, inDoubt)
				tr.told(tr.onBoard().ReportWorking(tr.ctx, token, ""))
				tr.ruleInALane(id, cancelled)
				tr.takeOver()
				require.Nil(t, tr.awaitState(id, cancelled).Contradiction)
				time.Sleep(silence)
				tr.heal()
				tr.await("the status warns", tr.warnsOfAContradiction)
				require.Equal(t, open, tr.commitment(id).Contradiction.GetState())
				tr.told(tr.client.ReportFailed(tr.ctx, token, "stuck"))
				require.Nil(t, tr.commitment(id).Contradiction)
			})
		})
	}
}

func TestARulingThatAFailureOnBoardAgreesWithRaisesNoWarningAfterATakeover(t *testing.T) {
	inALaneAtWork(t, func(t *testing.T, tr *tractor, id, token string) {
		tr.awaitState(id, inDoubt)
		tr.told(tr.onBoard().ReportWorking(tr.ctx, token, ""))
		tr.told(tr.onBoard().ReportFailed(tr.ctx, token, "stuck"))
		tr.ruleInALane(id, cancelled)
		tr.takeOver()
		tr.awaitState(id, cancelled)
		tr.heal()
		tr.await("its steps are rejected", func() bool { return tr.describe().RejectedCount > 0 })
		time.Sleep(time.Minute)
		require.Nil(t, tr.commitment(id).Contradiction)
		require.False(t, tr.warnsOfAContradiction())
	})
}
