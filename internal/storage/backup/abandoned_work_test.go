package backup_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

func TestWorkThatWasPendingAtAnAbandonmentIsNotDoneTwice(t *testing.T) {
	job := order{Job: "job"}
	for name, c := range map[string]struct {
		unhosted bool
		pend     func(*yard)
	}{
		"a timer": {pend: func(y *yard) { y.send(named("a"), order{After: 5 * time.Second, Then: &job}) }},
		"a timer that tells": {pend: func(y *yard) {
			y.send(named("a"), order{After: 5 * time.Second, Then: &order{To: named("b"), Then: &job}})
		}},
		"an unreleased commitment": {pend: func(y *yard) { y.send(named("a"), job) }},
		"a queued request":         {unhosted: true, pend: func(y *yard) { y.send(named("a"), job, tessel.Queue(time.Hour)) }},
	} {
		t.Run(name, func(t *testing.T) {
			inYard(t, func(_ *testing.T, y *yard) {
				y.hosted = !c.unhosted
				y.found().crane.setAway(true)
				c.pend(y)
				y.loseWhatFollows(func() {
					if y.hosted = true; c.unhosted {
						y.Start("w1")
						defer y.Kill("w1")
					}
					y.crane.setAway(false)
					y.awaitStart("job")
				})
				y.awaitState("job", inDoubt)
				time.Sleep(time.Minute)
				y.send(named("a"), order{After: time.Second, Then: &order{To: named("c"), Then: &order{Job: "new"}}})
				y.awaitState("new", fulfilled)
				y.requireNoRepeat()
			})
		})
	}
}

// abandonWithTimers sets timers in every shard, and abandons servers that stop before those are due.
func (y *yard) abandonWithTimers(req *tesselv1.AbandonRequest) (work map[tesselv1.PendingWork]bool, jobs []string) {
	for i := range 4 * nodetest.Shards {
		jobs = append(jobs, fmt.Sprint(i))
		y.send(named(jobs[i]), order{After: 30 * time.Second, Then: &order{Job: jobs[i]}})
	}
	time.Sleep(time.Second)
	y.Kill(req.Servers...)
	time.Sleep(3 * time.Second)
	req.Yes, work = true, map[tesselv1.PendingWork]bool{}
	result, err := y.client.Admin().AbandonServers(y.T.Context(), req)
	require.NoError(y.T, err)
	for _, loss := range result.Shards {
		if require.True(y.T, loss.Forced, loss); !loss.Control {
			work[loss.PendingWork] = true
		}
	}
	return work, jobs
}

func TestPendingWorkGoesOnOnlyIfNothingWasLost(t *testing.T) {
	for _, c := range []struct {
		work        tesselv1.PendingWork
		servers     int
		nothingLost bool
		state       tesselv1.CommitmentState
	}{
		{work: tesselv1.PendingWork_PENDING_WORK_ECHOES, servers: 3, state: inDoubt},
		{work: tesselv1.PendingWork_PENDING_WORK_RULED_NEW, servers: 3, nothingLost: true, state: fulfilled},
		{work: tesselv1.PendingWork_PENDING_WORK_PROVED_NEW, servers: 5, state: fulfilled},
	} {
		t.Run(c.work.String(), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				y := newYard(nodetest.NewSite(t, nodetest.NewNetwork(1), "yard", c.servers))
				y.found()
				time.Sleep(5 * time.Second) // for the witnesses to be chosen
				lost := y.AwaitHealth().Shards[subject.Shard(named("0"), nodetest.Shards)].Replicas[:2]
				work, jobs := y.abandonWithTimers(&tesselv1.AbandonRequest{Servers: lost, NothingLost: c.nothingLost})
				require.Equal(t, map[tesselv1.PendingWork]bool{c.work: true}, work)
				for _, job := range jobs {
					y.awaitState(job, c.state)
				}
			})
		})
	}
}

func TestADatedRetryOfAnAbandonedRequestDoesNotRunAgain(t *testing.T) {
	for _, format := range []uint32{version.Oldest, version.Current} {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) { retryAbandonedRequests(t, format) })
	}
}

