package tesseltest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/tesseltest"
)

const longCart = "test/cart/1"

// withDrives gives a test two accepted actions of one subject, of which the drive is on board, and a way to read how they ended.
func withDrives(t *testing.T, test func(t *testing.T, site *tesseltest.Site, drive, wash *tesseltest.Commitment, endings func() []string)) {
	carts := tessel.Define[tessel.None]("cart")
	ended := tessel.Event(carts, "ended", func(*tessel.None, string) {})
	note := func(d *tessel.Decision, _ tessel.None, o tessel.Outcome[string]) {
		if o.Basis == tessel.ByOutsideReport {
			ended.Record(d, string(o.Answer)+o.Reason)
		}
	}
	drive := tessel.Action(carts, "drive", note).OnBoard().ReportsWithin(time.Minute)
	wash := tessel.Action(carts, "wash", note).Deduplicated(24 * time.Hour).ReportsWithin(time.Minute)
	owe := tessel.Command(carts, "owe", func(d *tessel.Decision, _, _ tessel.None) error {
		drive.Owe(d, "")
		wash.Owe(d, "")
		return nil
	})
	tesseltest.Run(t, []tesseltest.Kind{carts}, func(t *testing.T, site *tesseltest.Site) {
		tesseltest.Send(site, owe, longCart, tessel.None{})
		owed := site.Commitments(longCart)
		for _, c := range owed {
			c.Accept()
		}
		test(t, site, owed[0], owed[1], func() []string { return tesseltest.Events(site, ended, longCart) })
	})
}

func TestALongActionOutlastsACrashAndIsNotRepeatedAfterItsSilence(t *testing.T) {
	withDrives(t, func(t *testing.T, site *tesseltest.Site, drive, wash *tesseltest.Commitment, endings func() []string) {
		site.Crash()
		site.Advance(time.Minute - time.Millisecond)
		require.Equal(t, tessel.Open, wash.State())
		drive.ReportWorking()
		site.Advance(time.Second)
		require.Equal(t, []any{tessel.Open, tessel.InDoubt}, []any{drive.State(), wash.State()})
		site.Crash()
		drive.ReportDone([]byte("there"))
		drive.ReportDone([]byte("again"))
		wash.ReportFailed("no water")
		require.Equal(t, []string{"there", "no water"}, endings())
		require.Equal(t, 1, wash.Starts())
	})
}

func TestASilentTractorHearsOnlyTheReportsOnBoard(t *testing.T) {
	withDrives(t, func(t *testing.T, site *tesseltest.Site, drive, wash *tesseltest.Commitment, endings func() []string) {
		site.Silence(longCart)
		wash.ReportDone([]byte("clean"))
		site.Advance(2 * time.Minute)
		require.Equal(t, []any{tessel.InDoubt, tessel.Open}, []any{drive.State(), wash.State()})
		drive.ReportDone([]byte("there"))
		require.Equal(t, []string{"there"}, endings())
		site.Hear(longCart)
		require.Equal(t, []string{"there", "clean"}, endings())
		require.Empty(t, wash.Saved().Doubt)
	})
}

func TestAReportOnBoardOutlastsATakeover(t *testing.T) {
	withDrives(t, func(t *testing.T, site *tesseltest.Site, drive, _ *tesseltest.Commitment, endings func() []string) {
		site.Silence(longCart)
		drive.ReportDone([]byte("there"))
		site.TakeOver(longCart)
		require.Equal(t, tessel.Open, drive.State())
		site.Hear(longCart)
		require.Equal(t, []string{"there"}, endings())
	})
}

func TestCancelledWorkIsToldToStopAndEndsByItsReport(t *testing.T) {
	carts := tessel.Define[tessel.None]("cart")
	wash := tessel.Action[tessel.None, string](carts, "wash", nil).ReportsWithin(time.Hour)
	set := tessel.Command(carts, "set", func(d *tessel.Decision, _ tessel.None, unwanted string) error {
		if unwanted == "" {
			wash.Owe(d, "")
		} else {
			d.Cancel(unwanted)
		}
		return nil
	})
	tesseltest.Run(t, []tesseltest.Kind{carts}, func(t *testing.T, site *tesseltest.Site) {
		tesseltest.Send(site, set, longCart, "")
		c := site.LastCommitment(longCart)
		c.Accept()
		require.False(t, c.ToldToStop())
		site.Disconnect()
		tesseltest.Send(site, set, longCart, c.Saved().Id)
		site.Crash()
		require.False(t, c.ToldToStop())
		site.Reconnect()
		require.True(t, c.ToldToStop())
		require.Equal(t, tessel.Open, c.State())
		c.ReportFailed("stopped")
		require.Equal(t, tessel.Cancelled, c.State())
	})
}
