package edge_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

func TestALargeReportIsAcknowledgedOverASlowLink(t *testing.T) {
	const perByte = time.Second / 100_000
	slow := func(n env.Network) env.Network { return slowNet{slowDownNet{n, perByte}, perByte} }
	for _, route := range []string{"server", "tractor", "docked tractor"} {
		t.Run(route, func(t *testing.T) {
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr := y.park("t1").startOver(slow).awaitHolding()
				id, token := tr.accepted("to the crane", "")
				to := tr.onBoard()
				switch route {
				case "server":
					to = y.Client(client.WithDialer(slow(y.Net.Boot("vehicle")).Dial))
				case "docked tractor":
					tr.dock()
					tr.awaitAshore()
				}
				ctx, cancel := context.WithTimeout(y.ctx, 9*time.Second) // It crosses in 5.
				defer cancel()
				answer := largeAppend(500_000)
				y.told(to.ReportDone(ctx, token, answer))
				require.Len(t, tr.awaitState(id, fulfilled).Settlement.Data, len(answer))
			})
		})
	}
}
