package backup_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

// besideVoice returns the first numbered name that is in the voice's shard, or the first that is not.
func besideVoice(prefix string, same bool) string {
	for i := 0; ; i++ {
		if name := fmt.Sprint(prefix, i); (subject.Shard(name, nodetest.Shards) == subject.Shard(named("voice"), nodetest.Shards)) == same {
			return name
		}
	}
}

func TestAnAbandonmentLeavesKeysAsTheirSurvivingCommitmentsDid(t *testing.T) {
	for name, pause := range map[string]time.Duration{"at once": 0, "after a restart": time.Minute} {
		t.Run(name, func(t *testing.T) {
			inYardOfFour(t, func(y, _ *yard) {
				holder, used, freed := besideVoice(named("holder"), false), besideVoice("used", true), besideVoice("freed", true)
				y.crane.setAway(true)
				y.send(holder, order{Job: "called off", Key: freed})
				y.abandonVoice(func() {
					_, err := y.client.API().CancelCommitment(y.T.Context(), &tesselv1.CancelCommitmentRequest{
						Subject: holder, Id: y.commitments()["called off"][0].Id, Reason: "replanned",
					})
					require.NoError(y.T, err)
					y.awaitState("called off", cancelled)
					y.crane.setAway(false)
					y.send(holder, order{Job: "done", Key: used})
					y.awaitState("done", fulfilled)
					time.Sleep(5 * time.Second)
				})
				y.CloseLoss()
				if pause > 0 {
					time.Sleep(pause)
					y.restart()
				}
				y.awaitState("done", fulfilled)
				y.send(holder, order{Job: "repeat", Key: used})
				y.send(holder, order{Job: "replacement", Key: freed})
				y.awaitState("repeat", cancelled)
				y.awaitState("replacement", fulfilled)
			})
		})
	}
}

func TestAUsedKeyIsRefusedBeforeTheSweepComesToItsCommitment(t *testing.T) {
	longtest.Only(t)
	inYardOfFour(t, func(y, _ *yard) {
		holder, used := besideVoice(named("holder"), false), besideVoice("used", true)
		for i := range 300 {
			y.send(holder, order{Job: "earlier", Key: besideVoice(fmt.Sprint("earlier", i, "-"), true)})
		}
		y.abandonVoice(func() {
			y.send(holder, order{Job: "done", Key: used})
			y.awaitState("done", fulfilled)
			time.Sleep(5 * time.Second)
			for _, from := range y.Servers() { // The sweep then takes seconds to claim the earlier keys again.
				for _, to := range y.Servers() {
					y.Net.SetDelay(from, to, 50*time.Millisecond)
				}
			}
		})
		y.CloseLoss()
		y.send(named("voice"), order{Job: "repeat", Key: used})
		y.awaitState("repeat", cancelled)
	})
}

func TestAKeyStaysWithACallWhoseGrantNoEntryRecords(t *testing.T) {
	inYardOfFour(t, func(y, _ *yard) {
		holder, used := besideVoice(named("holder"), false), besideVoice("used", true)
		y.crane.endless = "early"
		y.abandonVoice(func() {
			y.send(holder, order{Job: "first", Key: besideVoice("first", true)})
			y.awaitState("first", fulfilled)
			y.send(holder, order{Job: "early", Key: used})
			y.awaitStart("early")
			require.True(y.T, y.commitments()["early"][0].AwaitingKey)
		})
		for i := range 4 {
			y.send(named(fmt.Sprint("rival", i)), order{Job: "repeat", Key: used})
		}
		y.CloseLoss()
		y.awaitState("early", fulfilled)
		y.awaitState("repeat", cancelled)
		require.Equal(y.T, map[string]int{"first": 1, "early": 1}, y.crane.started())
	})
}
