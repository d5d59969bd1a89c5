package edge_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/edge"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

// deadly is a kind whose handler for a request of that name lasts until the test has killed its tractor.
type deadly struct {
	kind.Kind
	entered chan struct{}
}

type deadlyState struct {
	kind.State
	entered chan struct{}
}

func (k deadly) New() kind.State { return deadlyState{k.Kind.New(), k.entered} }

func (s deadlyState) Decide(in *kind.Input, out *kind.Output) *tesselv1.Refusal {
	if bytes.Contains(in.Data, []byte("deadly")) || string(in.Settled.GetPromise().GetData()) == "its outcome kills" {
		s.entered <- struct{}{}
		time.Sleep(time.Second)
	}
	return s.State.Decide(in, out)
}

func TestATractorSetsAsideARequestThatKeepsKillingIt(t *testing.T) {
	setsAsideDeadly(t, func(*tractor) {})
}

func TestATractorCountsItsDeathsThoughItWorksBeforeItsInboxComes(t *testing.T) {
	setsAsideDeadly(t, func(tr *tractor) {
		tr.goOffline()
		_, err := tr.Send(tr.ctx, tr.request(fmt.Sprint("sound ", time.Now().UnixNano())))
		require.NoError(t, err)
		time.Sleep(time.Second)
		tr.heal()
	})
}

func setsAsideDeadly(t *testing.T, afterStart func(*tractor)) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.kill()
		request := tr.request("deadly")
		request.QueueSeconds = 3600
		_, err := y.direct().Send(y.ctx, request)
		require.NoError(t, err)
		deaths := 0
		for tried := true; tried && deaths < 12; {
			cfg, entered := tr.config(), make(chan struct{}, 1)
			cfg.Kinds[0].Kind = deadly{cfg.Kinds[0].Kind, entered}
			tr.Tractor, err = edge.Start(cfg)
			require.NoError(t, err)
			afterStart(tr)
			select {
			case <-entered:
				deaths++
			case <-time.After(30 * time.Second):
				tried = false
			}
			tr.kill()
		}
		time.Sleep(time.Minute)
		require.Less(t, deaths, 12, "it is still tried")
		require.NotContains(t, tr.events(), "deadly")

		// It was kept, for a release that can run it.
		tr.startNextBuild().await("it has run", func() bool { return slices.Contains(tr.events(), "deadly") })
	})
}

func (tr *tractor) queueDeadly(count int) {
	for i := range count {
		request := tr.request(fmt.Sprint("deadly ", i))
		request.QueueSeconds = 3600
		_, err := tr.direct().Send(tr.ctx, request)
		require.NoError(tr.T, err)
	}
}

func (tr *tractor) startDeadly() (entered <-chan struct{}) {
	kinds, entries := tr.kinds(), make(chan struct{}, 200)
	kinds[0].Kind = deadly{kinds[0].Kind, entries}
	tr.startWith(kinds...)
	return entries
}

func TestATractorSetsAsideTwoRequestsThatKeepKillingIt(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.kill()
		tr.queueDeadly(2)
		deaths := 0
		for tried := true; tried && deaths < 30; {
			select {
			case <-tr.startDeadly():
				deaths++
			case <-time.After(30 * time.Second):
				tried = false
			}
			tr.kill()
		}
		time.Sleep(time.Minute)
		require.Less(t, deaths, 30, "it is still killed")
		tr.startNextBuild().await("both have run", func() bool { return len(tr.events()) == 2 })
	})
}

func (tr *tractor) startNextBuild() *tractor {
	cfg := tr.config()
	cfg.Build = "mended"
	var err error
	tr.Tractor, err = edge.Start(cfg)
	require.NoError(tr.T, err)
	return tr
}

// crash ends the process alone, so the disk keeps what was not flushed.
func (tr *tractor) crash() {
	left := tr.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
	tr.kill()
	tr.disk = left
}

// deathsWithin starts a tractor again after each death, and leaves it running.
func (tr *tractor) deathsWithin(span time.Duration, die func(), afterStart func(stop <-chan struct{})) (deaths int) {
	for end := time.After(span); deaths < 20; deaths++ {
		entered, stop := tr.startDeadly(), make(chan struct{})
		afterStart(stop)
		select {
		case <-entered:
			close(stop)
			die()
		case <-end:
			close(stop)
			return deaths
		}
	}
	require.Fail(tr.T, "it is still killed")
	return deaths
}

func TestATractorGoesOnWithoutAnOutcomeHandlerThatKeepsKillingIt(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		y.crane.set(func() { y.crane.answers = true })
		job, finish := tr.underWay("its outcome kills")
		tr.kill()
		finish()
		require.Equal(t, limits.Trials, tr.deathsWithin(2*time.Minute, tr.kill, func(<-chan struct{}) {}))
		require.Contains(t, tr.awaitState(job, fulfilled).HandlerFailure, refusal.HandlerHung)
		tr.record(saved, "sound")
		tr.kill()
		tr.startNextBuild().await("the handler has run", func() bool { return tr.commitment(job).GetHandlerFailures() == 0 })
	})
}

