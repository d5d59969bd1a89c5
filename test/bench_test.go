package test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cli/crane"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// These time the interfaces that `tessel bench` leaves out. Give a count, as in
// -benchtime 20000x, since each run starts a site.

const (
	smallEvent = 200
	largeEvent = 512 << 10
	// warm is how many subjects a benchmark spreads its load over.
	warm = 2000
)

func subjectNumber(n int) string { return fmt.Sprint("yard/log/", n) }

func eventOf(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return pb.Encode(&tesselv1.Append{Events: []*tesselv1.Event{{Type: "seen", Data: data}}})
}

func binaryAppend(subject int, data []byte) *tesselv1.SendRequest {
	return &tesselv1.SendRequest{Subject: subjectNumber(subject), Command: "append.proto", Data: data}
}

// spread calls op with each number below count, from several callers, and returns the waits in order.
func (s *site) spread(count, callers int, op func(n int) error) []time.Duration {
	waits := make([]time.Duration, count)
	var next atomic.Int64
	var all errgroup.Group
	for range callers {
		all.Go(func() (err error) {
			for n := int(next.Add(1) - 1); n < count && err == nil; n = int(next.Add(1) - 1) {
				began := time.Now()
				err = op(n)
				waits[n] = time.Since(began)
			}
			return err
		})
	}
	require.NoError(s.t, all.Wait())
	slices.Sort(waits)
	return waits
}

func (s *site) sendOne(req *tesselv1.SendRequest) error {
	_, err := s.client.Send(s.t.Context(), req)
	return err
}

// fill appends count small events, to the first few subjects in turn.
func (s *site) fill(subjects, count int) {
	data := eventOf(smallEvent)
	s.spread(count, 1024, func(n int) error { return s.sendOne(binaryAppend(n%subjects, data)) })
}

func (s *site) serverCPU() (total time.Duration) {
	processes := slices.Clone(s.others)
	for _, server := range s.Servers {
		processes = append(processes, server.Process)
	}
	for _, process := range processes {
		usage, _ := process.Usage() // Zero on a system that gives no readings.
		total += usage.CPU
	}
	return total
}

// measure times b.N calls of op, and what they cost the servers.
func (s *site) measure(b *testing.B, callers int, op func(n int) error) {
	before := s.serverCPU()
	b.ResetTimer()
	waits := s.spread(b.N, callers, op)
	b.StopTimer()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "ops/s")
	b.ReportMetric(waits[b.N/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(waits[b.N*99/100].Seconds()*1e3, "p99-ms")
	b.ReportMetric((s.serverCPU()-before).Seconds()*1e6/float64(b.N), "server-µs/op")
}

// beside repeats op from several callers until the benchmark ends.
func beside(b *testing.B, callers int, op func(ctx context.Context)) {
	ctx, stop := context.WithCancel(b.Context())
	var all sync.WaitGroup
	for range callers {
		all.Go(func() {
			for ctx.Err() == nil {
				op(ctx)
			}
		})
	}
	b.Cleanup(func() {
		stop()
		all.Wait()
	})
}

func withCallers(b *testing.B, counts []int, run func(b *testing.B, s *site, callers int)) {
	for _, callers := range counts {
		b.Run(fmt.Sprint("callers=", callers), func(b *testing.B) {
			s := startSite(b)
			s.fill(warm, warm)
			run(b, s, callers)
		})
	}
}

func BenchmarkStream(b *testing.B) {
	data := eventOf(smallEvent)
	withCallers(b, []int{1, 256}, func(b *testing.B, s *site, callers int) {
		s.measure(b, callers, func(n int) error { return s.sendOne(binaryAppend(n%warm, data)) })
	})
}

func BenchmarkUnary(b *testing.B) {
	data := eventOf(smallEvent)
	withCallers(b, []int{256}, func(b *testing.B, s *site, callers int) {
		servers := s.stockClients()
		s.measure(b, callers, func(n int) error {
			_, err := servers[n%len(servers)].Send(b.Context(), binaryAppend(n%warm, data))
			return err
		})
	})
}

func callHTTP(ctx context.Context, web *http.Client, method, url string, body []byte) error {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := web.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if _, err = io.Copy(io.Discard, response.Body); err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", url, response.Status)
	}
	return err
}

func (s *site) measureHTTP(b *testing.B, callers int, method string, path func(n int) string, body []byte) {
	web := s.web(callers)
	s.measure(b, callers, func(n int) error {
		return callHTTP(b.Context(), web, method, "http://"+s.Servers[n%len(s.Servers)].API+path(n), body)
	})
}

func BenchmarkHTTPSend(b *testing.B) {
	for _, size := range []int{smallEvent, 32 << 10} {
		body := fmt.Appendf(nil, `{"command":"append","data":{"events":[{"type":"seen","data":{"note":%q}}]}}`, strings.Repeat("x", size))
		b.Run(fmt.Sprint("bytes=", size), func(b *testing.B) {
			s := startSite(b)
			s.fill(warm, warm)
			s.measureHTTP(b, 256, http.MethodPost, func(n int) string { return "/v1/subjects/" + subjectNumber(n%warm) }, body)
		})
	}
}

