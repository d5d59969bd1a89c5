package backup_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/api/lane"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// afterEachLoss runs a test for both sorts, on a finished site and on one that may still go back. lose returns once the work's steps are lost.
func afterEachLoss(t *testing.T, test func(t *testing.T, y *yard, lose func(work func()))) {
	for _, format := range []uint32{version.Current, version.Previous} {
		for name, lose := range map[string]func(*yard, func()){
			"an abandonment": (*yard).loseWhatFollows,
			"a restore": func(y *yard, work func()) {
				file := y.Backup()
				work()
				time.Sleep(10 * time.Second)
				y.Restore(file)
			},
		} {
			t.Run(fmt.Sprint(name, " in format ", format), func(t *testing.T) {
				inYard(t, func(t *testing.T, y *yard) {
					y.UnfinishedAt(format)
					test(t, y.found(), func(work func()) {
						lose(y, work)
						y.AwaitHealth()
						y.client = y.Client()
					})
				})
			})
		}
	}
}

func (y *yard) lifting(job string, options ...tessel.SendOption) *tesselv1.SendRequest {
	y.T.Helper()
	request, err := y.obey.Request(named("voice"), order{Job: job}, options...)
	require.NoError(y.T, err)
	return request
}

func (y *yard) requireRefused(code refusal.Code, request *tesselv1.SendRequest) {
	y.T.Helper()
	_, err := y.Direct(y.Server(3)).Send(y.T.Context(), request)
	require.ErrorContains(y.T, err, string(code))
}

func TestAnUndatedRetryDoesNotRunAgainAfterALoss(t *testing.T) {
	afterEachLoss(t, func(t *testing.T, y *yard, lose func(func())) {
		kept, lost, queued := y.lifting("kept", tessel.RequestID("kept")), y.lifting("lost", tessel.RequestID("lift-1")), y.lifting("queued", tessel.RequestID("lift-2"), tessel.Queue(time.Hour))
		first, err := y.client.Send(t.Context(), kept)
		require.NoError(t, err)
		stamped := y.lifting("stamped")
		lose(func() {
			for _, request := range []*tesselv1.SendRequest{lost, queued} {
				_, err := y.client.Send(t.Context(), request)
				require.NoError(t, err)
			}
			// A name that a server made, and that an HTTP caller sends back as it is.
			y.crane.setAway(true)
			stamped.AwaitSettlementMs = 1
			receipt, err := y.Direct(y.Server(1)).Send(t.Context(), stamped)
			require.NoError(t, err)
			stamped.RequestId, stamped.Sequence = receipt.RequestId, receipt.Sequence
			y.crane.setAway(false)
			y.awaitStart("stamped")
		})
		y.CloseLoss()

		for _, request := range []*tesselv1.SendRequest{lost, queued} {
			y.requireRefused(refusal.NeedsDate, request)
			_, err := y.client.Send(t.Context(), request)
			require.True(t, refusal.Is(err, refusal.NeedsDate), err)
			receipt, _ := y.client.Send(t.Context(), client.Again(request, &tesselv1.Receipt{Status: tesselv1.Status_UNKNOWN}))
			require.Equal(t, tesselv1.Status_UNKNOWN, receipt.Status)
			_, err = y.client.API().GetOutcome(t.Context(), &tesselv1.GetOutcomeRequest{Subject: request.Subject, RequestId: request.RequestId})
			require.True(t, refusal.Is(err, refusal.Superseded), err)
		}
		_, err = y.Direct(y.Server(3)).Send(t.Context(), stamped)
		require.ErrorContains(t, err, "may have run")
		_, err = y.client.Send(t.Context(), stamped)
		require.ErrorContains(t, err, "may have run")
		again, err := y.client.Send(t.Context(), kept)
		require.NoError(t, err)
		require.Equal(t, first.Position, again.Position)

		dated := y.lifting("dated", tessel.RequestID("lift-3"), tessel.FirstSent(time.Now()))
		for _, request := range []*tesselv1.SendRequest{dated, y.lifting("uuid", tessel.RequestID(lane.NewDated(time.Now()))), y.lifting("unnamed")} {
			_, err := y.client.Send(t.Context(), request)
			require.NoError(t, err)
		}
		_, err = y.Direct(y.Server(3)).Send(t.Context(), y.lifting("unnamed by HTTP"))
		require.NoError(t, err)
		y.awaitStart("unnamed by HTTP")

		y.AllowUndated()
		y.restart()
		y.send(named("voice"), order{Job: "undated"}, tessel.RequestID("lift-4"))
		y.awaitStart("undated")
		y.requireNoRepeat()

		lose(func() {})
		y.requireRefused(refusal.NeedsDate, y.lifting("after another", tessel.RequestID("lift-5")))
		y.shiftClocks(25 * time.Hour)
		y.restart()
		require.Zero(t, y.Loss().NeedsDatesUntilUnixMs)
		y.send(named("voice"), order{Job: "a day later"}, tessel.RequestID("lift-5"))
	})
}

