package edge_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/knownbug"
)

type sharedWrongClock struct {
	env.Clock
	ahead *atomic.Int64
}

func (c sharedWrongClock) Now() time.Time { return c.Clock.Now().Add(time.Duration(c.ahead.Load())) }

func TestWorkThatWasAcceptedWhileTheSitesClocksWereAheadIsStillDoubted(t *testing.T) {
	knownbug.Expect(t, "it is not in doubt")
	var ahead atomic.Int64
	inYard(t, 1, func(t *testing.T, y *yard) {
		const span = time.Minute
		y.setReportWithin(span)
		tr := y.tractor("t1")
		ahead.Store(int64(48 * time.Hour))
		time.Sleep(10 * time.Second)
		id, _ := tr.accepted("job", "")
		require.Greater(t, time.Until(tr.commitment(id).Acceptance.ReportBy.AsTime()), time.Hour)
		ahead.Store(0)
		time.Sleep(span / 2)
		require.Empty(t, tr.commitment(id).Doubt)
		time.Sleep(span + time.Minute)
		require.NotEmpty(t, tr.commitment(id).Doubt, "it is not in doubt")
	}, func(y *yard) {
		usual := y.Adjust
		y.Adjust = func(cfg *node.Config) {
			usual(cfg)
			cfg.Env.Clock = sharedWrongClock{cfg.Env.Clock, &ahead}
		}
	})
}
