package edge_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/edge"
)

// sleepy is a kind that takes 20 s over a command with "slow" in it.
type sleepy struct{ kind.Kind }

type sleepyState struct{ kind.State }

func (k sleepy) New() kind.State { return sleepyState{k.Kind.New()} }

func (s sleepyState) Decide(in *kind.Input, out *kind.Output) *tesselv1.Refusal {
	if strings.Contains(string(in.Data), "slow") {
		time.Sleep(20 * time.Second)
	}
	return s.State.Decide(in, out)
}

func TestStatusNamesAHandlerThatHangsOnATractor(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.park("t1")
		cfg := tr.config()
		cfg.Kinds[0].Kind = sleepy{cfg.Kinds[0].Kind}
		var err error
		tr.Tractor, err = edge.Start(cfg)
		require.NoError(t, err)
		tr.awaitHolding()
		status := func() *tesselv1.SiteStatus {
			status, err := y.client.Admin().GetSite(y.ctx, new(tesselv1.GetSiteRequest))
			require.NoError(t, err)
			return status
		}

		_, err = y.client.Send(y.ctx, tr.request("slow"))
		require.NoError(t, err)
		time.Sleep(8 * time.Second)
		require.Zero(t, status().Stalled.GetHungHandlers())
		time.Sleep(8 * time.Second)
		require.EqualValues(t, 1, status().Stalled.GetHungHandlers())
		require.Contains(t, status().Warnings, "a handler does not return ("+tr.subject+", on t1); that host's log has the stack")
		time.Sleep(10 * time.Second)
		require.Zero(t, status().Stalled.GetHungHandlers())
		require.Empty(t, status().Warnings)
	})
}

func TestALookupOnBoardDoesNotDenyARequestThatIsInItsHandler(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.park("t1")
		cfg := tr.config()
		cfg.Kinds[0].Kind = sleepy{cfg.Kinds[0].Kind}
		var err error
		tr.Tractor, err = edge.Start(cfg)
		require.NoError(t, err)
		tr.awaitHolding().Track(tr.request("slow"), func(*tesselv1.Receipt) {})
		y.await("it is saved", func() bool {
			receipt, err := tr.lookUp("slow")
			require.False(t, refusal.Is(err, refusal.NotFound))
			return receipt.GetStatus() == saved
		})
	})
}

func TestASendBehindAHungHandlerEndsWithItsTractor(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.park("t1")
		hosted := y.kinds()[0]
		hosted.Kind = sleepy{hosted.Kind}
		tr.startWith(hosted).awaitHolding()
		tr.Track(tr.request("slow"), func(*tesselv1.Receipt) {})
		tracked := make(chan *tesselv1.Receipt, 2)
		tr.Track(tr.request("tracked"), func(receipt *tesselv1.Receipt) { tracked <- receipt })
		closed := make(chan error, 1)
		time.AfterFunc(time.Second, func() { closed <- tr.Close() })
		began := time.Now()
		_, err := tr.Send(y.ctx, tr.request("behind it"))
		waited := time.Since(began)
		require.NoError(t, <-closed)
		time.Sleep(20 * time.Second)
		require.True(t, refusal.Is(err, refusal.Unknown), err)
		require.Less(t, waited, 10*time.Second)
		require.Len(t, tracked, 1)
		require.True(t, refusal.Is((<-tracked).Refusal, refusal.Unknown))
	})
}

func TestADockWaitsLittleForHungHandlers(t *testing.T) {
	queue := func(tr *tractor, prefix string, count int) {
		for i := range count {
			req := tr.request(fmt.Sprint(prefix, i))
			req.QueueSeconds = 3600
			tr.client.SendAsync(req, time.Now().Add(time.Minute), func(*tesselv1.Receipt) {})
		}
		time.Sleep(2 * time.Second)
	}
	for name, c := range map[string]struct {
		hang  func(*tractor)
		items int
	}{
		"of a request on board": {func(tr *tractor) { tr.Track(tr.request("slow"), func(*tesselv1.Receipt) {}) }, 1},
		"of an item":            {func(tr *tractor) { queue(tr, "slow", 1) }, 1},
		"of three items":        {func(tr *tractor) { queue(tr, "slow", 3) }, 3},
		"with pages behind it":  {func(tr *tractor) { queue(tr, "slow", 1); queue(tr, "quick", 300) }, 301},
	} {
		t.Run(name, func(t *testing.T) {
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr := y.park("t1").startSleepy().awaitHolding()
				c.hang(tr)
				began := time.Now()
				tr.dock()
				y.await("it has docked", func() bool { return !tr.describe().Holder.IsTractor() })
				took := time.Since(began)
				time.Sleep(time.Minute)
				require.Less(t, took, time.Duration(1+2*min(c.items, 3))*time.Second)
				require.Len(t, tr.events(), c.items)
			})
		})
	}
}
