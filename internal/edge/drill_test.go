package edge_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/pki/pkitest"
)

// The drill has the live site's addresses, and with TLS the tractor has a credential that the drill accepts.
func TestATractorTakesNothingFromADrill(t *testing.T) {
	for _, mode := range []string{"plain", "TLS"} {
		t.Run(mode, func(t *testing.T) {
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr := y.tractor("t1")
				doubted := tr.released("doubted")
				file := y.Backup()
				tr.goOffline()
				tr.record(provisional, "unsynced")
				tr.promise(provisional, "owed")
				tr.kill()
				y.crane.set(func() { y.crane.early["doubted"], y.crane.answers = false, true })

				y.RestoresUnasked = true
				y.Restore(file)
				backlog := tr.start().Status().Backlog
				tr.heal()
				for range 120 {
					time.Sleep(time.Second)
					require.False(t, tr.Status().Online)
				}
				require.GreaterOrEqual(t, tr.Status().Backlog, backlog)
				require.Zero(t, tr.describe().RejectedCount)
				require.Equal(t, inDoubt, tr.commitment(doubted).State)
				y.crane.set(func() {
					require.Empty(t, y.crane.starts)
					require.Empty(t, y.crane.closed)
				})
				tr.record(provisional, "later")

				y.RestoresUnasked = false
				y.Restore(file)
				tr.awaitHolding()
				require.Equal(t, []string{"unsynced", "owed", "later"}, tr.rejectedEvents(), "the site that replaces the live one has every step")
			}, func(y *yard) {
				if mode == "TLS" {
					y.Authority = pkitest.New(y.T)
				}
			})
		})
	}
}
