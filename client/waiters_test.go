package client_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/platform/knownbug"
)

func TestRequestsThatAwaitedALostServerHoldUpNoNewOne(t *testing.T) {
	knownbug.Expect(t, "it waited behind their retries")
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
