package edge_test

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/edge"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

func TestAnOfflineTractorWithANewBuildGoesOnAndChecksOnceLinked(t *testing.T) {
	const lifts = 600
	for _, fee := range []int{10, 12} {
		t.Run(fmt.Sprint(fee), func(t *testing.T) {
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
				for range lifts {
					send("lift")
				}
				tr.goOffline()
				for range 2 {
					tr.kill()
					began := time.Now()
					start(nodetest.Tariff{Build: 2, Fee: fee})
					require.GreaterOrEqual(t, send("owed"), 10*lifts)
					require.Less(t, time.Since(began), 2*time.Second)
					for range lifts / 2 {
						send("lift")
					}
				}
				tr.heal()
				time.Sleep(20 * time.Second)
				require.Equal(t, 2*fee*lifts, send("owed"))

				tr.goOffline()
				tr.kill()
				start(nodetest.Tariff{Build: 2, Fee: fee})
				require.Equal(t, 2*fee*lifts, send("owed"))
			})
		})
	}
}