// BenchmarkHTTPRead reads pages of 100 entries.
func BenchmarkHTTPRead(b *testing.B) {
	s := startSite(b)
	s.fill(1, 100)
	s.measureHTTP(b, 8, http.MethodGet, func(int) string { return "/v1/journal/" + subjectNumber(0) }, nil)
}

func BenchmarkHotSubject(b *testing.B) {
	data := eventOf(smallEvent)
	withCallers(b, []int{2048}, func(b *testing.B, s *site, callers int) {
		s.measure(b, callers, func(int) error { return s.sendOne(binaryAppend(0, data)) })
	})
}

func BenchmarkNewSubjects(b *testing.B) {
	data := eventOf(smallEvent)
	withCallers(b, []int{2048}, func(b *testing.B, s *site, callers int) {
		s.measure(b, callers, func(n int) error { return s.sendOne(binaryAppend(warm+n, data)) })
	})
}

// BenchmarkChosenIDs has the callers name their requests, which the shard must then remember one by one.
func BenchmarkChosenIDs(b *testing.B) {
	data := eventOf(smallEvent)
	withCallers(b, []int{2048}, func(b *testing.B, s *site, callers int) {
		s.measure(b, callers, func(n int) error {
			req := binaryAppend(n%warm, data)
			req.RequestId = fmt.Sprint("order-", n)
			return s.sendOne(req)
		})
	})
}

func BenchmarkSmallBesideLarge(b *testing.B) {
	small, large := eventOf(smallEvent), eventOf(largeEvent)
	withCallers(b, []int{64}, func(b *testing.B, s *site, callers int) {
		beside(b, 2, func(ctx context.Context) { _, _ = s.client.Send(ctx, binaryAppend(rand.N(warm), large)) })
		s.measure(b, callers, func(n int) error { return s.sendOne(binaryAppend(n%warm, small)) })
	})
}

// BenchmarkCommitments opens one and follows its subject until it is settled.
func BenchmarkCommitments(b *testing.B) {
	data := pb.Encode(&tesselv1.Append{Commitments: []*tesselv1.Call{{Target: crane.TargetName, Data: []byte("{}")}}})
	withCallers(b, []int{256}, func(b *testing.B, s *site, callers int) {
		s.measure(b, callers, func(n int) error {
			receipt, err := s.client.Send(b.Context(), binaryAppend(n%warm, data))
			if err != nil {
				return err
			}
			for entry, err := range s.client.Follow(b.Context(), &tesselv1.ReadJournalRequest{Subject: subjectNumber(n % warm), After: receipt.Position}) {
				settles := func(c *tesselv1.CommitmentChange) bool { return c.Id == receipt.Commitments[0] && c.GetSettle() != nil }
				if err != nil || slices.ContainsFunc(entry.Entry.Commitments, settles) {
					return err
				}
			}
			return nil
		})
	})
}

func (s *site) readAll(subject int) error {
	for _, err := range s.reader.Journal(s.t.Context(), &tesselv1.ReadJournalRequest{Subject: subjectNumber(subject)}) {
		if err != nil {
			return err
		}
	}
	return nil
}

// BenchmarkReplay reads a journal of 200,000 entries.
func BenchmarkReplay(b *testing.B) {
	s := startSite(b)
	s.fill(1, 200_000)
	s.measure(b, 1, func(int) error { return s.readAll(0) })
}

// BenchmarkFollowers appends an entry, and waits until each of 1,000 followers has it.
func BenchmarkFollowers(b *testing.B) {
	const followers = 1000
	s, data := startSite(b), eventOf(smallEvent)
	seen := make(chan struct{}, followers)
	beside(b, followers, func(ctx context.Context) {
		for _, err := range s.client.Follow(ctx, &tesselv1.ReadJournalRequest{Subject: subjectNumber(0)}) {
			if err == nil {
				seen <- struct{}{}
			}
		}
	})
	round := func(int) error {
		err := s.sendOne(binaryAppend(0, data))
		for n := 0; n < followers && err == nil; n++ {
			<-seen
		}
		return err
	}
	require.NoError(b, round(0))
	s.measure(b, 1, round)
}

// BenchmarkColdReads reads journals that have left memory, while others are written flat out.
func BenchmarkColdReads(b *testing.B) {
	const cold = 20_000
	s, data := startSite(b), eventOf(smallEvent)
	s.fill(cold, 30*cold)
	beside(b, 1024, func(ctx context.Context) { _, _ = s.client.Send(ctx, binaryAppend(cold+rand.N(warm), data)) })
	s.measure(b, 8, func(n int) error { return s.readAll(n % cold) })
}
