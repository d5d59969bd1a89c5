package backup_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

const dock = "quay/clerk/dock"

// ship has one subject of the yard tell the quay's dock a note.
func (y *yard) ship(note string) { y.send(named("voice"), order{To: dock, Then: &order{Note: note}}) }

func (y *yard) awaitNote(note string) {
	y.T.Helper()
	y.await(note+" arrives", func() bool { return slices.Contains(y.notes(dock), note) })
}

// awaitHeld returns a subject's first parked item, which must await a ruling.
func (y *yard) awaitHeld(subject string) (held *tesselv1.Parked) {
	y.T.Helper()
	y.await("a message is held", func() bool {
		d, _ := y.client.API().Describe(y.T.Context(), &tesselv1.DescribeRequest{Subject: subject})
		if len(d.GetParked()) > 0 {
			held = d.Parked[0]
		}
		return held != nil
	})
	require.True(y.T, refusal.Is(held.Failure, refusal.MayRepeat), held)
	return held
}

func TestAMessageThatWaitedInABackupStartsNothingTwiceIfBothSitesAreRestored(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		quay := y.foundWithQuay()
		quayFile, servers := quay.Backup(), quay.Servers()
		quay.Kill(servers...)
		y.send(named("voice"), order{To: dock, Then: &order{Note: "job", Job: "job"}})
		file := y.Backup()
		quay.Start(servers...)
		quay.awaitStart("job")

		y.Kill(y.Servers()...)
		quay.Restore(quayFile)
		y.Restore(file)
		quay.awaitNote("job")
		time.Sleep(5 * time.Second)
		quay.requireNoRepeat()
		require.True(t, quay.awaitState("job", inDoubt).Reopened)
	})
}

func TestAMessageInABackupIsTakenOnceThoughAnOlderBackupWasRestoredFirst(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		quay := y.foundWithQuay()
		y.ship("first")
		quay.awaitNote("first")
		older, servers := y.Backup(), quay.Servers()
		quay.Kill(servers...)
		y.ship("waited")
		newer := y.Backup()
		y.Kill(y.Servers()...)
		quay.Start(servers...)
		for i, file := range [][]byte{older, newer, newer} {
			y.Restore(file)
			y.ship(fmt.Sprint(i))
			quay.awaitNote(fmt.Sprint(i))
		}
		require.Equal(t, []string{"first", "0", "waited", "1", "2"}, quay.notes(dock))
	})
}

func TestAMessageInABackupThatMayRepeatItsEchoFromAnOlderOneAwaitsARuling(t *testing.T) {
	longtest.Only(t)
	inYard(t, func(t *testing.T, y *yard) {
		quay := y.foundWithQuay()
		y.send(named("voice"), order{After: 10 * time.Second, Then: &order{To: dock, Then: &order{Note: "once"}}})
		older, servers := y.Backup(), quay.Servers()
		quay.Kill(servers...)
		time.Sleep(15 * time.Second)
		newer := y.Backup()
		y.Kill(y.Servers()...)
		quay.Start(servers...)

		y.Restore(older)
		quay.awaitNote("once")
		y.ship("new")
		quay.awaitNote("new")
		y.Restore(newer)
		time.Sleep(time.Minute)
		require.Equal(t, []string{"once", "new"}, quay.notes(dock))
		quay.awaitHeld(dock)
	})
}

func TestAnEchoThatMayRepeatAMessageAwaitsARuling(t *testing.T) {
	longtest.Only(t)
	inYard(t, func(t *testing.T, y *yard) {
		quay := y.foundWithQuay()
		y.ship("before")
		y.send(named("quiet"), order{To: dock, Then: &order{Note: "quiet"}})
		quay.awaitNote("quiet")
		y.send(named("voice"), order{After: 10 * time.Second, Then: &order{To: dock, Then: &order{Note: "once"}}})
		y.send(named("quiet"), order{After: 50 * time.Second, Then: &order{To: dock, Then: &order{Note: "never sent"}}})
		file := y.Backup()
		quay.awaitNote("once")

		y.Restore(file)
		quay.awaitNote("never sent")
		y.ship("behind")
		// Neither time, a new holder nor a retry that does not name it may stand in for the ruling.
		quay.awaitHeld(dock)
		_, err := quay.client.API().RetryParked(t.Context(), &tesselv1.RetryParkedRequest{Subject: dock})
		require.NoError(t, err)
		quay.restart()
		time.Sleep(time.Minute)
		require.ElementsMatch(t, []string{"before", "quiet", "once", "never sent"}, quay.notes(dock))
		_, err = quay.client.API().DiscardParked(t.Context(), &tesselv1.DiscardParkedRequest{Subject: dock, Id: quay.awaitHeld(dock).Id, By: "ops", Reason: "it came"})
		require.NoError(t, err)
		quay.awaitNote("behind")
		require.Len(t, quay.notes(dock), 5)
	})
}

