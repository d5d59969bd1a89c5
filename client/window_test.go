package client_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
)

// flood sends requests to a subject that takes 200 µs for each, while all others answer at once. It returns a wait for their ends.
func (c *cluster) flood(through *client.Client, count int, patience time.Duration) (wait func() map[tesselv1.Status]int) {
	var mu sync.Mutex
	var free time.Time
	c.onSend(func(req *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
		mu.Lock()
		defer mu.Unlock()
		var pause time.Duration
		if req.Subject == tractor {
			pause = max(time.Until(free), 0) + 200*time.Microsecond
			free = time.Now().Add(pause)
		}
		time.AfterFunc(pause, func() { done(&tesselv1.Receipt{Status: tesselv1.Status_SAVED, Position: 1}) })
	})
	ends := make(chan tesselv1.Status, count)
	for range count {
		through.SendAsync(&tesselv1.SendRequest{Subject: tractor, Command: "c"}, time.Now().Add(patience), func(r *tesselv1.Receipt) { ends <- r.Status })
	}
	return func() map[tesselv1.Status]int {
		statuses := map[tesselv1.Status]int{}
		for range count {
			statuses[<-ends]++
		}
		return statuses
	}
}

func TestASubjectWithABacklogHoldsUpNoOtherOnItsStream(t *testing.T) {
	inCluster(t, func(c *cluster) {
		const count = 20_000
		shared := c.connect(addresses)
		wait, began := c.flood(shared, count, time.Minute), time.Now()
		_, err := shared.Send(c.Context(), &tesselv1.SendRequest{Subject: "north/tractor/other", Command: "c"})
		assert.NoError(c, err)
		assert.Less(c, time.Since(began), 100*time.Millisecond)
		require.Equal(c, map[tesselv1.Status]int{tesselv1.Status_SAVED: count}, wait())
		require.Less(c, time.Since(began), 4100*time.Millisecond, "the subject was kept busy")
	})
}

func TestASubjectsBacklogEndsAtItsDeadlineAndOutlastsItsServer(t *testing.T) {
	inCluster(t, func(c *cluster) {
		const count = 10_000
		shared := c.connect(addresses)
		began := time.Now()
		require.Positive(c, c.flood(shared, count, time.Second)()[tesselv1.Status_REFUSED])
		require.Less(c, time.Since(began), 1200*time.Millisecond)

		time.Sleep(time.Second)
		wait := c.flood(shared, count, time.Minute)
		time.Sleep(500 * time.Millisecond)
		c.net.Kill("a")
		require.Equal(c, map[tesselv1.Status]int{tesselv1.Status_SAVED: count}, wait())
	})
}

func TestSeveralSubjectsWithBacklogsHoldUpNoOtherOnTheirStream(t *testing.T) {
	inCluster(t, func(c *cluster) {
		const quick = "north/tractor/quick"
		var mu sync.Mutex
		free := map[string]time.Time{}
		c.onSend(func(req *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
			mu.Lock()
			defer mu.Unlock()
			var pause time.Duration
			if req.Subject != quick {
				pause = max(time.Until(free[req.Subject]), 0) + 2*time.Millisecond
				free[req.Subject] = time.Now().Add(pause)
			}
			time.AfterFunc(pause, func() { done(&tesselv1.Receipt{Status: tesselv1.Status_SAVED, Position: 1}) })
		})
		shared := c.connect(addresses)
		var backlog sync.WaitGroup
		defer backlog.Wait()
		for i := range 40_000 {
			backlog.Add(1)
			slow := &tesselv1.SendRequest{Subject: fmt.Sprint("north/tractor/slow", i%40), Command: "c"}
			shared.SendAsync(slow, time.Now().Add(time.Minute), func(*tesselv1.Receipt) { backlog.Done() })
		}
		began := time.Now()
		_, err := shared.Send(c.Context(), &tesselv1.SendRequest{Subject: quick, Command: "c"})
		require.NoError(c, err)
		require.Less(c, time.Since(began), 100*time.Millisecond, "the slow subjects fill the stream")
	})
}

