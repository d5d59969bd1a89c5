package backup_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

// holdBack has the site stay unfinished, with a server that passes for one of the last release until upgrade is called.
func (y *yard) holdBack() (upgrade func()) {
	adjust, says := y.Unfinished().Adjust, uint32(version.Oldest)
	y.Adjust = func(cfg *node.Config) {
		adjust(cfg)
		if cfg.Name == y.Server(3) {
			cfg.SaysVersion = says
		}
	}
	return func() {
		says = 0
		y.restart()
	}
}

func TestAnAbandonmentBeforeTheFinishRepeatsNothing(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		y.Unfinished()
		y.found().send(named("a"), order{After: 3 * time.Second, Then: &order{Job: "lift"}})
		lost := nodetest.Append("yard/log/lost", "e")
		lost.RequestId, lost.FirstSentUnixMs = "lost", time.Now().UnixMilli()
		retried := make(chan *tesselv1.Receipt, 1)
		y.loseWhatFollows(func() {
			y.awaitState("lift", fulfilled)
			_, err := y.client.Send(t.Context(), lost)
			require.NoError(t, err)
			// This retry waits for the shard.
			time.AfterFunc(2*time.Second, func() {
				y.client.SendAsync(lost, time.Now().Add(time.Minute), func(receipt *tesselv1.Receipt) { retried <- receipt })
			})
		})
		require.Contains(t, (<-retried).GetRefusal().GetReason(), "servers were abandoned")
		y.awaitState("lift", inDoubt)
		y.requireNoRepeat()
	})
}

func TestTheMessageOfAStepThatACutOffLeaderKeptIsNotDroppedBeforeTheFinish(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		y.Unfinished()
		quay := y.foundWithQuay()
		lost := y.keepUnsavedStep(quay)
		time.Sleep(3 * time.Second)
		_, err := y.client.Admin().AbandonServers(t.Context(), &tesselv1.AbandonRequest{Servers: lost, Yes: true})
		require.NoError(t, err)
		y.ship("later")
		var held []*tesselv1.Parked
		y.await("the later message has arrived", func() bool {
			d, err := quay.client.API().Describe(t.Context(), &tesselv1.DescribeRequest{Subject: dock})
			require.NoError(t, err)
			held = d.Parked
			return len(held) > 0 || slices.Contains(quay.notes(dock), "later")
		})
		require.Contains(t, fmt.Sprint(quay.notes(dock), held), "kept", "the kept step's message was dropped")
	})
}