func TestATractorRefusesACallerThatKeepsKillingItAndTriesAgainAtGrowingGaps(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.goOffline()
		tr.kill()
		request := tr.request("deadly")
		request.RequestId = ""
		deaths := tr.deathsWithin(3*time.Minute, tr.crash, func(stop <-chan struct{}) {
			running := tr.Tractor
			go func() {
				for {
					running.Track(request, func(*tesselv1.Receipt) {})
					select {
					case <-stop:
						return
					case <-time.After(10 * time.Second):
					}
				}
			}()
		})
		require.Equal(t, limits.Trials+1, deaths, "it gets one more try after a minute, and then none for ten")
		tr.requireRefused(request, refusal.HandlerHung)
		tr.record(provisional, "sound")
	})
}

func TestAnInputThatSurvivesIsClearedOfTheDeathsBeforeIt(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		request := tr.request("deadly only by chance")
		request.RequestId = ""
		for range 2 {
			for range limits.Trials - 1 {
				tr.kill()
				entered := tr.startDeadly()
				tr.Track(request, func(*tesselv1.Receipt) {})
				<-entered
				tr.crash()
				tr.start()
			}
			_, err := tr.Send(y.ctx, request)
			require.NoError(t, err)
		}
	})
}

// Here the handler only takes its second.
func TestATractorStopsAheadOfALongInbox(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.park("t1")
		entered := tr.startDeadly()
		call, finish := tr.awaitHolding().underWay("call")
		// The items of an inbox's first page each take a turn anyway.
		_, err := y.direct().Send(y.ctx, tr.request("first page"))
		require.NoError(t, err)
		tr.goOffline()
		time.Sleep(5 * time.Second)
		tr.queueDeadly(130)
		tr.heal()
		for range 3 {
			<-entered
		}
		time.AfterFunc(5*time.Second, finish)
		began := time.Now()
		require.NoError(t, tr.Stop())
		require.Less(t, time.Since(began), 20*time.Second)
		tr.Net.PowerOff(tr.machine)

		tr.start().heal()
		tr.awaitState(call, fulfilled)
		tr.requireNoDoubt()
	})
}

func TestAReleaseThatWasHandedBackDoesNotWaitForALongInbox(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		job := tr.released("job")
		require.NoError(t, tr.Stop())
		tr.Net.PowerOff(tr.machine)
		time.Sleep(5 * time.Second)
		tr.queueDeadly(130)
		y.crane.set(func() { y.crane.early["job"] = false })
		tr.startDeadly()
		time.Sleep(30 * time.Second)
		state := tr.commitment(job).GetState()
		tr.kill()
		time.Sleep(5 * time.Second)
		require.Equal(t, fulfilled, state)
	})
}

// poisonable is a kind whose encoder is deadly once it has had an event of that name.
type poisonable deadly

type poisonableState struct {
	deadlyState
	poisoned bool
}

func (k poisonable) New() kind.State {
	return &poisonableState{deadlyState: deadlyState{k.Kind.New(), k.entered}}
}

func (s *poisonableState) Apply(position uint64, event *tesselv1.Event) error {
	s.poisoned = s.poisoned || event.Type == "poison"
	return s.State.Apply(position, event)
}

func (s *poisonableState) Snapshot() (uint32, []byte, error) {
	if s.poisoned {
		s.entered <- struct{}{}
		time.Sleep(time.Second)
	}
	return s.State.Snapshot()
}

func TestATractorGoesOnWithoutAnEncoderThatKeepsKillingIt(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr, deaths := y.tractor("t1"), 0
		tr.record(saved, "poison")
		tr.kill()
		for alive := false; !alive; {
			kinds, entered := tr.kinds(), make(chan struct{}, 10)
			kinds[0].Kind = poisonable{kinds[0].Kind, entered}
			tr.startWith(kinds...).Track(tr.request("sound"), func(*tesselv1.Receipt) {})
			select {
			case <-entered:
				tr.crash()
				time.Sleep(2 * time.Second)
				deaths++
				require.Less(t, deaths, 20, "it is still killed")
			case <-time.After(30 * time.Second):
				alive = true
			}
		}
		require.Equal(t, limits.Trials, deaths)
		tr.record(saved, "sound")
		status, err := y.client.Admin().GetSite(y.ctx, new(tesselv1.GetSiteRequest))
		require.NoError(t, err)
		require.EqualValues(t, 1, status.Stalled.GetHungHandlers())
	})
}

// deadlyCheck lasts until the test has killed its tractor.
type deadlyCheck struct {
	kind.Performer
	entered chan struct{}
}

func (p deadlyCheck) Check(ctx context.Context, _ *tesselv1.Commitment) kind.Result {
	p.entered <- struct{}{}
	<-ctx.Done()
	return kind.Result{}
}

func TestATractorRestsACheckThatKeepsKillingIt(t *testing.T) {
	longtest.Only(t)
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr, deaths := y.tractor("t1"), 0
		y.crane.set(func() { y.crane.answers = true })
		job, finish := tr.underWay("job")
		for end, over := time.After(9*time.Minute), false; !over; {
			tr.kill()
			finish()
			kinds, entered := tr.kinds(), make(chan struct{}, 1)
			kinds[0].Performers["crane"] = deadlyCheck{y.crane, entered}
			tr.startWith(kinds...)
			select {
			case <-entered:
				deaths++
				require.Less(t, deaths, 20, "it is still killed")
			case <-end:
				over = true
			}
		}
		require.Equal(t, 1+limits.Trials+1, deaths, "it gets one more try after a minute, and then none for ten")
		tr.record(saved, "sound")
		tr.kill()
		tr.startNextBuild().awaitState(job, fulfilled)
	})
}
