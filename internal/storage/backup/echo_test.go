package backup_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

func named(name string) string { return "yard/clerk/" + name }

func TestAWaitingCommitmentIsPutInDoubt(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		y.found().crane.setAway(true)
		y.send(named("a"), order{Job: "first", Then: &order{Job: "second", Then: &order{Job: "third"}}})
		y.send(named("b"), order{Job: "keyed", Key: "k"})
		y.await("both wait, released to no run", func() bool {
			now := y.commitments()
			return now["first"][0].Release == nil && now["keyed"][0].Release == nil && !now["keyed"][0].AwaitingKey
		})
		file := y.Backup()
		y.crane.setAway(false)
		y.awaitStart("third")
		y.awaitStart("keyed")

		y.crane.setAway(true)
		y.Restore(file)
		first := y.awaitState("first", inDoubt)
		require.Nil(t, first.Release)
		decided, err := y.client.API().CancelCommitment(t.Context(), &tesselv1.CancelCommitmentRequest{Subject: first.Subject, Id: first.Id, By: "ops", Reason: "no"})
		require.NoError(t, err)
		require.Equal(t, inDoubt, decided.Commitment.State)

		y.crane.setAway(false)
		require.Equal(t, tesselv1.Basis_LOOKUP, y.awaitState("first", fulfilled).Settlement.Basis)
		// The crane knows the next job under another key, so its "never saw it" must not count.
		time.Sleep(20 * time.Second)
		require.Equal(t, inDoubt, y.commitments()["keyed"][0].State, "a check cannot say who used a chosen key")
		second := y.awaitState("second", inDoubt)
		require.True(t, second.Reopened)
		y.rule(second, fulfilled)
		y.awaitState("third", inDoubt)
		y.requireNoRepeat()
	})
}

func TestWorkThatFailedInLostStepsIsCancelledAndNotCompensatedAgain(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		y.found().send(named("a"), order{After: 5 * time.Second, Then: &order{Job: "lift", Else: &order{Job: "refund"}}})
		y.Restore(y.Backup())
		lift := y.awaitState("lift", inDoubt)
		ruling := &tesselv1.ResolveCommitmentRequest{Subject: lift.Subject, Id: lift.Id, State: cancelled, By: "ops", Reason: "it failed", EchoMs: lift.EchoMs, KeepsEcho: true}
		_, err := y.client.API().ResolveCommitment(t.Context(), ruling)
		require.NoError(t, err)
		y.awaitState("lift", cancelled)
		require.True(t, y.awaitState("refund", inDoubt).Reopened)
		require.Empty(t, y.crane.started())
	})
}

func TestPendingWorkIsHandledAgainAndStartsNothing(t *testing.T) {
	longtest.Only(t)
	inYard(t, func(t *testing.T, y *yard) {
		y.found().send(named("timer"), order{After: 15 * time.Second, Then: &order{Job: "timer"}})
		y.send(named("far"), order{After: 3 * time.Minute, Then: &order{Job: "far"}})
		y.hosted = false
		y.restart()
		queue := func(name string, o order) {
			require.Equal(t, tesselv1.Status_QUEUED, y.send(named(name), o, tessel.Queue(time.Hour)).Status)
		}
		queue("request", order{Job: "request"})
		queue("keyed", order{Job: "keyed", Key: "k"})
		queue("rival", order{Job: "keyed", Key: "k"})
		queue("message", order{To: named("relay"), Then: &order{After: time.Second, Then: &order{Job: "relayed"}}})
		queue("later", order{After: 2 * time.Minute, Then: &order{Job: "later"}})
		file := y.Backup()
		y.hosted = true
		y.restart()
		for _, job := range []string{"request", "keyed", "relayed", "timer"} {
			y.awaitStart(job)
		}

		y.Restore(file)
		for _, job := range []string{"request", "relayed", "timer"} {
			require.True(t, y.awaitState(job, inDoubt).Reopened, job)
		}
		y.CloseLoss()
		rivalsInDoubt := func() bool {
			rivals := y.commitments()["keyed"]
			return len(rivals) == 2 && rivals[0].State == inDoubt && rivals[1].State == inDoubt
		}
		y.await("the key's holder and its rival are in doubt", rivalsInDoubt)
		y.send(named("request"), order{Job: "fresh"})
		y.awaitStart("fresh")
		// The earlier site was gone before these were due.
		y.endEcho(named("later"))
		y.endEcho(named("far"))
		time.Sleep(time.Minute)
		y.awaitStart("later")
		y.awaitStart("far")
		require.True(t, rivalsInDoubt(), "a check cannot say which of them used the key")
		require.True(t, slices.ContainsFunc(y.commitments()["keyed"], func(c *tesselv1.Commitment) bool { return c.State == inDoubt && c.AwaitingKey }))
		y.requireNoRepeat()
	})
}

