package edge_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/edge"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/platform/knownbug"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

func TestAnIDThatHasLeftTheMemoryOutlastsDaysWithTheTractorOff(t *testing.T) {
	longtest.Only(t)
	knownbug.Expect(t, "the request ran again")
	var skipper fault.Skipper
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.record(tesselv1.Status_SAVED, "old")
		tr.crowdOut("a")
		tr.awaitHolding().kill()
		skipper.Skip(49 * time.Hour)
		time.Sleep(10 * time.Second)
		cfg := tr.config()
		cfg.Env.Clock = skipper.Wrap(cfg.Env.Clock)
		var err error
		tr.Tractor, err = edge.Start(cfg)
		require.NoError(t, err)
		// Its first result or a refusal would do.
		_, _ = tr.awaitHolding().Send(y.ctx, tr.request("old"))
		require.Equal(t, []string{"old"}, tr.awaitHolding().events(), "the request ran again")
	}, func(y *yard) {
		usual := y.Adjust
		y.Adjust = func(cfg *node.Config) { usual(cfg); cfg.Env.Clock = skipper.Wrap(cfg.Env.Clock) }
	})
}
