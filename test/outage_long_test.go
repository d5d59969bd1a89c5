//go:build long

package test

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cli/devcluster"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/node/config"
)

// The figures in journal/earlier-figures.md come from -outage 5m -owe-rate 2000 -owing 200000.
var (
	outageTime = flag.Duration("outage", 8*time.Second, "how long a target is out")
	oweRate    = flag.Int("owe-rate", 300, "commitments a second while it is")
	owing      = flag.Int("owing", 2000, "how many subjects open them")
)

const (
	refusing      = 0
	bystanderRate = 500
)

// failingTarget counts what becomes of each commitment's calls. It cannot be asked about one.
type failingTarget struct {
	address string
	server  *http.Server
	status  atomic.Int32

	mu sync.Mutex
	// ran and unavailable count, by commitment, the calls that were carried out and those that got a 503.
	ran, unavailable map[string]int
	turnedAway       int
}

func startFailingTarget(t testing.TB) *failingTarget {
	address, release, err := devcluster.ReservePort(0)
	require.NoError(t, err)
	t.Cleanup(release)
	f := &failingTarget{address: address, ran: map[string]int{}, unavailable: map[string]int{}}
	f.answerWith(t, http.StatusOK)
	t.Cleanup(func() { f.answerWith(t, refusing) })
	return f
}

func (f *failingTarget) settings() map[string]config.Target {
	return map[string]config.Target{"gate": {URL: "http://" + f.address}}
}

// answerWith lets the calls that it has accepted end first, if it is to refuse connections.
func (f *failingTarget) answerWith(t testing.TB, status int) {
	switch {
	case status != refusing:
		f.status.Store(int32(status))
		if f.server == nil {
			listener, err := net.Listen("tcp", f.address)
			require.NoError(t, err)
			f.server = &http.Server{Handler: f, ReadHeaderTimeout: patience}
			go f.server.Serve(listener) //nolint:errcheck // It ends by Shutdown.
		}
	case f.server != nil:
		require.NoError(t, f.server.Shutdown(context.Background()))
		f.server = nil
	}
}

func (f *failingTarget) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	id, status := r.Header.Get("Tessel-Commitment"), int(f.status.Load())
	f.mu.Lock()
	defer f.mu.Unlock()
	switch status {
	case http.StatusOK:
		f.ran[id]++
	case http.StatusServiceUnavailable:
		f.unavailable[id]++
	default:
		f.turnedAway++
	}
	w.WriteHeader(status)
}

func (f *failingTarget) carriedOut() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.ran)
}

var oweOne = pb.Encode(&tesselv1.Append{
	Events:      []*tesselv1.Event{{Type: "assigned", Data: make([]byte, smallEvent)}},
	Commitments: []*tesselv1.Call{{Target: "gate", Data: []byte(`{"container":"K-4471"}`)}},
})

// steadily sends requests at a rate for a while, and returns their waits in order, counted from when each was due.
func (s *site) steadily(rate int, span time.Duration, next func() *tesselv1.SendRequest) []time.Duration {
	return s.steadilyWhile(rate, func(sent int) bool { return sent < int(span.Seconds()*float64(rate)) }, next)
}

func (s *site) steadilyWhile(rate int, goOn func(sent int) bool, next func() *tesselv1.SendRequest) (waits []time.Duration) {
	began := time.Now()
	var all sync.WaitGroup
	var mu sync.Mutex
	for i := 0; goOn(i); i++ {
		due, req := began.Add(time.Duration(i)*time.Second/time.Duration(rate)), next()
		time.Sleep(time.Until(due))
		all.Go(func() {
			assert.NoError(s.t, s.sendOne(req))
			wait := time.Since(due)
			mu.Lock()
			defer mu.Unlock()
			waits = append(waits, wait)
		})
	}
	all.Wait()
	slices.Sort(waits)
	return waits
}

// bystanders returns the p99 of subjects that owe nothing.
func (s *site) bystanders(span time.Duration) time.Duration {
	return p99(s.steadily(bystanderRate, span, bystander))
}

var bystanderEvent = eventOf(smallEvent)