func TestARestoredSiteIsSentMoreThanItsSendersKeep(t *testing.T) {
	longtest.Only(t)
	inYard(t, func(t *testing.T, y *yard) {
		const idle = "quay/clerk/idle"
		quay := y.foundWithQuay()
		sent := []string{"in the backup"}
		y.ship(sent[0])
		quay.awaitNote(sent[0])
		file := quay.Backup()
		y.send(named("voice"), order{To: idle, Then: &order{Note: "job", Job: "job"}})
		quay.awaitStart("job")
		for i := range 30 {
			sent = append(sent, fmt.Sprint(i))
			y.send(named("voice"), order{To: dock, Then: &order{Note: fmt.Sprint(i), Else: &order{Note: strings.Repeat("x", 200<<10)}}})
		}
		quay.awaitNote("29")

		for _, last := range []string{"new", "newer"} {
			quay.Kill(quay.Servers()...)
			y.restart()
			y.ship(last)
			sent = append(sent, last)
			quay.Restore(file)
			quay.awaitNote(last)
			require.Equal(t, sent, quay.notes(dock))
			require.True(t, quay.awaitState("job", inDoubt).Reopened)
			require.Equal(t, []string{"job"}, quay.notes(idle))
			quay.requireNoRepeat()
		}
	})
}

func TestMessagesArriveFromPositionsThatAnAbandonmentUsesAgain(t *testing.T) {
	inYard(t, func(_ *testing.T, y *yard) {
		quay := y.foundWithQuay()
		y.ship("everywhere")
		time.Sleep(time.Second)
		y.Kill("yard3")
		for range 5 {
			y.ship("on two")
		}
		quay.await("all have come", func() bool { return len(quay.notes(dock)) == 6 })
		y.Kill("yard1", "yard2")
		y.Start("yard3")
		y.abandonDisks("yard1", "yard2")
		y.ship("afterwards")
		quay.awaitNote("afterwards")
	})
}

func TestAMessageThatOnlyAbandonedDisksTookIsSentAgain(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		quay := y.foundWithQuay()
		y.ship("everywhere")
		quay.awaitNote("everywhere")
		time.Sleep(time.Second)
		quay.Kill("quay3")
		y.ship("on two")
		quay.awaitNote("on two")
		time.Sleep(time.Second)
		quay.Kill("quay1", "quay2")
		quay.Start("quay3")
		quay.abandonDisks("quay1", "quay2")
		y.ship("afterwards")
		quay.awaitNote("afterwards")
		require.Equal(t, []string{"everywhere", "on two", "afterwards"}, quay.notes(dock), "the message is dropped")
	})
}

// abandonDisks starts some stopped servers empty, and accepts the loss.
func (y *yard) abandonDisks(servers ...string) {
	y.T.Helper()
	for _, name := range servers {
		y.Disks[name] = vfs.NewCrashableMem()
	}
	y.Start(servers...)
	y.await("the site goes on", func() bool {
		_, _ = y.client.Admin().AbandonServers(y.T.Context(), &tesselv1.AbandonRequest{Yes: true, OldDisks: true})
		_, err := y.client.API().Describe(y.T.Context(), &tesselv1.DescribeRequest{Subject: named("voice")})
		return err == nil || refusal.Is(err, refusal.NotFound)
	})
}

