package backup_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

// loseWhatFollows has two of three servers save some work, and abandons them.
func (y *yard) loseWhatFollows(work func()) {
	time.Sleep(time.Second)
	y.Kill(y.Server(3))
	work()
	time.Sleep(time.Second)
	y.Kill(y.Server(1), y.Server(2))
	y.Start(y.Server(3))
	y.abandonDisks(y.Server(1), y.Server(2))
}

func TestAMessageThatIsSentAgainAfterAnAbandonmentRepeatsNothing(t *testing.T) {
	longtest.Only(t)
	inYard(t, func(t *testing.T, y *yard) {
		quay, told, untold := y.foundWithQuay(), named("told"), named("untold")
		y.send(named("voice"), order{To: dock, Then: &order{Note: "kept", To: untold, Then: &order{Note: "kept"}}})
		y.awaitNotes(untold, "kept")
		quay.loseWhatFollows(func() {
			y.send(named("voice"), order{To: dock, Then: &order{Note: "lost", Job: "lift", Also: &order{To: told, Then: &order{Note: "once"}}}})
			quay.awaitStart("lift")
			y.awaitNotes(told, "once")
		})
		require.True(t, quay.awaitState("lift", inDoubt).Reopened)
		y.awaitHeld(told)

		y.send(named("voice"), order{To: dock, Then: &order{Note: "new", Job: "new", Also: &order{To: untold, Then: &order{Note: "new"}}}})
		quay.awaitState("new", fulfilled)
		y.awaitNotes(untold, "kept", "new")
		y.awaitNotes(told, "once")
		quay.awaitNotes(dock, "kept", "lost", "new")
		quay.requireNoRepeat()
	})
}

func TestMessagesAreSentAgainAfterEachAbandonmentAndARestore(t *testing.T) {
	longtest.Only(t)
	inYard(t, func(_ *testing.T, y *yard) {
		quay := y.foundWithQuay()
		var file []byte
		var want []string
		ship := func() {
			note := fmt.Sprint(len(want))
			want = append(want, note)
			y.send(named("voice"), order{To: dock, Then: &order{Note: note, Job: note}})
			quay.awaitStart(note)
			quay.awaitNotes(dock, want...)
		}
		for round := range 4 {
			if ship(); round == 1 {
				file = quay.Backup()
			}
			if quay.loseWhatFollows(ship); round == 1 {
				y.restart()
			}
			quay.awaitNotes(dock, want...)
			if quay.AwaitHealth(); round == 2 {
				quay.Restore(file)
				quay.awaitNotes(dock, want...)
			}
		}
		quay.requireNoRepeat()
	})
}

func TestAShardThatWentOnEmptyIsSentItsMessagesAgainByTheOthersOfItsSite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		y := newYard(nodetest.NewSite(t, nodetest.NewNetwork(1), "yard", 5)).found()
		receiver, shards := named("receiver"), y.AwaitHealth().Shards
		lost := shards[subject.Shard(receiver, nodetest.Shards)].Replicas
		unharmed := func(prefix string) string {
			for i := 0; ; i++ {
				name := named(fmt.Sprint(prefix, i))
				if slices.ContainsFunc(shards[subject.Shard(name, nodetest.Shards)].Replicas, func(s string) bool { return !slices.Contains(lost, s) }) {
					return name
				}
			}
		}
		sender, told := unharmed("sender"), unharmed("told")
		y.send(sender, order{To: receiver, Then: &order{Note: "lost", Job: "lift", Also: &order{To: told, Then: &order{Note: "once"}}}})
		y.awaitState("lift", fulfilled)
		y.awaitNotes(told, "once")
		time.Sleep(5 * time.Second)
		y.Kill(lost...)
		y.abandonDisks(lost...)
		y.await("every shard goes on", func() bool {
			_, _ = y.client.Admin().AbandonServers(t.Context(), &tesselv1.AbandonRequest{Yes: true})
			status, _ := y.client.Admin().GetSite(t.Context(), new(tesselv1.GetSiteRequest))
			return status != nil && !slices.ContainsFunc(status.Shards, func(s *tesselv1.ShardStatus) bool { return s.Leader == "" })
		})

		y.send(sender, order{To: receiver, Then: &order{Note: "new", Job: "new"}})
		y.awaitNotes(receiver, "lost", "new")
		y.awaitState("new", fulfilled)
		require.True(t, y.awaitState("lift", inDoubt).Reopened)
		y.awaitHeld(told)
		y.awaitNotes(told, "once")
		y.requireNoRepeat()
	})
}

// awaitNotes waits for the last of a subject's notes, and checks them all.
func (y *yard) awaitNotes(subject string, want ...string) {
	y.T.Helper()
	last := want[len(want)-1]
	y.await(last+" arrives", func() bool {
		notes, _, _ := y.Load(y.T.Context(), y.client, subject)
		return slices.Contains(notes, last)
	})
	require.Equal(y.T, want, y.notes(subject))
}
