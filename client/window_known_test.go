package client_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/platform/knownbug"
)

func TestSeveralSubjectsWithBacklogsHoldUpNoOtherOnTheirStream(t *testing.T) {
	knownbug.Expect(t, "the slow subjects fill the stream")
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
