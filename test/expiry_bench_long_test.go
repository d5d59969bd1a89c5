//go:build long && linux

package test

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// A terminal's peak is 8,300 steps of 1 KiB a second, to 33,000 subjects in 24 shards. Two shards that take all those steps
// have spans as large as its, with as many subjects, in a twelfth of the time.
const (
	peakRate, peakSubjects = 8300, 33000 / 12
	peakBacklog            = 500_000
)

// BenchmarkExpiry lets a backlog expire as fast as it will, beside that load. Run it with -benchtime 1x.
func BenchmarkExpiry(b *testing.B) {
	const period = 20 * time.Second
	b.Setenv(shortHistory, "1")
	s := startSite(b)
	s.loseDisks()
	require.NoError(b, s.FoundIfEmpty())
	for _, server := range s.Servers {
		server.Args = append(server.Args, "--shards", "2", "--keep-history", period.String())
	}
	s.startServers()
	noise := make([]byte, 64<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	step := func(n int) *tesselv1.SendRequest {
		data, u := noise[n<<10%len(noise):][:1<<10], rand.Float64()
		return binaryAppend(int(u*u*u*peakSubjects), pb.Encode(&tesselv1.Append{Events: []*tesselv1.Event{{Type: "seen", Data: data}}}))
	}
	s.spread(peakBacklog, 1024, func(n int) error { return s.sendOne(step(n)) })

	lasts := func(d time.Duration) func() { return func() { time.Sleep(d) } }
	confirm := func(period time.Duration) {
		_, err := s.client.Admin().ConfirmExpiry(s.context(), &tesselv1.ConfirmExpiryRequest{PeriodMs: uint64(period.Milliseconds())})
		require.NoError(b, err)
	}
	s.atPeak(step, lasts(period/2))
	s.atPeak(step, lasts(period/2)).report(b, "before")
	began := time.Now()
	during := s.atPeak(step, func() {
		confirm(period)
		var expired uint64
		for ; expired < peakBacklog; time.Sleep(100 * time.Millisecond) {
			standing, err := s.client.Admin().GetExpiry(s.context(), new(tesselv1.GetExpiryRequest))
			require.NoError(b, err)
			expired = standing.Shards[0].ExpiredEntries + standing.Shards[1].ExpiredEntries
		}
		b.ReportMetric(float64(expired)/time.Since(began).Seconds(), "expired/s")
		confirm(0)
	})
	during.report(b, "during")
	// In the long run a site expires as much as it saves, so it rests until it has saved as much again.
	rest := s.atPeak(step, lasts(peakBacklog*time.Second/peakRate-time.Since(began)))
	rest.report(b, "after")
	cycle := slices.Sorted(slices.Values(slices.Concat(during.waits, rest.waits)))
	b.ReportMetric(cycle[len(cycle)*99/100].Seconds()*1e3, "cycle-p99-ms")
}

// phase is how a site served its load for a while.
type phase struct {
	waits []time.Duration
	cores float64
}

func (p phase) report(b *testing.B, name string) {
	b.ReportMetric(p.waits[len(p.waits)/2].Seconds()*1e3, name+"-p50-ms")
	b.ReportMetric(p.waits[len(p.waits)*99/100].Seconds()*1e3, name+"-p99-ms")
	b.ReportMetric(p.cores, name+"-cores")
}

// atPeak sends each step when it is due, for as long as something takes, and counts its wait from then.
func (s *site) atPeak(step func(int) *tesselv1.SendRequest, meanwhile func()) (p phase) {
	var mu sync.Mutex
	var pending sync.WaitGroup
	began, cpu, done := time.Now(), s.serverCPU(), make(chan struct{})
	pending.Go(func() {
		for n := 0; ; n++ {
			due := began.Add(time.Duration(n) * time.Second / peakRate)
			select {
			case <-done:
				return
			default:
				time.Sleep(time.Until(due))
			}
			pending.Add(1)
			s.client.SendAsync(step(n), due.Add(patience), func(receipt *tesselv1.Receipt) {
				defer pending.Done()
				assert.Equal(s.t, tesselv1.Status_SAVED, receipt.Status)
				mu.Lock()
				defer mu.Unlock()
				p.waits = append(p.waits, time.Since(due))
			})
		}
	})
	func() {
		defer close(done)
		meanwhile()
	}()
	pending.Wait()
	p.cores = (s.serverCPU() - cpu).Seconds() / time.Since(began).Seconds()
	slices.Sort(p.waits)
	return p
}