// The first attempt after the loss goes unanswered, so the client cannot know that it was refused.
func TestAClientDoesNotDateAnIDThatItMayNotHaveSentFirst(t *testing.T) {
	afterEachLoss(t, func(t *testing.T, y *yard, lose func(func())) {
		request := y.lifting("lost", tessel.RequestID("lift-1"))
		lose(func() {
			_, err := y.client.Send(t.Context(), request)
			require.NoError(t, err)
			y.awaitStart("lost")
		})
		caller, err := client.New([]string{"yard1:2", "yard2:2", "yard3:2"}, client.WithDialer(y.Net.Boot("deaf").Dial))
		require.NoError(t, err)
		defer caller.Close()
		time.Sleep(3 * time.Second)
		y.Net.Cut(fault.Anyone, "deaf")
		time.AfterFunc(10*time.Second, y.Net.HealAll)
		receipt, _ := caller.Send(t.Context(), request)
		require.Equal(t, tesselv1.Status_UNKNOWN, receipt.Status)
		require.ErrorContains(t, receipt.Refusal, "needs_date")
		time.Sleep(5 * time.Second)
		y.requireNoRepeat()
	})
}

func TestADateThatCouldHideARetryIsRefused(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		y := newYard(nodetest.NewSite(t, nodetest.NewNetwork(1), "yard", 3)).found()
		dated := func(id string, offset time.Duration) *tesselv1.SendRequest {
			request := y.lifting(id, tessel.RequestID(id))
			request.FirstSentUnixMs = time.Now().Add(offset).UnixMilli()
			return request
		}
		y.requireRefused(refusal.FutureDate, dated("ahead", time.Hour))
		y.requireRefused(refusal.FutureDate, y.lifting("uuid", tessel.RequestID(lane.NewDated(time.Now().Add(time.Hour)))))
		y.requireRefused(refusal.Superseded, dated("old", -5*24*time.Hour))
		require.Empty(t, y.commitments())

		for _, request := range []*tesselv1.SendRequest{dated("soon", 20*time.Second), dated("yesterday", -23*time.Hour)} {
			_, err := y.client.Send(t.Context(), request)
			require.NoError(t, err, "the client waits until a date has come")
		}
		receipt, err := y.client.Send(t.Context(), dated("yesterday", -5*24*time.Hour))
		require.NoError(t, err, "an id that is remembered gets its first result")
		require.Equal(t, tesselv1.Status_SAVED, receipt.Status)
	})
}

func (y *yard) warns(words string) bool {
	time.Sleep(2 * time.Second)
	return strings.Contains(fmt.Sprint(y.AwaitHealth().Warnings), words)
}