func TestARulingThatNothingWasDoneLetsTheSubjectTryAgain(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		y.found().crane.setAway(true)
		y.send(named("a"), order{Job: "try 1", Key: "k", Else: &order{Job: "try 2", Else: &order{Job: "try 3"}}})
		y.await("it has its key", func() bool { return !y.commitments()["try 1"][0].AwaitingKey })
		y.Restore(y.Backup())
		y.crane.setAway(false)
		require.Equal(t, tesselv1.Basis_KEY_CLOSED, y.awaitState("try 1", cancelled).Settlement.Basis)
		require.NoError(t, y.ruleCancelled(y.awaitState("try 2", inDoubt)))
		y.awaitState("try 3", fulfilled)
		require.Equal(t, map[string]int{"try 3": 1}, y.crane.started())
	})
}

func TestEpochsRiseAndKeysStayUniqueThroughAnyRestores(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		jobs := 0
		// The second subject is in no backup that is restored first.
		work := func(subjects ...string) {
			for _, subject := range subjects {
				for range 3 {
					jobs++
					y.send(subject, order{Job: fmt.Sprint(jobs)})
					y.awaitState(fmt.Sprint(jobs), fulfilled)
					_, err := y.client.Admin().TakeOverSubject(t.Context(), &tesselv1.TakeOverSubjectRequest{Subject: subject})
					require.NoError(t, err)
				}
			}
		}
		y.found()
		work(named("a"))
		first := y.Backup()
		work(named("a"), named("b"))
		y.Restore(first)
		work(named("a"), named("b"))
		second := y.Backup()
		work(named("a"), named("b"))
		for _, file := range [][]byte{second, first} {
			y.Restore(file)
			work(named("a"), named("b"))
		}

		highest, keys := map[string]uint64{}, map[string]bool{}
		for _, call := range y.crane.calls {
			require.Greater(t, call.Epoch, highest[call.Subject])
			require.False(t, keys[call.IdempotencyKey])
			highest[call.Subject], keys[call.IdempotencyKey] = call.Epoch, true
		}
		require.Len(t, keys, jobs)
	})
}

func TestTheJournalRecordsTheRestoreAndLaterCursorsAreRefused(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		kept := y.found().send(named("a"), order{Note: "kept"}, tessel.RequestID("kept"))
		readFeed := func(cursor string) (string, error) {
			for page, err := range y.client.Feed(t.Context(), &tesselv1.FollowFeedRequest{Cursor: cursor, UntilCaughtUp: true}) {
				if err != nil {
					return "", err
				}
				cursor = page.Cursor
			}
			return cursor, nil
		}
		within, err := readFeed("")
		require.NoError(t, err)
		file := y.Backup()
		y.send(named("a"), order{Note: "lost"})
		beyond, err := readFeed(within)
		require.NoError(t, err)
		lost := y.journal(named("a"))[kept.Position]
		y.Restore(file)
		requireRefused := func() {
			_, err := y.client.API().ReadJournal(t.Context(), &tesselv1.ReadJournalRequest{Subject: named("a"), After: lost.Entry.Position, AfterHash: lost.Hash})
			require.True(t, refusal.Is(err, refusal.WrongCursor), "%v", err)
			_, err = readFeed(beyond)
			require.True(t, refusal.Is(err, refusal.WrongCursor), "%v", err)
			_, err = readFeed(within)
			require.NoError(t, err)
		}
		requireRefused()
		// The client's lane is ahead of what the shard remembers.
		require.Equal(t, lost.Entry.Position, y.send(named("a"), order{Note: "new"}).Position)
		requireRefused()
		require.Equal(t, kept.Position, y.send(named("a"), order{Note: "kept"}, tessel.RequestID("kept")).Position)
		require.Equal(t, []string{"kept", "new"}, y.notes(named("a")))
		require.Contains(t, y.journal(named("a"))[kept.Position].Entry.Begin.Takeover, "restored from its backup")
	})
}

