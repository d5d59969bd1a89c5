package tesseltest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/tesseltest"
)

func TestAnActionWhoseKeyIsClosedStartsAgain(t *testing.T) {
	tesseltest.Run(t, kinds, func(t *testing.T, site *tesseltest.Site) {
		tesseltest.Send(site, owe, diary, "x")
		c := site.LastCommitment(diary)
		key := c.Saved().IdempotencyKey
		site.Crash()
		c.CheckFinds(tessel.Cancelled)
		require.Equal(t, key+".1", c.Saved().IdempotencyKey)
		c.Complete(nil)
		require.Equal(t, []string{`x: true REPORT ""`}, tesseltest.State(site, diaries, diary))
	})
}

func TestAHarmlessActionIsRepeated(t *testing.T) {
	sensors := tessel.Define[int]("sensor")
	ask := tessel.Action[int, int](sensors, "ask", nil).Harmless()
	tick := tessel.Command(sensors, "tick", func(d *tessel.Decision, _, _ int) error {
		ask.Owe(d, 1)
		return nil
	})
	require.Panics(t, func() { ask.Deduplicated(time.Hour) })
	tesseltest.Run(t, []tesseltest.Kind{sensors}, func(t *testing.T, site *tesseltest.Site) {
		tesseltest.Send(site, tick, "test/sensor/a", 0)
		c := site.LastCommitment("test/sensor/a")
		c.LoseReply()
		c.Complete(nil)
		require.Equal(t, tessel.Fulfilled, c.State())
		require.Equal(t, 2, c.Starts())
	})
}