func TestMessagesInABackupArriveThoughTheirStepsWereAbandoned(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		quay := y.foundWithQuay()
		y.ship("early")
		quay.awaitNote("early")
		time.Sleep(time.Second)
		servers := quay.Servers()
		quay.Kill(servers...)
		y.Kill("yard3")
		for i := range 5 {
			y.ship(fmt.Sprint(i))
		}
		file := y.Backup()
		y.Kill("yard1", "yard2")
		quay.Start(servers...)
		y.Start("yard3")
		y.abandonDisks("yard1", "yard2")
		y.ship("between")
		quay.awaitNote("between")

		for _, last := range []string{"last", "again"} {
			y.Restore(file)
			y.ship(last)
			quay.awaitNote(last)
		}
		require.Equal(t, []string{"early", "between", "0", "1", "2", "3", "4", "last", "again"}, quay.notes(dock))
	})
}

// keepUnsavedStep leaves only a leader whose log ends with an unsaved step. The others sent another message from its position.
func (y *yard) keepUnsavedStep(quay *yard) (others []string) {
	y.ship("saved")
	quay.awaitNote("saved")
	time.Sleep(5 * time.Second)
	leader := y.AwaitHealth().Shards[subject.Shard(named("voice"), nodetest.Shards)].Leader
	others = slices.DeleteFunc(y.Servers(), func(name string) bool { return name == leader })
	for _, name := range others {
		y.Net.CutBoth(leader, name)
	}
	request, err := y.obey.Request(named("voice"), order{To: dock, Then: &order{Note: "kept"}})
	require.NoError(y.T, err)
	ctx, cancel := context.WithTimeout(y.T.Context(), 100*time.Millisecond)
	defer cancel()
	_, err = y.Direct(leader).Send(ctx, request)
	require.Error(y.T, err)
	y.Kill(leader)
	y.ship("lost")
	quay.awaitNote("lost")

	y.Kill(others...)
	y.Net.HealAll()
	y.Start(leader)
	return others
}

func TestTheMessageOfAStepThatACutOffLeaderKeptAwaitsARuling(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		quay := y.foundWithQuay()
		y.abandonDisks(y.keepUnsavedStep(quay)...)
		require.Contains(t, string(quay.awaitHeld(dock).Item.GetMessage().Data), "kept")
		require.Equal(t, []string{"saved", "lost"}, quay.notes(dock))
	})
}

func TestAnEchoOfAMessageSentAfterAnAbandonmentAwaitsARuling(t *testing.T) {
	longtest.Only(t)
	inYard(t, func(t *testing.T, y *yard) {
		quay := y.foundWithQuay()
		y.send(named("voice"), order{After: time.Minute, Then: &order{To: dock, Then: &order{Note: "once"}}})
		time.Sleep(time.Second)
		y.Kill("yard3")
		for range 10 {
			y.send(named("voice"), order{Note: "takes a position"})
		}
		file := y.Backup()
		y.Kill("yard1", "yard2")
		y.Start("yard3")
		y.abandonDisks("yard1", "yard2")
		quay.awaitNote("once")

		y.Restore(file)
		quay.awaitHeld(dock)
		require.Equal(t, []string{"once"}, quay.notes(dock))
	})
}

func TestOldMessagesAreSentAgainInOrderThoughTheirPositionsWereAbandoned(t *testing.T) {
	longtest.Only(t)
	inYard(t, func(t *testing.T, y *yard) {
		quay := y.foundWithQuay()
		file := quay.Backup()
		ship := func(prefix string, count int) (notes []string) {
			for i := range count {
				notes = append(notes, fmt.Sprint(prefix, i))
				y.send(named("voice"), order{To: dock, Then: &order{Note: notes[i], Else: &order{Note: strings.Repeat("x", 200<<10)}}})
			}
			quay.awaitNote(notes[count-1])
			return notes
		}
		kept := ship("before", 3)
		time.Sleep(time.Second)
		y.Kill("yard3")
		ship("abandoned", 5)
		middle := quay.Backup()
		y.Kill("yard1", "yard2")
		y.Start("yard3")
		y.abandonDisks("yard1", "yard2")
		after := ship("after", 30)
		whole := quay.notes(dock)

		quay.Restore(middle)
		quay.awaitNote("after29")
		require.Equal(t, whole, quay.notes(dock))
		quay.Restore(file)
		quay.awaitNote("after29")
		require.Equal(t, slices.Concat(kept, after), quay.notes(dock))
	})
}