func bystander() *tesselv1.SendRequest { return binaryAppend(-1-rand.IntN(warm), bystanderEvent) }

func p99(waits []time.Duration) time.Duration { return waits[len(waits)*99/100] }

// bystandersUntil returns their p99 from now until something has happened, which it asks twice a second.
func (s *site) bystandersUntil(happened func() bool) time.Duration {
	var over atomic.Bool
	waits := make(chan []time.Duration, 1)
	go func() {
		waits <- s.steadilyWhile(bystanderRate, func(int) bool { return !over.Load() }, bystander)
	}()
	inTime := assert.Eventually(s.t, happened, 15*patience, 500*time.Millisecond)
	over.Store(true)
	result := p99(<-waits)
	require.True(s.t, inTime)
	return result
}

// metric sums a gauge over the servers that run, and returns the longest that one took to answer.
func (s *site) metric(name string) (sum int, longest time.Duration) {
	for _, server := range s.Servers {
		if !server.Running() {
			continue
		}
		began := time.Now()
		reply, err := http.Get("http://" + server.API + "/metrics")
		require.NoError(s.t, err)
		body, err := io.ReadAll(reply.Body)
		require.NoError(s.t, err)
		require.NoError(s.t, reply.Body.Close())
		longest = max(longest, time.Since(began))
		_, rest, _ := strings.Cut(string(body), "\n"+name+" ")
		text, _, _ := strings.Cut(rest, "\n")
		value, err := strconv.ParseFloat(text, 64)
		require.NoError(s.t, err, "%s", body)
		sum += int(value)
	}
	return sum, longest
}

// written weighs the journals of the subjects that owe, before and after a moment. It also counts the later entries of each sort.
func (s *site) written(split time.Time) (entries, bytes [2]float64, sorts map[string]int) {
	var mu sync.Mutex
	sorts = map[string]int{}
	s.spread(*owing, 64, func(n int) error {
		for entry, err := range s.reader.Journal(s.t.Context(), &tesselv1.ReadJournalRequest{Subject: subjectNumber(n), After: 1, Raw: true}) {
			if err != nil {
				return err
			}
			side := 0
			if entry.Entry.Time.AsTime().After(split) {
				side = 1
			}
			mu.Lock()
			entries[side]++
			sorts[sortOf(entry.Entry)] += side
			bytes[side] += float64(len(entry.Raw))
			mu.Unlock()
		}
		return nil
	})
	return entries, bytes, sorts
}

func sortOf(entry *tesselv1.Entry) string {
	switch {
	case entry.Request != nil:
		return "request"
	case entry.HandOver != nil:
		return "hand-over"
	case len(entry.Commitments) == 0:
		return "begin"
	case entry.Commitments[0].GetSettle() != nil:
		return "settle"
	case entry.Commitments[0].GetRelease():
		return "release"
	default:
		return "setback"
	}
}

