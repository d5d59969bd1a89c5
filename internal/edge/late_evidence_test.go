package edge_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/kind"
)

// puppet hands each call and check to the test, and waits for its answer.
type puppet struct {
	calls, checks chan question
	called        atomic.Int32
}

type question struct {
	token  string
	answer chan kind.Result
}

func (p *puppet) Do(ctx context.Context, c *tesselv1.Commitment) kind.Result {
	p.called.Add(1)
	return put(ctx, p.calls, c)
}

func (p *puppet) Check(ctx context.Context, c *tesselv1.Commitment) kind.Result {
	return put(ctx, p.checks, c)
}

func put(ctx context.Context, to chan question, c *tesselv1.Commitment) (result kind.Result) {
	q := question{commitment.TokenOf(c), make(chan kind.Result, 1)}
	select {
	case to <- q:
	case <-ctx.Done():
	}
	select {
	case result = <-q.answer:
	case <-ctx.Done():
	}
	return result
}

// withPuppet has a subject on the servers owe a drive, which a puppet performs.
func withPuppet(t *testing.T, test func(t *testing.T, job *tractor, id string, p *puppet)) {
	inPuppetsYard(t, func(t *testing.T, y *yard, p *puppet) {
		job := y.park("job")
		test(t, job, job.call("owe", &tesselv1.Call{Target: "drive"}).Commitments[0], p)
	})
}

func inPuppetsYard(t *testing.T, test func(*testing.T, *yard, *puppet), prepare ...func(*yard)) {
	var p *puppet
	inYard(t, 1, func(t *testing.T, y *yard) { test(t, y, p) }, append(prepare, func(y *yard) {
		p = &puppet{calls: make(chan question), checks: make(chan question)}
		y.driver = p
	})...)
}

func (tr *tractor) ruleCancelled(id string) {
	_, err := tr.client.API().ResolveCommitment(tr.ctx, &tesselv1.ResolveCommitmentRequest{Subject: tr.subject, Id: id, State: cancelled, By: "kim", Reason: "no order"})
	require.NoError(tr.T, err)
	tr.awaitState(id, cancelled)
}

func TestACheckThatDisprovesARulingShowsAfterAMove(t *testing.T) {
	withPuppet(t, func(_ *testing.T, job *tractor, id string, p *puppet) {
		(<-p.calls).answer <- kind.Result{}
		check := <-p.checks
		job.ruleCancelled(id)
		job.takeOver()
		job.call("on the next host")
		time.Sleep(time.Second)
		check.answer <- kind.Result{Ending: kind.Done}
		job.await("the contradiction shows", func() bool { return job.commitment(id).Contradiction != nil })
	})
}

func TestACallsAnswerThatContradictsAReportShows(t *testing.T) {
	withPuppet(t, func(_ *testing.T, job *tractor, id string, p *puppet) {
		call := <-p.calls
		job.told(job.client.ReportFailed(job.ctx, call.token, "stuck"))
		job.awaitState(id, cancelled)
		call.answer <- kind.Result{Ending: kind.Done}
		job.await("the contradiction shows", func() bool { return job.commitment(id).Contradiction != nil })
	})
}

func TestAContradictedRulingShowsInTheStatus(t *testing.T) {
	withPuppet(t, func(_ *testing.T, job *tractor, id string, p *puppet) {
		call := <-p.calls
		call.answer <- kind.Result{}
		job.awaitState(id, inDoubt)
		job.ruleCancelled(id)
		job.refusalOf(job.client.ReportDone(job.ctx, call.token, nil))
		job.await("the contradiction shows", func() bool { return job.commitment(id).Contradiction != nil })
		job.await("the status names it", func() bool {
			status, _ := job.client.Admin().GetSite(job.ctx, new(tesselv1.GetSiteRequest))
			return strings.Contains(strings.Join(status.GetWarnings(), " "), "contradict")
		})
	})
}

