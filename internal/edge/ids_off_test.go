package edge_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/edge"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// afterDaysOff switches a tractor off until its site has forgotten its ids.
func afterDaysOff(t *testing.T, before, meanwhile, after func(*tractor)) {
	longtest.Only(t)
	var skipper fault.Skipper
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		before(tr)
		tr.awaitHolding().kill()
		meanwhile(tr)
		skipper.Skip(49 * time.Hour)
		time.Sleep(10 * time.Second)
		cfg := tr.config()
		cfg.Env.Clock = skipper.Wrap(cfg.Env.Clock)
		var err error
		tr.Tractor, err = edge.Start(cfg)
		require.NoError(t, err)
		after(tr)
	}, func(y *yard) {
		usual := y.Adjust
		y.Adjust = func(cfg *node.Config) { usual(cfg); cfg.Env.Clock = skipper.Wrap(cfg.Env.Clock) }
	})
}

func TestAnIDThatHasLeftTheMemoryOutlastsDaysWithTheTractorOff(t *testing.T) {
	var old, lane *tesselv1.Receipt
	afterDaysOff(t, func(tr *tractor) {
		old, lane = tr.record(tesselv1.Status_SAVED, "old"), tr.mustSend(tr.inLane("second", 2))
		tr.crowdOut("a")
	}, func(*tractor) {}, func(tr *tractor) {
		again, _ := tr.awaitHolding().Send(tr.ctx, tr.request("old"))
		require.Equal(tr.T, []string{"old", "second"}, tr.awaitHolding().events(), "the request ran again")
		require.Equal(tr.T, old.Position, again.GetPosition())
		require.Equal(tr.T, lane.Position, tr.mustSend(tr.inLane("second", 2)).Position)
		tr.requireRefused(tr.inLane("first", 1), refusal.Superseded)
		found, err := tr.lookUp("old")
		require.NoError(tr.T, err)
		require.Equal(tr.T, old.Position, found.Position)
	})
}

func TestAnIDOutlastsDaysOffThoughItsSubjectWasTakenOver(t *testing.T) {
	afterDaysOff(t, func(tr *tractor) {
		tr.record(tesselv1.Status_SAVED, "marked")
		tr.crowdOut("a")
		tr.record(tesselv1.Status_SAVED, "remembered")
	}, (*tractor).takeOver, func(tr *tractor) {
		tr.await("it has heard of the takeover", func() bool { return tr.Status().Online && !tr.Status().Holds })
		tr.record(tesselv1.Status_SAVED, "marked")
		tr.record(tesselv1.Status_SAVED, "remembered")
		require.Equal(tr.T, []string{"marked", "remembered"}, tr.events())
	})
}
