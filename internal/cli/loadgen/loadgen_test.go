package loadgen

import (
	"bytes"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/cli/devcluster"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// memory is a store whose answers can be delayed or bent.
type memory struct {
	mu       sync.Mutex
	journals map[int][][]byte
	appends  int
	// bend, if set, replaces the 500th append.
	bend        func(m *memory, a Append) Answer
	delay       func() time.Duration
	conditional int
}

func (m *memory) Append(a Append, done func(Answer)) {
	a.Payload = bytes.Clone(a.Payload)
	if m.delay == nil {
		done(m.answer(a))
	} else {
		time.AfterFunc(m.delay(), func() { done(m.answer(a)) })
	}
}

func (m *memory) answer(a Append) Answer {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.appends++; m.appends == 500 && m.bend != nil {
		return m.bend(m, a)
	}
	if a.Conditional {
		if m.conditional++; a.After != uint64(len(m.journals[a.Subject])) {
			return Answer{Conflict: true}
		}
	}
	return m.save(a)
}

func (m *memory) save(a Append) Answer {
	m.journals[a.Subject] = append(m.journals[a.Subject], a.Payload)
	count := uint64(len(m.journals[a.Subject]))
	return Answer{Position: count, Events: count}
}

func (m *memory) Read(_ context.Context, subject int, each func(uint64, []byte)) error {
	for i, payload := range m.journals[subject] {
		each(uint64(i+1), payload)
	}
	return nil
}

func runOn(t *testing.T, m *memory, shape Shape) Figures {
	m.journals = map[int][][]byte{}
	figures, err := (&Load{Shape: shape, Store: m}).Run(t.Context())
	require.NoError(t, err)
	return figures
}

var small = Shape{Rate: 20_000, Subjects: 20, Size: 21, Skew: 0.8, Duration: 50 * time.Millisecond, Seed: 1}

func TestAnHonestStorePassesWhateverTheOrder(t *testing.T) {
	m := &memory{delay: func() time.Duration { return rand.N(2 * time.Millisecond) }}
	require.NoError(t, runOn(t, m, small).Err())
	var events int
	for _, journal := range m.journals {
		events += len(journal)
	}
	require.Equal(t, 20+1000, events)
	require.GreaterOrEqual(t, m.conditional, 20)

	closed := small
	closed.Rate, closed.Concurrency = 0, 64
	require.NoError(t, runOn(t, m, closed).Err())
}

func TestEachRequestCanCreateItsSubject(t *testing.T) {
	m, shape := &memory{}, small
	shape.New, shape.Subjects = true, shape.EnoughNew()
	figures := runOn(t, m, shape)
	require.NoError(t, figures.Err())
	require.Equal(t, 1+1000, m.appends)
	require.Len(t, m.journals, m.appends)
	require.Equal(t, m.appends, figures.Shape.Subjects)

	shape.Subjects = 100
	_, err := (&Load{Shape: shape, Store: &memory{journals: map[int][][]byte{}}}).Run(t.Context())
	require.ErrorIs(t, err, errOutOfSubjects)
}

func TestEveryKindOfLieIsCaught(t *testing.T) {
	for name, bend := range map[string]func(m *memory, a Append) Answer{
		"lost": func(_ *memory, a Append) Answer {
			return Answer{Position: a.After + 1, Events: a.After + 1}
		},
		"doubled":       func(m *memory, a Append) Answer { m.save(a); return m.save(a) },
		"doubled later": func(m *memory, a Append) Answer { defer m.save(a); return m.save(a) },
		"altered":       func(m *memory, a Append) Answer { a.Payload[0]++; return m.save(a) },
		"misplaced":     func(m *memory, a Append) Answer { r := m.save(a); r.Position--; return r },
		"wild":          func(m *memory, a Append) Answer { r := m.save(a); r.Position = math.MaxUint64; return r },
		"miscounted":    func(m *memory, a Append) Answer { r := m.save(a); r.Events--; return r },
		"conflict":      func(*memory, Append) Answer { return Answer{Conflict: true} },
	} {
		figures := runOn(t, &memory{bend: bend}, small)
		require.Positive(t, figures.Wrong, name)
		require.Error(t, figures.Err(), name)
	}
}

func TestOnlyALoadWithPatienceTakesARefusal(t *testing.T) {
	refused := Answer{Err: errors.New("no room"), Refused: true}
	refuse := func(*memory, Append) Answer { return refused }
	require.Error(t, runOn(t, &memory{bend: refuse}, small).Err())
	patient := small
	patient.Patience = time.Second
	require.NoError(t, runOn(t, &memory{bend: refuse}, patient).Err())
	lying := runOn(t, &memory{bend: func(m *memory, a Append) Answer { m.save(a); return refused }}, patient)
	require.Positive(t, lying.Wrong)
}

func TestAnUnknownOutcomeIsAnErrorButNotWrong(t *testing.T) {
	figures := runOn(t, &memory{bend: func(m *memory, a Append) Answer {
		m.save(a)
		return Answer{Err: errors.New("timed out")}
	}}, small)
	require.Equal(t, [2]int64{1, 0}, [2]int64{figures.Errors, figures.Wrong})
	require.ErrorContains(t, figures.Err(), "timed out")
}

func TestAStallCountsAgainstEveryRequestThatWasDue(t *testing.T) {
	const stall = 300 * time.Millisecond
	figures := runOn(t, &memory{bend: func(m *memory, a Append) Answer {
		time.Sleep(stall)
		return m.save(a)
	}}, small)
	require.True(t, figures.Behind())
	require.GreaterOrEqual(t, figures.P50, stall-small.Duration)
}

func TestEachWindowHasItsOwnWaits(t *testing.T) {
	l := &Load{Shape: Shape{Duration: 2 * window}, origin: time.Unix(0, 0), start: time.Second, end: time.Second + 2*window}
	a, b := &generator{}, &generator{}
	record := func(g *generator, due, wait time.Duration) { g.tally.add(l, due, due+wait, true) }
	record(a, l.start-1, time.Second)
	record(a, l.start, 100*time.Microsecond)
	record(b, l.start+window-1, 100*time.Microsecond)
	record(b, l.start+window, 200*time.Microsecond)

	windows := l.figures([]*generator{a, b}).Windows
	require.Len(t, windows, 2)
	require.Equal(t, "window=1970-01-01T00:00:01Z requests=2 p50_ms=0.100 p99_ms=0.100 p999_ms=0.100 max_ms=0.100", windows[0].String())
	require.Equal(t, "window=1970-01-01T00:00:06Z requests=1 p50_ms=0.200 p99_ms=0.200 p999_ms=0.200 max_ms=0.200", windows[1].String())
}

func TestTheSameSeedGivesTheSameEvents(t *testing.T) {
	a, b, c, other := &memory{}, &memory{}, &memory{}, small
	other.Seed++
	runOn(t, a, small)
	runOn(t, b, small)
	runOn(t, c, other)
	require.Equal(t, a.journals, b.journals)
	require.NotEqual(t, a.journals, c.journals)
}

func TestSubjectsAreDrawnByTheirShares(t *testing.T) {
	want := shares(1000, 0.8)
	require.InDelta(t, maxShare, want[0], 1e-12)
	require.InDelta(t, math.Pow(2, 0.8), want[99]/want[199], 1e-9)
	const draws = 2_000_000
	p, random, got := newPicker(want), rand.NewPCG(1, 2), make([]float64, len(want))
	for range draws {
		got[p.pick(random.Uint64())]++
	}
	for i, share := range want {
		require.InDelta(t, share*draws, got[i], 5*math.Sqrt(share*draws), "subject %d", i)
	}
	require.InDeltaSlice(t, []float64{0.25, 0.25, 0.25, 0.25}, shares(4, 2), 1e-12)
}

func TestWorstWindowAndTimeAway(t *testing.T) {
	l := &Load{Shape: Shape{Duration: 60 * time.Second}, start: time.Second, end: 61 * time.Second}
	l.faultAt.Store(int64(30 * time.Second))
	g := &generator{}
	for at := time.Duration(0); at < l.end; at += time.Millisecond {
		answered := at + time.Millisecond
		if at >= 29_950*time.Millisecond && at < 30_400*time.Millisecond {
			answered = 30_400 * time.Millisecond
		}
		g.tally.add(l, at, answered, true)
	}
	f := l.figures([]*generator{g})
	require.Equal(t, int64(60_000), f.Saved)
	require.InEpsilon(t, time.Millisecond, f.P99, 0.01)
	require.InEpsilon(t, 400*time.Millisecond, f.WorstP99, 0.01)
	require.Equal(t, 450*time.Millisecond, f.Max)
	require.Equal(t, 400*time.Millisecond, f.Away)
}

func TestTheLineIsStable(t *testing.T) {
	f := Figures{
		Shape: Shape{Rate: 50_000, Subjects: 200_000, Size: 200, Skew: 0.8, Duration: time.Minute}, Saved: 3_000_000,
		P50: 1500 * time.Microsecond, P99: 2 * time.Millisecond, P999: 3 * time.Millisecond, WorstP99: 4 * time.Millisecond, Max: time.Second,
		Cost: &Cost{CPU: 30 * time.Second, PeakMemoryBytes: 7, DiskBytes: 8},
	}
	require.Equal(t, "offered=50000 concurrency=- subjects=200000 size=200 skew=0.8 seconds=60 saved=3000000 rate=50000 "+
		"p50_ms=1.500 p99_ms=2.000 p999_ms=3.000 worst_p99_ms=4.000 max_ms=1000.000 errors=0 wrong=0 lag_ms=0.000 behind=false "+
		"away_ms=- cpu_us_per_event=10.00 peak_memory_bytes=7 disk_bytes=8", f.String())
}

// counter answers at once and keeps nothing, which leaves only the generator's own cost.
type counter []atomic.Uint64

func (c counter) Append(a Append, done func(Answer)) {
	n := c[a.Subject].Add(1)
	done(Answer{Position: n, Events: n})
}

func (counter) Read(context.Context, int, func(uint64, []byte)) error { return nil }

func BenchmarkGeneratorAtAMillionASecond(b *testing.B) {
	shape := Shape{Rate: 1_000_000, Subjects: 200_000, Size: 200, Skew: 0.8, Warmup: time.Second, Duration: 5 * time.Second}
	for b.Loop() {
		figures, err := (&Load{Shape: shape, Store: make(counter, shape.Subjects)}).Run(b.Context())
		require.NoError(b, err)
		b.ReportMetric(float64(figures.Saved)/shape.Duration.Seconds(), "requests/s")
		b.ReportMetric(float64(figures.P99.Microseconds()), "p99-µs")
		b.ReportMetric(float64(figures.Lag.Microseconds()), "lag-µs")
	}
}

func TestARateAboveThePeakEndsTheRun(t *testing.T) {
	m := &memory{journals: map[int][][]byte{}}
	m.delay = func() time.Duration {
		m.mu.Lock()
		defer m.mu.Unlock()
		return time.Duration(m.appends/small.Subjects) * time.Hour // It stalls once the subjects exist.
	}
	endless := small
	endless.Duration = time.Hour
	_, err := (&Load{Shape: endless, Store: m, MaxBacklog: 100}).Run(t.Context())
	require.ErrorIs(t, err, ErrOverloaded)
}

// slowToAsk takes longer to name its leader than a whole run lasts.
type slowToAsk struct {
	System
	store *memory
}

func (s slowToAsk) Append(a Append, done func(Answer)) { s.store.Append(a, done) }

func (s slowToAsk) Read(ctx context.Context, subject int, each func(uint64, []byte)) error {
	return s.store.Read(ctx, subject, each)
}

func (slowToAsk) Servers() []*devcluster.Process { return nil }

func (slowToAsk) Leader(ctx context.Context) (*devcluster.Process, error) {
	if !syncx.Sleep(ctx, 4*small.Duration) {
		return nil, ctx.Err()
	}
	return new(devcluster.Process), nil
}

func TestTheFaultComesThoughTheLeaderIsSlowToFind(t *testing.T) {
	system := slowToAsk{store: &memory{journals: map[int][][]byte{}}}
	_, err := Measure(t.Context(), system, small, Rig{KillAt: time.Millisecond})
	require.NoError(t, err)
}
