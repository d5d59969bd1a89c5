package client_test

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
)

func TestRequestsThatAwaitedALostServerHoldUpNoNewOne(t *testing.T) {
	inCluster(t, func(c *cluster) {
		const waiters, retryTakes = 20_000, 100 * time.Microsecond
		shared := c.connect(addresses[:2], client.WithGivenAddressesOnly())
		var mu sync.Mutex
		var free time.Time
		c.servers[0].OnSend(func(*tesselv1.SendRequest, func(*tesselv1.Receipt)) {})
		c.servers[1].OnSend(func(req *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
			mu.Lock()
			defer mu.Unlock()
			var pause time.Duration
			if req.AwaitSettlementMs > 0 {
				pause = max(time.Until(free), 0) + retryTakes
				free = time.Now().Add(pause)
			}
			time.AfterFunc(pause, func() { done(&tesselv1.Receipt{Status: tesselv1.Status_SAVED, Position: 1}) })
		})
		for range waiters {
			shared.SendAsync(&tesselv1.SendRequest{Subject: tractor, Command: "c", AwaitSettlementMs: 60_000}, time.Time{}, func(*tesselv1.Receipt) {})
		}
		time.Sleep(2 * time.Second)
		c.net.Kill("a")
		time.Sleep(10 * time.Millisecond)
		began := time.Now()
		_, err := shared.Send(c.Context(), &tesselv1.SendRequest{Subject: "north/tractor/other", Command: "c"})
		took := time.Since(began)
		time.Sleep(time.Minute)
		require.NoError(c, err)
		require.Less(c, took, 100*time.Millisecond, "it waited behind their retries")
	})
}

func TestTheWaitersOfManyClientsComeBackAtOnePaceAndEndAtTheirBounds(t *testing.T) {
	inCluster(t, func(c *cluster) {
		const clients, each = 20, 500
		var mu sync.Mutex
		perTenth := map[int64]int{}
		c.servers[0].OnSend(func(_ *tesselv1.SendRequest, _ func(*tesselv1.Receipt)) {})
		c.servers[1].OnSend(func(_ *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
			mu.Lock()
			defer mu.Unlock()
			perTenth[time.Now().UnixMilli()/100]++
			done(&tesselv1.Receipt{Status: tesselv1.Status_SAVED, Position: 1})
		})
		var all []*client.Client
		for range clients {
			all = append(all, c.dial(addresses[:2], client.WithGivenAddressesOnly()))
		}
		time.Sleep(time.Second)
		var waiters sync.WaitGroup
		var lateOrLost atomic.Int64
		began := time.Now()
		wait := func(by *client.Client, bound time.Duration) {
			waiters.Add(1)
			by.SendAsync(&tesselv1.SendRequest{Subject: tractor, Command: "c", AwaitSettlementMs: uint32(bound.Milliseconds())}, time.Time{}, func(r *tesselv1.Receipt) {
				if r.Status != tesselv1.Status_SAVED || time.Since(began) > bound+100*time.Millisecond {
					lateOrLost.Add(1)
				}
				waiters.Done()
			})
		}
		for _, one := range all {
			for range each {
				wait(one, time.Minute)
			}
			wait(one, 2200*time.Millisecond)
		}
		time.Sleep(2 * time.Second)
		c.net.Kill("a")
		waiters.Wait()
		require.Zero(c, lateOrLost.Load())
		mu.Lock()
		defer mu.Unlock()
		require.Less(c, slices.Max(slices.Collect(maps.Values(perTenth))), 1000, "they came back together")
	})
}