func TestATargetsOutageLosesAndRepeatsNothing(t *testing.T) {
	for name, status := range map[string]int{"refusing": refusing, "429": http.StatusTooManyRequests, "503": http.StatusServiceUnavailable} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			target := startFailingTarget(t)
			s := startSiteWith(t, target.settings())
			s.fill(*owing, *owing)
			s.bystanders(time.Second)

			random := rand.New(rand.NewPCG(uint64(status), 0))
			owe := func(span time.Duration) (opened int, bystanders time.Duration) {
				var both sync.WaitGroup
				both.Go(func() { bystanders = s.bystanders(span) })
				opened = len(s.steadily(*oweRate, span, func() *tesselv1.SendRequest {
					return binaryAppend(int(float64(*owing)*math.Pow(random.Float64(), 2.5)), oweOne)
				}))
				both.Wait()
				return opened, bystanders
			}
			calmTime := min(*outageTime/2, 30*time.Second)
			calm, calmP99 := owe(calmTime)
			// The load goes on, so some calls are under way when the outage begins.
			began, underWay := time.Now(), make(chan int, 1)
			time.AfterFunc(100*time.Millisecond, func() {
				target.answerWith(t, status)
				actions, _ := s.metric("tessel_actions_under_way")
				underWay <- actions
			})
			out, outP99 := owe(*outageTime)
			target.answerWith(t, http.StatusOK)
			returned := time.Now()
			after, afterP99 := owe(calmTime + *outageTime/10)

			all, doubted := calm+out+after, 0
			require.Eventually(t, func() bool {
				open, _ := s.metric("tessel_commitments_open")
				doubted, _ = s.metric("tessel_commitments_in_doubt")
				return open == 0
			}, 2*patience+*outageTime, 250*time.Millisecond)
			caughtUp := time.Since(returned)

			target.mu.Lock()
			defer target.mu.Unlock()
			for id, calls := range target.ran {
				require.Equal(t, 1, calls+target.unavailable[id], "calls for %s", id)
			}
			for id, calls := range target.unavailable {
				require.Equal(t, 1, calls, "calls for %s", id)
			}
			require.Equal(t, all, len(target.ran)+doubted, "each ran, or is in doubt")
			if status == refusing {
				// A listener that closes resets the connections that it has yet to accept.
				require.LessOrEqual(t, doubted, <-underWay+10)
			} else {
				require.Equal(t, len(target.unavailable), doubted)
				require.LessOrEqual(t, doubted, <-underWay+100)
			}
			entries, bytes, sorts := s.written(began)
			share := float64(calm) / float64(out+after)
			t.Logf("%d commitments; %d in doubt; %d calls turned away; caught up within %v; journals grew by %.2f times the bytes of a calm run and %.2f times the entries, %v; bystanders' p99 %v calm, %v in the outage, %v after",
				all, doubted, target.turnedAway, caughtUp.Round(time.Second), bytes[1]/bytes[0]*share, entries[1]/entries[0]*share, sorts, calmP99, outP99, afterP99)
			require.LessOrEqual(t, bytes[1]/bytes[0]*share, 1.1)
		})
	}
}

// BenchmarkBacklog opens b.N commitments while their target refuses connections, as with -benchtime 1000000x -owing 200000.
// It times other subjects and /metrics beside them, through a failover and the server's return, and then until all have run.
// With -benchtime 2x it gives the same figures with no backlog.
func BenchmarkBacklog(b *testing.B) {
	const span = 15 * time.Second
	if b.N == 1 {
		return
	}
	target := startFailingTarget(b)
	target.answerWith(b, refusing)
	s := startSiteWith(b, target.settings())
	s.bystanders(3 * time.Second)
	report := func(d time.Duration, unit string) { b.ReportMetric(d.Seconds()*1e3, unit+"-ms") }
	report(s.bystanders(span), "calm-p99")

	s.spread(b.N, 1024, func(n int) error { return s.sendOne(binaryAppend(n%*owing, oweOne)) })
	time.Sleep(5 * time.Second)
	report(s.bystanders(span), "backlog-p99")
	open, scrape := s.metric("tessel_commitments_open")
	require.Equal(b, b.N, open)
	report(scrape, "scrape")

	s.Servers[0].Kill()
	data := eventOf(smallEvent)
	var both sync.WaitGroup
	both.Go(func() { report(s.bystanders(span), "failover-p99") })
	waits := s.steadily(bystanderRate, span, func() *tesselv1.SendRequest { return binaryAppend(rand.IntN(*owing), data) })
	both.Wait()
	report(waits[len(waits)-1], "owing-longest")
	require.NoError(b, s.Servers[0].Start())
	report(s.bystanders(span), "return-p99")

	target.answerWith(b, http.StatusOK)
	returned := time.Now()
	// The last few may be in doubt.
	report(s.bystandersUntil(func() bool { return target.carriedOut() >= b.N*98/100 }), "catching-up-p99")
	require.Eventually(b, func() bool {
		doubted, _ := s.metric("tessel_commitments_in_doubt")
		b.ReportMetric(float64(doubted), "in-doubt")
		return target.carriedOut()+doubted >= b.N
	}, 15*patience, time.Second)
	b.ReportMetric(time.Since(returned).Seconds(), "caught-up-s")
	for id, calls := range target.ran {
		require.Equal(b, 1, calls, fmt.Sprint("calls for ", id))
	}
}
