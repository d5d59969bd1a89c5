package tesseltest_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/tesseltest"
)

func TestAFailedMessageIsParkedUntilItCanBeDecided(t *testing.T) {
	gates := tessel.Define[bool]("gate")
	opened := tessel.Event(gates, "opened", func(open *bool, _ struct{}) { *open = true })
	passed := tessel.Event(gates, "passed", func(*bool, int) {})
	open := tessel.Command(gates, "open", func(d *tessel.Decision, _ bool, _ struct{}) error {
		opened.Record(d, struct{}{})
		return nil
	})
	pass := tessel.Command(gates, "pass", func(d *tessel.Decision, open bool, n int) error {
		switch {
		case n == 0:
			return tessel.Refuse("invalid", "nobody")
		case n < 0, !open:
			return errors.New("shut")
		}
		passed.Record(d, n)
		return nil
	})
	const gate = "test/gate/g"
	send := tessel.Command(gates, "send", func(d *tessel.Decision, _ bool, numbers []int) error {
		for _, n := range numbers {
			pass.Tell(d, gate, n)
		}
		return nil
	})
	tesseltest.Run(t, []tesseltest.Kind{gates}, func(t *testing.T, site *tesseltest.Site) {
		tesseltest.Send(site, send, "test/gate/sender", []int{0, 1, -1, 2})
		require.Len(t, site.Parked(gate), 3)
		site.Advance(7 * time.Second)
		require.EqualValues(t, 4, site.Parked(gate)[0].Failures)

		tesseltest.Send(site, open, gate, struct{}{})
		require.Empty(t, tesseltest.Events(site, passed, gate))
		site.RetryParked(gate)
		require.Equal(t, []int{1}, tesseltest.Events(site, passed, gate))
		site.DiscardParked(site.Parked(gate)[0])
		require.Equal(t, []int{1, 2}, tesseltest.Events(site, passed, gate))
		require.Empty(t, site.Parked(gate))
	})
}