func TestAWaitThatIsHeardAfterATakeoverIsKept(t *testing.T) {
	withPuppet(t, func(t *testing.T, job *tractor, id string, p *puppet) {
		call := <-p.calls
		job.takeOver()
		job.awaitState(id, inDoubt)
		time.Sleep(time.Second)
		call.answer <- kind.Result{RetryAfter: 5 * time.Minute}
		(<-p.checks).answer <- kind.Result{Ending: kind.Failed}
		time.Sleep(time.Minute)
		require.EqualValues(t, 1, p.called.Load(), "it was called within the wait")
	})
}

func TestAReportOnAHarmlessActionsOnlyCallCountsAfterARepeatWasPutOff(t *testing.T) {
	inYard(t, 1, func(_ *testing.T, y *yard) {
		tr, p := y.tractor("t1"), &puppet{calls: make(chan question)}
		tr.rebootWith("coast", p)
		id := tr.record(saved, "owe", &tesselv1.Call{Target: "coast"}).Commitments[0]
		first := <-p.calls
		first.answer <- kind.Result{}
		(<-p.calls).answer <- kind.Result{Ending: kind.NotSent, RetryAfter: 5 * time.Minute}
		time.Sleep(5 * time.Second)
		y.told(y.client.ReportFailed(y.ctx, first.token, "stuck"))
		tr.awaitState(id, cancelled)
	})
}

func TestAWaitThatIsHeardOfflineOutlastsATakeover(t *testing.T) {
	for name, ending := range map[string]kind.Ending{"unknown": kind.Unknown, "put off": kind.NotSent} {
		for _, reboots := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", reboots: ", reboots), func(t *testing.T) {
				inPuppetsYard(t, func(t *testing.T, y *yard, p *puppet) {
					tr := y.tractor("t1")
					tr.call("owe", &tesselv1.Call{Target: "drive"})
					call := <-p.calls
					tr.awaitHolding().goOffline()
					call.answer <- kind.Result{Ending: ending, RetryAfter: 2 * time.Minute}
					heard := time.Now()
					if time.Sleep(time.Second); reboots {
						tr.reboot()
					}
					tr.takeOver()
					tr.heal()
					for called := false; !called; {
						select {
						case check := <-p.checks:
							check.answer <- kind.Result{Ending: kind.Failed}
						case <-p.calls:
							called = true
						}
					}
					require.GreaterOrEqual(t, time.Since(heard), 2*time.Minute-time.Second)
				})
			})
		}
	}
}

func TestManyEarlyReportsOnBoardOutlastATakeover(t *testing.T) {
	inPuppetsYard(t, func(_ *testing.T, y *yard, p *puppet) {
		tr := y.tractor("t1")
		var ids, tokens []string
		for i := range 30 {
			ids = append(ids, tr.call(fmt.Sprint(i), &tesselv1.Call{Target: "drive", Destination: fmt.Sprint("lane-", i)}).Commitments...)
			tokens = append(tokens, (<-p.calls).token)
		}
		tr.awaitHolding().goOffline()
		cab := tr.onBoard()
		for _, token := range tokens {
			y.told(cab.ReportDone(y.ctx, token, nil))
		}
		tr.takeOver()
		tr.heal()
		for _, id := range ids {
			tr.awaitState(id, fulfilled)
		}
	})
}

func TestOnlyADismissalEndsTheWarningOfAContradiction(t *testing.T) {
	withPuppet(t, func(t *testing.T, job *tractor, id string, p *puppet) {
		dismiss := func() error {
			_, err := job.client.API().ResolveCommitment(job.ctx, &tesselv1.ResolveCommitmentRequest{
				Subject: job.subject, Id: id, State: cancelled, By: "lee", Reason: "corrected", DismissContradiction: true,
			})
			return err
		}
		warned := func() bool { return strings.Contains(job.warnings(), "contradict") }
		call := <-p.calls
		call.answer <- kind.Result{}
		job.awaitState(id, inDoubt)
		require.Error(t, dismiss())
		job.ruleCancelled(id)
		job.refusalOf(job.client.ReportDone(job.ctx, call.token, nil))
		job.await("the status warns", warned)
		job.ruleCancelled(id)
		time.Sleep(20 * time.Second)
		require.True(t, warned())
		require.NoError(t, dismiss())
		job.await("the warning ends", func() bool { return !warned() })
		require.NoError(t, dismiss())
		require.NotNil(t, job.commitment(id).Contradiction)
	})
}