func retryAbandonedRequests(t *testing.T, format uint32) {
	inYard(t, func(t *testing.T, y *yard) {
		y.UnfinishedAt(format)
		y.found()
		caller, err := client.New([]string{"yard1:2", "yard2:2", "yard3:2"}, client.WithDialer(y.Net.Boot("deaf").Dial))
		require.NoError(t, err)
		defer caller.Close()
		// unanswered sends a request while its caller hears nothing.
		unanswered := func(req *tesselv1.SendRequest, patience time.Duration) <-chan *tesselv1.Receipt {
			y.Net.HealAll()
			time.Sleep(3 * time.Second)
			y.Net.Cut(fault.Anyone, "deaf")
			answer := make(chan *tesselv1.Receipt, 1)
			caller.SendAsync(req, time.Now().Add(patience), func(receipt *tesselv1.Receipt) { answer <- receipt })
			time.Sleep(2 * time.Second)
			return answer
		}
		dated := func(name string, queueSeconds uint32) *tesselv1.SendRequest {
			req := nodetest.Append("yard/log/"+name, "e")
			req.RequestId, req.FirstSentUnixMs, req.QueueSeconds = name, time.Now().UnixMilli(), queueSeconds
			return req
		}
		send := func(req *tesselv1.SendRequest) error {
			_, err := y.client.Send(t.Context(), req)
			return err
		}
		kept, lost, queued := dated("kept", 0), dated("lost", 0), dated("queued", 60)
		require.NoError(t, send(kept))
		again := nodetest.Append("yard/log/again", "e")
		var stillTrying <-chan *tesselv1.Receipt
		y.loseWhatFollows(func() {
			require.NoError(t, errors.Join(send(lost), send(queued)))
			again = client.Again(again, <-unanswered(again, time.Second))
			require.Len(t, nodetest.Events(t, y.client, again.Subject), 1)
			stillTrying = unanswered(nodetest.Append("yard/log/unanswered", "e"), time.Hour)
			require.Len(t, nodetest.Events(t, y.client, "yard/log/unanswered"), 1)
		})
		y.Net.HealAll()
		require.Equal(t, tesselv1.Status_UNKNOWN, (<-stillTrying).Status)
		_, err = caller.Send(t.Context(), again)
		require.ErrorContains(t, err, "servers were abandoned")
		require.ErrorContains(t, send(lost), "servers were abandoned")
		require.ErrorContains(t, send(queued), "servers were abandoned")
		require.NoError(t, errors.Join(send(kept), send(dated("new", 0))))
		for name, events := range map[string]int{"kept": 1, "new": 1, "lost": 0, "queued": 0, "again": 0, "unanswered": 0} {
			require.Len(t, nodetest.Events(t, y.client, "yard/log/"+name), events, name)
		}

		// The first attempt of this one reaches no server, and its retry runs.
		y.AwaitHealth()
		time.Sleep(3 * time.Second)
		y.Net.CutBoth("deaf", fault.Anyone)
		retried := make(chan *tesselv1.Receipt, 1)
		caller.SendAsync(nodetest.Append("yard/log/retried", "e"), time.Now().Add(time.Hour), func(receipt *tesselv1.Receipt) { retried <- receipt })
		time.Sleep(time.Second)
		y.Kill(y.Servers()...)
		y.Net.HealAll()
		y.Start("yard1", "yard2", "yard3")
		require.Equal(t, tesselv1.Status_SAVED, (<-retried).Status)
	})
}

func TestAnAbandonmentMakesEchoesBeforeAndAfterTheFinish(t *testing.T) {
	longtest.Only(t)
	inYard(t, func(_ *testing.T, y *yard) {
		upgrade := y.holdBack()
		y.found().send(named("a"), order{After: time.Minute, Then: &order{Job: "before"}})
		y.loseWhatFollows(func() {})
		y.AwaitHealth()
		upgrade()
		y.Finish()
		y.awaitState("before", inDoubt)

		y.send(named("a"), order{After: time.Minute, Then: &order{Job: "after"}})
		y.loseWhatFollows(func() {})
		y.awaitState("after", inDoubt)
	})
}

func TestAShardAnswersNobodyUntilItHasMarkedAllItsWork(t *testing.T) {
	longtest.Only(t)
	inYard(t, func(t *testing.T, y *yard) {
		const subjects = 3000 * nodetest.Shards
		y.found()
		due := time.Now().Add(30 * time.Second)
		var senders sync.WaitGroup
		for i := range subjects {
			senders.Go(func() { y.send(named(fmt.Sprint(i)), order{At: due, Then: &order{Job: fmt.Sprint(i)}}) })
		}
		senders.Wait()
		time.Sleep(time.Second)
		y.Kill(y.Server(1), y.Server(2))
		time.Sleep(time.Minute) // Every timer fires as soon as the shard serves.
		y.abandonDisks(y.Server(1), y.Server(2))
		y.await("all are in doubt", func() bool {
			time.Sleep(5 * time.Second)
			require.Empty(t, y.crane.started())
			return len(y.commitments()) == subjects
		})
	})
}
