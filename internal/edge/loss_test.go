package edge_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

func afterEachLoss(t *testing.T, test func(t *testing.T, y *yard, lose func(work func()))) {
	for name, lose := range map[string]func(*yard, func()){
		"an abandonment": (*yard).loseWhatFollows,
		"a restore": func(y *yard, work func()) {
			file := y.Backup()
			work()
			y.Restore(file)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inYard(t, 1, func(t *testing.T, y *yard) { test(t, y, func(work func()) { lose(y, work) }) })
		})
	}
}

// undated is a request as a caller sends it that knows nothing of dates.
func (tr *tractor) undated(id string, calls ...*tesselv1.Call) *tesselv1.SendRequest {
	request := tr.request(id, calls...)
	request.FirstSentUnixMs = 0
	return request
}

func TestATractorRunsNoUndatedRetryOfWhatALostServerRan(t *testing.T) {
	afterEachLoss(t, func(t *testing.T, y *yard, lose func(func())) {
		tr := y.tractor("t1")
		order := tr.undated("order", &tesselv1.Call{Target: "crane", Data: []byte("box")})
		tr.dock()
		tr.awaitAshore()
		lose(func() {
			_, err := y.client.Send(y.ctx, order)
			require.NoError(t, err)
			y.await("a server has lifted", func() bool { return y.crane.started("box") == 1 })
		})
		time.Sleep(10 * time.Second)
		requireRefused := func() {
			t.Helper()
			_, err := tr.Send(y.ctx, order)
			require.True(t, refusal.Is(err, refusal.NeedsDate), err)
			_, err = tr.ownAPI().Send(y.ctx, order)
			require.ErrorContains(t, err, "needs_date")
		}
		requireRefused()
		tr.undock()
		tr.awaitHolding()
		requireRefused()
		ahead := tr.undated("ahead")
		ahead.FirstSentUnixMs = time.Now().Add(time.Hour).UnixMilli()
		_, err := tr.Send(y.ctx, ahead)
		require.True(t, refusal.Is(err, refusal.FutureDate), err)

		tr.goOffline()
		tr.reboot()
		requireRefused()
		ahead.FirstSentUnixMs = time.Now().UnixMilli()
		unnamed := tr.undated("unnamed")
		unnamed.RequestId = ""
		for _, request := range []*tesselv1.SendRequest{ahead, unnamed} {
			_, err = tr.Send(y.ctx, request)
			require.NoError(t, err)
		}
		_, err = tr.onBoard().Send(y.ctx, unnamed)
		require.NoError(t, err)
		require.Equal(t, 1, y.crane.started("box"))

		tr.heal()
		y.AllowUndated()
		y.await("the tractor has heard that", func() bool {
			_, err := tr.Send(y.ctx, tr.undated("allowed"))
			return err == nil
		})
	})
}

func TestALossStaysOpenWhileATractorMayHaveALostRelease(t *testing.T) {
	for name, end := range map[string]func(*tractor){
		"it links": func(tr *tractor) { tr.heal() },
		"it is declared stopped": func(tr *tractor) {
			tr.takeOver()
			require.NotEmpty(tr.T, tr.Loss().AwaitedTractors, "a plain takeover stops nothing")
			_, err := tr.client.Admin().TakeOverSubject(tr.ctx, &tesselv1.TakeOverSubjectRequest{Subject: tr.subject, To: "yard3", Stopped: true})
			require.NoError(tr.T, err)
		},
		"its lease lapses": func(tr *tractor) {
			time.Sleep(time.Duration(tr.Loss().AwaitedTractors[0].LeaseMs) * time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			afterEachLoss(t, func(t *testing.T, y *yard, lose func(func())) {
				tr := y.park("t1")
				tr.lease = 2 * time.Minute
				tr.start().awaitHolding()
				lose(tr.cut)
				time.Sleep(5 * time.Second)
				loss := y.Loss()
				require.Len(t, loss.AwaitedTractors, 1)
				require.Equal(t, []string{"t1", tr.subject}, []string{loss.AwaitedTractors[0].Name, loss.AwaitedTractors[0].Subject})
				_, err := y.client.Admin().CloseLoss(y.ctx, &tesselv1.CloseLossRequest{LossUnixMs: loss.UnixMs, NoKeysMissing: true, By: "ops", Reason: "too soon"})
				require.ErrorContains(t, err, "may still act under a lost release")
				end(tr)
				y.CloseLoss()
				require.Empty(t, y.Loss().OpenShards)
			})
		})
	}
}

// The tractor's own step is rejected, and only lost steps used its key.
func TestAKeyThatARejectedStaleStepChoseIsLiftedOnce(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr, lift := y.tractor("t1"), &tesselv1.Call{Target: "crane", Data: []byte("box"), Key: "box"}
		tr.goOffline()
		tr.record(tesselv1.Status_PROVISIONAL, "order", lift)
		tr.takeOver()
		y.loseWhatFollows(func() {
			tr.call("order", lift)
			y.await("a server has lifted", func() bool { return y.crane.started("box") == 1 })
		})
		tr.heal()
		y.await("its step is rejected", func() bool { return tr.describe().RejectedCount > 0 && tr.Status().Backlog == 0 })
		again := tr.call("under a new id", lift).Commitments[0]
		time.Sleep(time.Minute)
		y.CloseLoss("yard/k/box")
		tr.awaitState(again, cancelled)
		require.Equal(t, 1, y.crane.started("box"))
	})
}
