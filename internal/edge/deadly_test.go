package edge_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/edge"
	"github.com/tessel-freight/tessel/internal/platform/knownbug"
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
	if bytes.Contains(in.Data, []byte("deadly")) {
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
		tr.start().await("it has run", func() bool { return slices.Contains(tr.events(), "deadly") })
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
	knownbug.Expect(t, "it is still killed")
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
