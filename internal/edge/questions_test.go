package edge_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
)

// A radio counts a reply as one call, a timeout as 10, and a returned reply as 100.
var (
	radioWait = tessel.Command(radio, "wait", func(d *tessel.Decision, _ int, _ tessel.None) error {
		q := d.AnswerLater()
		radioOver.Schedule(d, "over "+q.From, d.Now().Add(6*time.Second), q)
		return nil
	})
	radioOver *tessel.CommandType[tessel.Question, tessel.None]
	radioAsk  = tessel.Command(radio, "ask", func(d *tessel.Decision, _ int, q radioQuestion) error {
		radioWait.Ask(d, q.To, tessel.None{}, q.Within)
		return nil
	})
	radioCount = tessel.CommandWithReply(radio, "count", func(_ *tessel.Decision, calls int, _ tessel.None) (int, error) { return calls, nil })
)

type radioQuestion struct {
	To     string
	Within time.Duration
}

func init() {
	counted := tessel.Event(radio, "counted", func(calls *int, more int) { *calls += more })
	radioOver = tessel.Command(radio, "over", func(d *tessel.Decision, _ int, q tessel.Question) error {
		radioWait.Answer(d, q, tessel.None{})
		return nil
	})
	tessel.OnAnswer(radio, radioWait, func(d *tessel.Decision, _ int, a tessel.Answer[tessel.None, tessel.None]) {
		counted.Record(d, map[bool]int{false: 1, true: 10}[a.TimedOut])
	})
	tessel.OnReturned(radio, radioWait, func(d *tessel.Decision, _ int, _ tessel.Returned[tessel.None]) { counted.Record(d, 100) })
}

const craneRadio = "yard/radio/crane"

func (tr *tractor) askRadio(via tessel.Sender, from, to string, within time.Duration) {
	_, _, err := radioAsk.Send(tr.ctx, via, from, radioQuestion{to, within})
	require.NoError(tr.T, err)
	time.Sleep(2 * time.Second)
}

func TestATractorAnswersAnyoneOfflineButAsksOnlyWhereItsCredentialAllows(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.radioTractor("")
		_, _, err := radioAsk.Send(y.ctx, tr, tr.subject, radioQuestion{craneRadio, time.Hour})
		require.ErrorContains(t, err, "--send-to")
		tr.askRadio(y.client, craneRadio, tr.subject, time.Hour)
		tr.askRadio(y.client, "yard/radio/hasty", tr.subject, time.Second)
		tr.goOffline()
		own, err := tr.onBoard().API().Describe(y.ctx, &tesselv1.DescribeRequest{Subject: tr.subject, Provisional: true})
		require.NoError(t, err)
		require.Equal(t, craneRadio, own.Unanswered[0].Subject)
		time.Sleep(8 * time.Second)
		tr.heal()
		y.await("the replies have their ends", func() bool { return y.callsHeardBy(tr.subject) > 0 })
		require.Equal(t, []int{1, 100}, []int{y.callsHeardBy(craneRadio), y.callsHeardBy(tr.subject)})
	}, withTLS, withRadios)
}

func TestAQuestionTimesOutOnBoardAndItsReplyThenReturns(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.radioTractor(craneRadio)
		tr.goOffline()
		tr.askRadio(tr, tr.subject, craneRadio, time.Second)
		calls, _, err := radioCount.Send(y.ctx, tr, tr.subject, tessel.None{})
		require.NoError(t, err)
		require.Equal(t, 10, calls)

		tr.heal()
		y.await("the reply returns", func() bool { return y.callsHeardBy(craneRadio) > 0 })
		require.Equal(t, []int{100, 10}, []int{y.callsHeardBy(craneRadio), y.callsHeardBy(tr.subject)})
		require.Zero(t, tr.describe().RejectedCount)
	}, withTLS, withRadios)
}

func TestATakeoverUndoesATimeoutOnBoardAndTheQuestionEndsAshore(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.radioTractor(craneRadio)
		tr.askRadio(tr, tr.subject, craneRadio, 10*time.Second)
		tr.goOffline()
		time.Sleep(12 * time.Second)
		tr.takeOver()
		tr.heal()
		y.await("the timeout is rejected", func() bool { return tr.describe().RejectedCount > 0 })
		require.Equal(t, []int{0, 1}, []int{y.callsHeardBy(craneRadio), y.callsHeardBy(tr.subject)})
	}, withTLS, withRadios)
}

// A reply now has leaps, which its return must name for the replier's shard to know its step.
func TestRepliesReturnFromAndToATractorWithNoRulingAfterAnAbandonment(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.radioTractor(craneRadio)
		y.loseWhatFollows(func() {})
		tr.awaitHolding()
		tr.askRadio(y.client, tr.subject, craneRadio, time.Second)
		tr.askRadio(y.client, craneRadio, tr.subject, time.Second)
		y.await("both replies return", func() bool { return y.callsHeardBy(craneRadio) == 110 && y.callsHeardBy(tr.subject) == 110 })
		require.True(t, tr.Status().Holds)
		require.Zero(t, tr.describe().RejectedCount)
	}, withTLS, withRadios)
}
