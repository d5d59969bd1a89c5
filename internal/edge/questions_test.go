package edge_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
)

// A radio counts a reply as one call, and a timeout as two.
var (
	radioAnswered = tessel.OnAnswer(radio, "answered", func(d *tessel.Decision, _ int, a tessel.Answer[tessel.None, tessel.None]) {
		if radioCalled.Record(d, tessel.None{}); a.TimedOut {
			radioCalled.Record(d, tessel.None{})
		}
	})
	radioAsk = tessel.Command(radio, "ask", func(d *tessel.Decision, _ int, to string) error {
		radioHear.Ask(d, to, tessel.None{}, radioAnswered, 10*time.Second)
		return nil
	})
	radioCount = tessel.CommandWithReply(radio, "count", func(_ *tessel.Decision, calls int, _ tessel.None) (int, error) { return calls, nil })
)

func TestATractorAnswersAnyoneButAsksOnlyWhereItsCredentialAllows(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		const crane = "yard/radio/crane"
		tr := y.radioTractor("")
		_, _, err := radioAsk.Send(y.ctx, tr, tr.subject, crane)
		require.ErrorContains(t, err, "--send-to")
		_, _, err = radioAsk.Send(y.ctx, y.client, crane, tr.subject)
		require.NoError(t, err)
		time.Sleep(20 * time.Second)
		require.Equal(t, 1, y.callsHeardBy(crane))
	}, withTLS, withRadios)
}

func TestAQuestionTimesOutOnBoardAndItsAnswerIsThenDropped(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		const crane = "yard/radio/crane"
		tr := y.radioTractor(crane)
		tr.goOffline()
		_, _, err := radioAsk.Send(y.ctx, tr, tr.subject, crane)
		require.NoError(t, err)
		time.Sleep(15 * time.Second)
		calls, _, err := radioCount.Send(y.ctx, tr, tr.subject, tessel.None{})
		require.NoError(t, err)
		require.Equal(t, 2, calls)

		tr.heal()
		time.Sleep(time.Minute)
		require.Equal(t, 1, y.callsHeardBy(crane))
		require.Equal(t, 2, y.callsHeardBy(tr.subject))
		require.Zero(t, tr.describe().InboxCount)
		require.Zero(t, tr.describe().RejectedCount)
	}, withTLS, withRadios)
}
