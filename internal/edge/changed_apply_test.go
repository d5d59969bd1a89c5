package edge_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/edge"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

func TestAnOfflineTractorWithANewBuildGoesOnAndChecksOnceLinked(t *testing.T) {
	for name, c := range map[string]struct{ before, fee int }{
		"unchanged": {600, 10}, "changed": {600, 12}, "changed, with a long journal": {kind.ShortJournal + 600, 12},
	} {
		t.Run(name, func(t *testing.T) {
			if c.before > kind.ShortJournal {
				longtest.Only(t)
			}
			const lifts = 600
			fee, want := c.fee, c.fee*(c.before+lifts)
			inYard(t, 16, func(t *testing.T, y *yard) {
				tr := y.park("t1")
				tr.subject = "yard/account/t1"
				start := func(tariff nodetest.Tariff) {
					cfg := tr.config()
					cfg.Kinds = []kind.Hosted{tariff.Hosted("account")}
					var err error
					tr.Tractor, err = edge.Start(cfg)
					require.NoError(t, err)
				}
				send := func(command string) int {
					receipt, err := tr.Send(y.ctx, &tesselv1.SendRequest{Subject: tr.subject, Command: command})
					require.NoError(t, err)
					owed, _ := strconv.Atoi(string(receipt.Data))
					return owed
				}
				start(nodetest.Tariff{Build: 1, Fee: 10})
				tr.awaitHolding()
				for range c.before {
					send("lift")
				}
				tr.goOffline()
				for range 2 {
					tr.kill()
					began := time.Now()
					start(nodetest.Tariff{Build: 2, Fee: fee})
					require.GreaterOrEqual(t, send("owed"), 10*c.before)
					require.Less(t, time.Since(began), 2*time.Second)
					for range lifts / 2 {
						send("lift")
					}
				}
				tr.heal()
				time.Sleep(20 * time.Second)
				require.Equal(t, want, send("owed"))

				tr.goOffline()
				tr.kill()
				start(nodetest.Tariff{Build: 2, Fee: fee})
				require.Equal(t, want, send("owed"))
			})
		})
	}
}