func (y *yard) foundWithQuay() *yard {
	quay := newYard(nodetest.NewSite(y.T, y.Net, "quay", 3))
	for _, site := range []*yard{y, quay} {
		adjust := site.Adjust
		site.Adjust = func(cfg *node.Config) {
			adjust(cfg)
			cfg.Others = map[string]node.OtherSite{"yard": {Servers: y.Founders, Shards: nodetest.Shards}, "quay": {Servers: quay.Founders, Shards: nodetest.Shards}}
		}
		site.found()
	}
	return quay
}

func TestMessagesBetweenARestoredSiteAndAnother(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		const here, there = "yard/clerk/a", "quay/clerk/a"
		quay := y.foundWithQuay()
		tell := func(from *yard, to *yard, note string) {
			from.send(from.Name+"/clerk/voice", order{To: to.Name + "/clerk/a", Then: &order{Note: note}})
		}
		arrives := func(to *yard, note string) {
			y.await(note+" arrives", func() bool { return slices.Contains(to.notes(to.Name+"/clerk/a"), note) })
		}
		y.send(here, order{Note: "born"})
		quay.send(there, order{Note: "born"})
		tell(quay, y, "in the backup")
		arrives(y, "in the backup")
		y.send(named("timer"), order{After: 10 * time.Second, Then: &order{To: "quay/clerk/b", Then: &order{Job: "abroad"}}})
		quayServers := quay.Servers()
		quay.Kill(quayServers...)
		tell(y, quay, "in the outbox")
		file := y.Backup()
		quay.Start(quayServers...)
		quay.AwaitHealth()
		for n := range 3 {
			tell(y, quay, fmt.Sprint("since ", n))
		}
		tell(quay, y, "after the backup")
		arrives(quay, "since 2")
		arrives(y, "after the backup")
		quay.awaitStart("abroad")

		y.Kill(y.Servers()...)
		tell(quay, y, "during the outage")
		y.Restore(file)
		tell(y, quay, "at a used position")
		arrives(quay, "at a used position")
		arrives(y, "during the outage")
		require.Equal(t, []string{"born", "in the outbox", "since 0", "since 1", "since 2", "at a used position"}, quay.notes(there))
		require.Equal(t, []string{"born", "in the backup", "after the backup", "during the outage"}, y.notes(here))
		quay.awaitHeld("quay/clerk/b")
		_, err := quay.client.API().RetryParked(t.Context(), &tesselv1.RetryParkedRequest{Subject: "quay/clerk/b", Id: quay.awaitHeld("quay/clerk/b").Id})
		require.NoError(t, err)
		quay.await("the timer's message comes again, as an echo", func() bool {
			return slices.ContainsFunc(quay.commitments()["abroad"], func(c *tesselv1.Commitment) bool { return c.State == inDoubt })
		})
		quay.requireNoRepeat()
	})
}

func TestARestoredSiteIsSentWhatItForgotAndStartsNoneOfItTwice(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		quay := y.foundWithQuay()
		tell := func(to, job string) {
			quay.send("quay/clerk/voice", order{To: named(to), Then: &order{Note: job, Job: job}})
		}
		tell("a", "before")
		y.awaitState("before", fulfilled)
		file := y.Backup()
		tell("a", "acknowledged")
		tell("idle", "to a queue that stays empty")
		y.awaitStart("acknowledged")
		y.awaitStart("to a queue that stays empty")
		time.Sleep(time.Second)
		for _, from := range y.Servers() {
			for _, to := range quay.Servers() {
				y.Net.Cut(from, to)
			}
		}
		tell("a", "unacknowledged")
		y.awaitStart("unacknowledged")
		y.Kill(y.Servers()...)
		y.Net.HealAll()
		quay.restart()
		tell("a", "never sent")

		for range 2 {
			y.Restore(file)
			y.await("all have come", func() bool { return len(y.notes(named("a"))) >= 4 && len(y.notes(named("idle"))) > 0 })
			y.awaitStart("never sent")
			time.Sleep(5 * time.Second)
			require.Equal(t, []string{"before", "acknowledged", "unacknowledged", "never sent"}, y.notes(named("a")))
			for _, job := range []string{"acknowledged", "unacknowledged", "to a queue that stays empty"} {
				require.True(t, y.awaitState(job, inDoubt).Reopened, job)
			}
			y.requireNoRepeat()
		}
	})
}