func TestAKeyThatOnlyLostStepsUsedIsNotGrantedAgain(t *testing.T) {
	afterEachLoss(t, func(t *testing.T, y *yard, lose func(func())) {
		y.send(named("voice"), order{Job: "kept", Key: "kept"})
		y.awaitState("kept", fulfilled)
		lose(func() {
			y.send(named("voice"), order{Job: "lost", Key: "lost"})
			y.awaitStart("lost")
		})
		first := y.Loss()
		require.NotEmpty(t, first.OpenShards)
		for _, key := range []string{"kept", "lost", "new"} {
			y.send(named("other"), order{Job: "again " + key, Key: key})
		}
		y.send(named("other"), order{Job: "no key"})
		y.awaitStart("no key")
		y.restart()
		time.Sleep(time.Minute)
		require.Equal(t, map[string]int{"kept": 1, "lost": 1, "no key": 1}, y.crane.started())
		require.True(t, y.warns("a loss is open"))

		y.CloseLoss("yard/k/lost", "kept", "yard/c/made-by-the-runtime")
		y.awaitState("again new", fulfilled)
		require.Contains(t, y.awaitState("again lost", cancelled).Settlement.Reason, "imported")
		require.Contains(t, y.awaitState("again kept", cancelled).Settlement.Reason, named("voice"))
		require.False(t, y.warns("a loss is open"))

		lose(func() {})
		_, err := y.client.Admin().CloseLoss(t.Context(), &tesselv1.CloseLossRequest{LossUnixMs: first.UnixMs, NoKeysMissing: true, By: "ops", Reason: "a late repeat"})
		require.True(t, refusal.Is(err, refusal.WrongState), err)
		if y.AwaitHealth().Upgrade.Format < version.Current {
			y.Finish()
		}
		require.NotEmpty(t, y.Loss().OpenShards, "the finish of an upgrade closes nothing")
		y.CloseLoss()
		require.Equal(t, "ops", y.Loss().ClosedBy)
		y.send(named("other"), order{Job: "once more", Key: "lost"})
		y.awaitState("once more", cancelled)
	})
}

func TestAnImportedKeyStaysUsedThoughItsHolderGivesItUp(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		y.found().crane.setAway(true)
		y.send(named("voice"), order{Job: "holder", Key: "box"})
		y.await("its key is granted", func() bool { return !y.commitments()["holder"][0].AwaitingKey })
		for range 2 {
			imported, err := y.client.Admin().ImportKeys(t.Context(), &tesselv1.ImportKeysRequest{FromSite: "quay", Keys: []string{"quay/k/box", "quay/c/17", "crate"}})
			require.NoError(t, err)
			require.Equal(t, []uint32{2, 1}, []uint32{imported.Used, imported.Skipped})
		}
		holder := y.commitments()["holder"][0]
		_, err := y.client.API().CancelCommitment(t.Context(), &tesselv1.CancelCommitmentRequest{Subject: holder.Subject, Id: holder.Id})
		require.NoError(t, err)
		y.awaitState("holder", cancelled)
		y.crane.setAway(false)
		for _, key := range []string{"box", "crate"} {
			y.send(named("other"), order{Job: key, Key: key})
			y.awaitState(key, cancelled)
		}
		require.Empty(t, y.crane.started())

		for _, bad := range [][]string{{"good", "a\x00b"}, {"yard/k/"}, make([]string, 1001)} {
			_, err = y.client.Admin().ImportKeys(t.Context(), &tesselv1.ImportKeysRequest{Keys: bad})
			require.False(t, refusal.From(err).Retryable(), err)
		}
		y.send(named("other"), order{Job: "good", Key: "good"})
		y.awaitState("good", fulfilled)
	})
}

func TestASecondLossCoversAFirstThatIsOpen(t *testing.T) {
	afterEachLoss(t, func(t *testing.T, y *yard, lose func(func())) {
		lose(func() {})
		first := y.Loss()
		time.Sleep(time.Minute)
		lose(func() {})
		second := y.Loss()
		require.Greater(t, second.UnixMs, first.UnixMs)
		require.LessOrEqual(t, second.SinceUnixMs, first.SinceUnixMs)

		y.CloseLoss()
		time.Sleep(time.Minute)
		lose(func() {})
		third := y.Loss()
		require.GreaterOrEqual(t, third.SinceUnixMs, second.UnixMs, "one that was closed needs no cover")
		lose(func() {})
		require.GreaterOrEqual(t, y.Loss().SinceUnixMs, second.UnixMs)
		require.LessOrEqual(t, y.Loss().SinceUnixMs, third.SinceUnixMs)
	})
}
