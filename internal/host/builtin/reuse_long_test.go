//go:build long

package builtin

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/host/sender"
)

var (
	targetURL   = flag.String("target", "", "the URL of a server of your own that answers a POST with 200")
	targetIdle  = flag.Duration("target-idle", time.Second, "how long that server keeps an idle connection")
	targetReuse = flag.Bool("reuse", true, "reuse connections")
)

// BenchmarkDoubts counts the calls to a real server that end in doubt. Callers pause for about as
// long as a connection is kept, by this end or by the server, and each has connections of its own.
func BenchmarkDoubts(b *testing.B) {
	if *targetURL == "" {
		b.Skip("it needs -target")
	}
	const callers, longestBurst = 1024, 100
	var left, pauses atomic.Int64
	var mu sync.Mutex
	failures := map[string]int{}
	left.Store(int64(b.N))
	var all sync.WaitGroup
	for range callers {
		all.Go(func() {
			c := newCaller(Target{URL: *targetURL, ReuseConnections: *targetReuse})
			for left.Add(-1) >= 0 {
				if result := c.Do(b.Context(), owedWith(`{"crane":14}`)); result.Ending != kind.Done {
					mu.Lock()
					failures[map[bool]string{true: "not-sent", false: "in-doubt"}[result.Ending == kind.NotSent]]++
					failures[fmt.Sprint(result.Reason[max(0, len(result.Reason)-24):])]++
					mu.Unlock()
				}
				if rand.N(longestBurst/2) == 0 {
					pauses.Add(1)
					time.Sleep([]time.Duration{sender.MaxIdle, *targetIdle}[rand.N(2)] + rand.N(10*time.Millisecond) - 5*time.Millisecond)
				}
			}
		})
	}
	all.Wait()
	b.ReportMetric(float64(failures["in-doubt"]), "in-doubt")
	b.ReportMetric(float64(failures["not-sent"]), "not-sent")
	b.ReportMetric(float64(pauses.Load()), "pauses")
	b.Log(failures)
}
