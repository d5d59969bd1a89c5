//go:build long

package edge_test

import (
	"testing"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

func TestAnOfflineTractorKnowsAnIDForADayAndThenForgetsIt(t *testing.T) {
	inYard(t, 1, func(_ *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.record(tesselv1.Status_SAVED, "old")
		tr.crowdOut("a")
		tr.goOffline()
		y.Kill(y.Servers()...)
		// The tractor looks for old marks when it writes.
		time.Sleep(23*time.Hour + 59*time.Minute)
		tr.record(tesselv1.Status_PROVISIONAL, "before")
		tr.requireRefused(tr.request("old"), refusal.Offline)
		time.Sleep(time.Hour)
		tr.record(tesselv1.Status_PROVISIONAL, "after")
		tr.record(tesselv1.Status_PROVISIONAL, "old")
	})
}
