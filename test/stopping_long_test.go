//go:build long

package test

import (
	"flag"
	"math"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

var stopRate = flag.Int("stop-rate", 5000, "requests a second while a server stops and returns")

// BenchmarkStopAndReturn gives a site b.N subjects, as with -benchtime 200000x, and then stops a server and starts it again under uneven
// traffic, in which one request in ten opens a commitment. It gives the p99 of the worst 5 s of each phase, and counts the hand-over entries.
func BenchmarkStopAndReturn(b *testing.B) {
	const window, mostInUse, sampled = 5 * time.Second, 200_000, 4000
	if b.N == 1 {
		return
	}
	target := startFailingTarget(b)
	s := startSiteWith(b, target.settings())
	s.fill(b.N, b.N)
	event, opened := eventOf(smallEvent), 0
	next := func() *tesselv1.SendRequest {
		n := int(float64(min(b.N, mostInUse)) * math.Pow(rand.Float64(), 2.5))
		if rand.IntN(10) > 0 {
			return binaryAppend(n, event)
		}
		opened++
		return binaryAppend(n, oweOne)
	}
	phase := func(name string, windows int, goOn func() bool) {
		var p99s, cpu []time.Duration
		var worst, longest time.Duration
		for len(p99s) < windows || goOn() {
			used := s.serverCPU()
			waits := s.steadily(*stopRate, window, next)
			cpu = append(cpu, max(s.serverCPU()-used, 0).Round(10*time.Millisecond)) // It falls when a server ends.
			worst, longest = max(worst, p99(waits)), max(longest, waits[len(waits)-1])
			p99s = append(p99s, p99(waits).Round(100*time.Microsecond))
		}
		b.Logf("%s: p99 %v, servers' CPU %v", name, p99s, cpu)
		b.ReportMetric(worst.Seconds()*1e3, name+"-p99-ms")
		b.ReportMetric(longest.Seconds()*1e3, name+"-longest-ms")
	}
	never := func() bool { return false }
	s.steadily(*stopRate, window, next)
	phase("calm", 2, never)

	server, stopped, exited := s.Servers[0], time.Now(), make(chan time.Duration, 1)
	time.AfterFunc(time.Second, func() {
		began := time.Now()
		_ = syscall.Kill(server.PID(), syscall.SIGTERM) // If it has ended, its obituary says how.
		for server.Running() {
			time.Sleep(time.Millisecond)
		}
		exited <- time.Since(began)
	})
	phase("stop", 2, func() bool { return len(exited) == 0 })
	b.ReportMetric((<-exited).Seconds(), "exit-s")

	require.NoError(b, server.Start())
	phase("return", 5, never)

	await(b, "no commitment is open", func() bool {
		open, _ := s.metric("tessel_commitments_open")
		return open == 0
	})
	doubted, _ := s.metric("tessel_commitments_in_doubt")
	require.Zero(b, doubted, "commitments in doubt")
	require.Equal(b, opened, target.carriedOut())
	for id, calls := range target.ran {
		require.Equal(b, 1, calls, "calls for %s", id)
	}

	var byStop, following atomic.Int64
	s.spread(sampled, 64, func(n int) error {
		entries, err := s.reader.VerifiedJournal(b.Context(), subjectNumber(n*b.N/sampled))
		for _, e := range entries {
			switch {
			case strings.HasSuffix(e.Entry.HandOver.GetReason(), "is draining"):
				byStop.Add(1)
			case e.Entry.HandOver != nil && e.Entry.Time.AsTime().After(stopped):
				following.Add(1)
			}
		}
		return err
	})
	b.ReportMetric(float64(byStop.Load())*float64(b.N)/sampled, "stop-entries")
	b.ReportMetric(float64(following.Load())*float64(b.N)/sampled, "following-entries")
}
