package tesseltest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/tesseltest"
)

func TestOnlyTimersAndMessagesSendAnInternalCommand(t *testing.T) {
	clocks := tessel.Define[int]("clock")
	struck := tessel.Event(clocks, "struck", func(strokes *int, _ struct{}) { *strokes++ })
	strike := tessel.Command(clocks, "strike", func(d *tessel.Decision, _ int, _ struct{}) error {
		struck.Record(d, struct{}{})
		return nil
	}, tessel.Internal(), tessel.Alias("chime"))
	wind := tessel.Command(clocks, "wind", func(d *tessel.Decision, _ int, _ struct{}) error {
		strike.Schedule(d, "hour", d.Now().Add(time.Hour), struct{}{})
		strike.Tell(d, "test/clock/hall", struct{}{})
		return nil
	})
	tesseltest.Run(t, []tesseltest.Kind{clocks}, func(t *testing.T, site *tesseltest.Site) {
		for _, name := range []string{"strike", "chime"} {
			receipt, _ := site.Send(t.Context(), &tesselv1.SendRequest{Subject: "test/clock/hall", Command: name, Data: []byte("{}")})
			require.Equal(t, "forbidden", receipt.GetRefusal().GetCode())
		}
		tesseltest.Send(site, wind, "test/clock/tower", struct{}{})
		site.Advance(2 * time.Hour)
		for _, clock := range []string{"test/clock/hall", "test/clock/tower"} {
			require.Equal(t, 1, tesseltest.State(site, clocks, clock))
		}
	})
}
