package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// A site that is far behind answers every attempt after the client has made the next.
func TestALateAnswerEndsItsRequest(t *testing.T) {
	inCluster(t, func(c *cluster) {
		const backlog = 13 * time.Second
		cl := c.connect(addresses)
		c.onSend(func(req *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
			receipt := c.site.Run(req)
			time.AfterFunc(backlog, func() { done(receipt) })
		})
		_, err := cl.Send(c.within(backlog+time.Second), request())
		require.NoError(c, err)
		require.Equal(c, 1, c.site.Length(tractor))
		time.Sleep(backlog) // The other attempts' answers must not end it again.
	})
}

// Without it, an overloaded server that refuses after the deadline seems never to answer.
func TestTheObserverSeesARefusalThatComesAfterTheDeadline(t *testing.T) {
	inCluster(t, func(c *cluster) {
		cl := c.connect(addresses)
		c.onSend(func(_ *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
			time.AfterFunc(2*time.Second, func() { done(refusal.Receipt(refusal.New(refusal.Overloaded, "as scripted"))) })
		})
		ends := make(chan *tesselv1.Receipt, 2)
		cl.SendAsync(request(), time.Now().Add(time.Second), func(receipt *tesselv1.Receipt) { ends <- receipt })
		time.Sleep(3 * time.Second)

		require.Len(c, ends, 1)
		require.Equal(c, tesselv1.Status_UNKNOWN, (<-ends).Status)
		c.mu.Lock()
		last := c.attempts[len(c.attempts)-1]
		c.mu.Unlock()
		require.True(c, last.AfterEnd)
		require.Equal(c, []string{"1 a unanswered", "1 a overloaded"}, c.tried())
	})
}

func TestARequestBehindABacklogIsNotSentAgain(t *testing.T) {
	inCluster(t, func(c *cluster) {
		const requests = 20
		cl := c.connect(addresses)
		var arrived atomic.Int64
		c.onSend(func(_ *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
			time.AfterFunc(time.Duration(arrived.Add(1))*time.Second, func() { done(&tesselv1.Receipt{Status: tesselv1.Status_SAVED, Position: 1}) })
		})
		ends := make(chan *tesselv1.Receipt, requests)
		for range requests {
			cl.SendAsync(request(), time.Time{}, func(receipt *tesselv1.Receipt) { ends <- receipt })
		}
		for range requests {
			require.Equal(c, tesselv1.Status_SAVED, (<-ends).Status)
		}
		require.EqualValues(c, requests, arrived.Load())
	})
}

func TestDeadlinesAreKeptBehindALongBacklog(t *testing.T) {
	inCluster(t, func(c *cluster) {
		const backlog, callers = 60_000, 40
		cl := c.dial(addresses[:1], client.WithGivenAddressesOnly())
		c.onSend(func(*tesselv1.SendRequest, func(*tesselv1.Receipt)) {})
		for range backlog {
			cl.SendAsync(request(), time.Time{}, func(*tesselv1.Receipt) {})
		}
		lateness := make(chan time.Duration, callers)
		for i := range time.Duration(callers) {
			deadline := time.Now().Add(10*time.Millisecond + i%4*300*time.Millisecond)
			cl.SendAsync(request(), deadline, func(*tesselv1.Receipt) { lateness <- time.Since(deadline) })
			time.Sleep(23 * time.Millisecond)
		}
		for range callers {
			require.LessOrEqual(c, <-lateness, 50*time.Millisecond)
		}
	})
}
