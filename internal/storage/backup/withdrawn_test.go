package backup_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

// keepUnsavedCancel has a leader that is cut off cancel a lift, and be the only survivor.
func (y *yard) keepUnsavedCancel(lift order, meanwhile func()) {
	y.found().crane.setAway(true)
	lift.Job, lift.Then, lift.Else = "lift", &order{Note: "done"}, &order{Note: "called off", Job: "refund"}
	id := y.send(named("voice"), lift).Commitments[0]
	time.Sleep(20 * time.Second)
	leader := y.AwaitHealth().Shards[subject.Shard(named("voice"), nodetest.Shards)].Leader
	others := slices.DeleteFunc(y.Servers(), func(name string) bool { return name == leader })
	for _, name := range others {
		y.Net.CutBoth(leader, name)
	}
	request, err := y.obey.Request(named("voice"), order{CallsOff: id})
	require.NoError(y.T, err)
	ctx, cancel := context.WithTimeout(y.T.Context(), 100*time.Millisecond)
	defer cancel()
	_, err = y.Direct(leader).Send(ctx, request)
	require.Error(y.T, err)
	y.Kill(leader)
	meanwhile()
	y.Kill(others...)
	y.crane.setAway(false)
	y.Net.HealAll()
	y.Start(leader)
	y.abandonDisks(others...)
	y.CloseLoss()
	time.Sleep(time.Minute)
}

func TestAnUnsavedCancelOfWhatLostStepsDidIsWithdrawn(t *testing.T) {
	for _, key := range []string{"", "box"} {
		t.Run("key "+key, func(t *testing.T) {
			inYard(t, func(t *testing.T, y *yard) {
				y.keepUnsavedCancel(order{Key: key}, func() {
					y.crane.setAway(false)
					y.awaitStart("lift")
				})
				if key != "" { // A check cannot say who used a chosen key.
					y.rule(y.awaitState("lift", inDoubt), fulfilled)
				}
				lift := y.awaitState("lift", fulfilled)
				require.True(t, lift.CancelWithdrawn)
				require.True(t, slices.ContainsFunc(y.journal(named("voice")), func(e *tesselv1.JournalEntry) bool {
					return slices.ContainsFunc(e.Entry.Commitments, func(c *tesselv1.CommitmentChange) bool { return c.Id == lift.Id && c.GetDoubt() != "" })
				}), "an entry records the doubt")
				y.awaitNotes(named("voice"), "called off", "done")
				y.restart()
				y.awaitState("lift", fulfilled)
				require.Equal(t, map[string]int{"lift": 1}, y.crane.started(), "the refund does not start")
			})
		})
	}
}

func TestASubjectHearsOnceOfAnUnsavedCancelThatARulingBearsOut(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		y.keepUnsavedCancel(order{}, func() {})
		require.NoError(t, y.ruleCancelled(y.awaitState("lift", inDoubt)))
		y.awaitState("lift", cancelled)
		require.Equal(t, []string{"called off"}, y.notes(named("voice")))
		require.Len(t, y.commitments()["refund"], 1)
		require.Empty(t, y.crane.started())
	})
}

func TestASubjectGoesOnAfterTheDeadlineOfAWithdrawnCancel(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		due := time.Now().Add(5 * time.Minute)
		y.keepUnsavedCancel(order{Due: due}, func() {})
		require.False(t, y.awaitState("lift", inDoubt).Overdue)
		time.Sleep(time.Until(due) + time.Minute)
		lift := y.awaitState("lift", inDoubt)
		require.True(t, lift.Overdue)
		require.NoError(t, y.ruleCancelled(lift))
		y.awaitState("lift", cancelled)
		require.Equal(t, []string{"called off"}, y.notes(named("voice")))
	})
}

func TestASubjectGoesOnAfterARulingThatKeepsTheEchoOfAWithdrawnCancel(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		y.keepUnsavedCancel(order{}, func() {})
		lift := y.awaitState("lift", inDoubt)
		_, err := y.client.API().ResolveCommitment(t.Context(), &tesselv1.ResolveCommitmentRequest{
			Subject: lift.Subject, Id: lift.Id, State: cancelled, By: "ops", Reason: "I looked", KeepsEcho: true,
			IdempotencyKey: lift.IdempotencyKey, ReleasedAt: lift.OpenedAt, EchoMs: lift.EchoMs,
		})
		require.NoError(t, err)
		y.awaitState("lift", cancelled)
		require.Equal(t, []string{"called off"}, y.notes(named("voice")))
	})
}
