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
	"github.com/tessel-freight/tessel/internal/platform/knownbug"
)

// holdBack has the site stay at format 4, with a server that passes for one of that version until upgrade is called.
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

func TestAnAbandonmentAtFormatFourFinishesTheUpgradeAndRepeatsNothing(t *testing.T) {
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
			// This retry waits for the shard, and comes before its host knows the new format.
			time.AfterFunc(2*time.Second, func() {
				y.client.SendAsync(lost, time.Now().Add(time.Minute), func(receipt *tesselv1.Receipt) { retried <- receipt })
			})
		})
		require.Contains(t, (<-retried).GetRefusal().GetReason(), "servers were abandoned")
		y.awaitState("lift", inDoubt)
		y.requireNoRepeat()
		y.await("the upgrade is finished", func() bool { return y.AwaitHealth().Upgrade.GetFormat() == version.Current })
	})
}

func TestTheMessageOfAStepThatACutOffLeaderKeptIsNotDroppedAtFormatFour(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		y.Unfinished()
		quay := y.foundWithQuay()
		lost := y.keepUnsavedStep(quay)
		time.Sleep(3 * time.Second)
		_, err := y.client.Admin().AbandonServers(t.Context(), &tesselv1.AbandonRequest{Servers: lost, Yes: true, MayRepeat: true})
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

func TestAnAbandonmentBesideAnOlderProgramAtFormatFourRepeatsNothing(t *testing.T) {
	knownbug.Expect(t, "the crane lifted again")
	inYard(t, func(t *testing.T, y *yard) {
		y.holdBack()
		y.found().send(named("a"), order{After: 3 * time.Second, Then: &order{Job: "lift"}})
		y.loseWhatFollows(func() { y.awaitState("lift", fulfilled) })
		time.Sleep(10 * time.Second)
		require.Less(t, y.crane.started()["lift"], 2, "the crane lifted again")
	})
}
