//go:build long

package client_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
)

// answerInTurn saves so many requests a second.
func (c *cluster) answerInTurn(capacity int) {
	var mu sync.Mutex
	var free time.Time
	c.onSend(func(_ *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
		mu.Lock()
		defer mu.Unlock()
		if now := time.Now(); free.Before(now) {
			free = now
		}
		free = free.Add(time.Second / time.Duration(capacity))
		time.AfterFunc(time.Until(free), func() { done(&tesselv1.Receipt{Status: tesselv1.Status_SAVED, Position: 1}) })
	})
}

func TestCallersWithLittlePatienceAreStillServedPastCapacity(t *testing.T) {
	inCluster(t, func(c *cluster) {
		const capacity, seconds, perTick, tick = 20_000, 6, 400, 10 * time.Millisecond
		cl := c.dial(addresses[:1], client.WithGivenAddressesOnly())
		c.answerInTurn(capacity)
		var saved atomic.Int64
		for range seconds * time.Second / tick {
			for range perTick {
				req := request()
				req.Data = make([]byte, 400)
				cl.SendAsync(req, time.Now().Add(2*time.Second), func(receipt *tesselv1.Receipt) {
					if receipt.Status == tesselv1.Status_SAVED {
						saved.Add(1)
					}
				})
			}
			time.Sleep(tick)
		}
		require.Greater(c, saved.Load(), int64(capacity*seconds*9/10))
	})
}

// Requests so small would all fit in their stream's buffers, and run there after their deadlines.
func TestWhatAServerHasNoRoomForIsRefusedUnsent(t *testing.T) {
	inCluster(t, func(c *cluster) {
		const capacity, seconds, perTick, tick = 20_000, 5, 400, 10 * time.Millisecond
		cl := c.dial(addresses[:1], client.WithGivenAddressesOnly(), client.WithMaxInFlight(1<<20))
		c.answerInTurn(capacity)
		var saved, unknown atomic.Int64
		var ended sync.WaitGroup
		for range seconds * time.Second / tick {
			for range perTick {
				req := request()
				req.AwaitSettlementMs = 3000
				ended.Add(1)
				cl.SendAsync(req, time.Now().Add(3*time.Second), func(receipt *tesselv1.Receipt) {
					defer ended.Done()
					if receipt.Status == tesselv1.Status_SAVED {
						saved.Add(1)
					} else if receipt.Refusal.GetCode() != "overloaded" {
						unknown.Add(1)
					}
				})
			}
			time.Sleep(tick)
		}
		ended.Wait()
		require.Zero(c, unknown.Load())
		require.Greater(c, saved.Load(), int64(capacity*seconds))
	})
}