func (y *yard) awaitRefusal(process *node.Process) {
	y.await("a process of the earlier site stops", func() bool { return len(process.Failed()) > 0 })
	require.ErrorContains(y.T, <-process.Failed(), "another cluster")
}

func TestTheEarlierSitesProcessesAreShutOut(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		adjust := y.Adjust
		y.Adjust = func(cfg *node.Config) {
			if adjust(cfg); cfg.Name == "worker" {
				cfg.DataDir = ""
			}
		}
		y.found().Start("worker", "yard4")
		y.Await("both have joined", func(status *tesselv1.SiteStatus) bool {
			return nodetest.Host(status, "worker") != nil && nodetest.Host(status, "yard4").GetReplicas() > 0 && len(status.Problems) == 0 && !nodetest.Moving(status)
		})
		survivors := map[string]*node.Process{"worker": y.Running["worker"], "yard4": y.Running["yard4"]}
		for name, process := range survivors {
			t.Cleanup(func() { _ = process.Close() })
			y.send(named(name), order{Note: "kept"})
			_, err := y.client.Admin().TakeOverSubject(t.Context(), &tesselv1.TakeOverSubjectRequest{Subject: named(name), To: name})
			require.NoError(t, err)
			y.send(named(name), order{Note: "pinned"})
			delete(y.Running, name)
		}
		file := y.Backup()
		oldDisk := y.Copy("yard1")
		y.Kill(y.Servers()...)
		clear(y.Disks)
		require.NoError(t, y.TryRestore("yard1", file))
		for _, founder := range y.Founders {
			y.Net.Boot(founder.Name)
		}
		time.Sleep(time.Second)
		// The empty servers hear the survivors before they hear the restored one.
		y.Net.SetDelay("yard1", "yard2", 20*time.Millisecond)
		y.Net.SetDelay("yard1", "yard3", 20*time.Millisecond)
		y.Start("yard2", "yard3")
		time.Sleep(150 * time.Millisecond)
		y.Start("yard1")
		for name, process := range survivors {
			y.awaitRefusal(process)
			require.NoError(t, process.Close())
			y.client = y.Client() // One that knows only the earlier site could not tell which site had an unanswered request.
			y.send(named(name), order{Note: "new"})
			require.Equal(t, []string{"kept", "pinned", "new"}, y.notes(named(name)))
		}
		require.Len(t, y.AwaitHealth().Hosts, 3)

		y.Kill("yard1")
		y.Disks["yard1"] = oldDisk
		old, err := y.TryStart("yard1")
		require.NoError(t, err)
		t.Cleanup(func() { _ = old.Close() })
		// Two of its four servers are strangers, which is too few to stop it.
		y.Await("the old disk is named", func(status *tesselv1.SiteStatus) bool {
			return slices.Contains(status.Problems, "yard1 has data from another cluster, and is ignored")
		})
		y.send(named("worker"), order{Note: "newer"})
		require.Equal(t, []string{"kept", "pinned", "new", "newer"}, y.notes(named("worker")))
	})
}

func TestAClosedKeyThatTheRuntimeMadeLeavesARestoredCommitmentInDoubt(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		y.found().crane.setAway(true)
		y.send(named("a"), order{Job: "job"})
		y.Restore(y.Backup())
		y.crane.setAway(false)
		time.Sleep(time.Minute)
		require.Zero(t, y.awaitState("job", inDoubt).FreshKeys)
		require.Empty(t, y.crane.started())
	})
}

func TestHarmlessWorkStartsAgainAtOnceAfterARestore(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		clerks := defineClerk()
		clerks.lift.Harmless()
		y := newYardOf(nodetest.NewSite(t, nodetest.NewNetwork(1), "yard", 3), clerks)
		y.found().crane.setAway(true)
		y.send(named("a"), order{Job: "pending", Then: &order{After: time.Second, Then: &order{Job: "next tick"}}})
		file := y.Backup()
		time.Sleep(10 * time.Minute)
		y.Restore(file)
		y.crane.setAway(false)
		began := time.Now()
		require.True(t, y.awaitState("next tick", fulfilled).Reopened)
		require.Less(t, time.Since(began), 10*time.Second)
		require.Equal(t, map[string]int{"pending": 1, "next tick": 1}, y.crane.started())
	})
}