func TestABusySubjectThatKeepsUpWaitsNoLongerThanOthers(t *testing.T) {
	inCluster(t, func(c *cluster) {
		const save = 30 * time.Millisecond
		c.onSend(func(_ *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
			time.AfterFunc(save, func() { done(&tesselv1.Receipt{Status: tesselv1.Status_SAVED, Position: 1}) })
		})
		shared := c.connect(addresses)
		var answered sync.WaitGroup
		defer answered.Wait()
		send := func(subject string) {
			answered.Add(1)
			shared.SendAsync(&tesselv1.SendRequest{Subject: subject, Command: "c"}, time.Now().Add(time.Minute), func(*tesselv1.Receipt) { answered.Done() })
		}
		for round := range 100 {
			for i := range 60 {
				send(tractor)
				for range 4 {
					send(fmt.Sprint("north/tractor/busy", i))
				}
				for j := range 4 {
					send(fmt.Sprint("north/tractor/calm", round%10, "-", i, "-", j))
				}
			}
			time.Sleep(save / 3)
		}
		began := time.Now()
		_, err := shared.Send(c.Context(), &tesselv1.SendRequest{Subject: tractor, Command: "c"})
		require.NoError(c, err)
		require.Less(c, time.Since(began), 2*save)
	})
}

func TestABusySubjectKeepsUpWithAServerWhoseRoundsAreSlowAndUneven(t *testing.T) {
	inCluster(t, func(c *cluster) {
		// Each of several shards answers all that it has at the end of its round.
		began, rounds := time.Now(), []time.Duration{250, 50, 50, 200, 100, 50, 300}
		c.onSend(func(req *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
			shard := int(req.Subject[len(req.Subject)-1])
			end := began.Add(time.Duration(shard%10) * -10 * time.Millisecond)
			for round := shard; !end.After(time.Now()); round++ {
				end = end.Add(rounds[round%len(rounds)] * time.Millisecond)
			}
			time.AfterFunc(time.Until(end), func() { done(&tesselv1.Receipt{Status: tesselv1.Status_SAVED, Position: 1}) })
		})
		shared := c.connect(addresses)
		var answered sync.WaitGroup
		var open, others atomic.Int64
		defer answered.Wait()
		send := func(subject string, count *atomic.Int64) {
			count.Add(1)
			answered.Add(1)
			shared.SendAsync(&tesselv1.SendRequest{Subject: subject, Command: "c"}, time.Now().Add(time.Minute), func(*tesselv1.Receipt) {
				count.Add(-1)
				answered.Done()
			})
		}
		const perBurst = 100
		for burst := range 60 {
			for i := range perBurst {
				send(tractor, &open)
				for j := range 4 {
					send(fmt.Sprint("north/tractor/busy", i), &others)
					send(fmt.Sprint("north/tractor/calm", burst%10, "-", j, "-", i), &others)
				}
			}
			time.Sleep(50 * time.Millisecond)
		}
		require.Less(c, open.Load(), int64(20*perBurst), "it is over a second behind")
	})
}

func TestSlowSubjectsGiveWayAgainAfterAStallOfAll(t *testing.T) {
	inCluster(t, func(c *cluster) {
		const quick = "north/tractor/quick"
		var mu sync.Mutex
		free, stallEnds := map[string]time.Time{}, time.Now().Add(time.Second)
		c.onSend(func(req *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
			mu.Lock()
			defer mu.Unlock()
			pause := max(time.Until(stallEnds), 0)
			if !strings.HasPrefix(req.Subject, quick) {
				pause = max(time.Until(free[req.Subject]), pause) + 4*time.Millisecond
				free[req.Subject] = time.Now().Add(pause)
			}
			time.AfterFunc(pause, func() { done(&tesselv1.Receipt{Status: tesselv1.Status_SAVED, Position: 1}) })
		})
		shared := c.connect(addresses)
		var backlog sync.WaitGroup
		defer backlog.Wait()
		send := func(subject string) {
			backlog.Add(1)
			shared.SendAsync(&tesselv1.SendRequest{Subject: subject, Command: "c"}, time.Now().Add(time.Minute), func(*tesselv1.Receipt) { backlog.Done() })
		}
		for i := range 40_000 {
			send(fmt.Sprint("north/tractor/slow", i%40))
		}
		for i := range 2000 {
			send(fmt.Sprint(quick, i))
			if i%10 == 0 {
				time.Sleep(10 * time.Millisecond)
			}
		}
		began := time.Now()
		_, err := shared.Send(c.Context(), &tesselv1.SendRequest{Subject: quick, Command: "c"})
		require.NoError(c, err)
		require.Less(c, time.Since(began), 100*time.Millisecond, "the slow subjects fill the stream")
	})
}
