package threads

import (
	"runtime"
	"runtime/metrics"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const allowed = 4

// follow returns a channel that closes when Follow has returned.
func follow(tb testing.TB) <-chan struct{} {
	before, ended := runtime.GOMAXPROCS(allowed), make(chan struct{})
	go func() {
		defer close(ended)
		Follow(tb.Context())
	}()
	tb.Cleanup(func() {
		<-ended
		runtime.GOMAXPROCS(before)
	})
	return ended
}

func awaitOneThread(tb testing.TB) {
	tb.Helper()
	// On two cores, Follow passes through as many threads while it reads Go's default.
	require.Eventually(tb, func() bool { return usual.Load() != 0 && runtime.GOMAXPROCS(0) == quietProcs }, time.Minute, time.Millisecond)
}

func count(metric string) uint64 {
	samples := []metrics.Sample{{Name: metric}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

var garbage atomic.Pointer[[16 << 10]byte]

func TestThreadsFollowTheLoad(t *testing.T) {
	ended := follow(t)
	awaitOneThread(t)
	require.Equal(t, allowed, Most())

	t.Run("a goroutine that never yields brings them all", func(t *testing.T) {
		for began := time.Now(); runtime.GOMAXPROCS(0) != allowed; {
			if time.Since(began) > time.Minute {
				t.Fatal("the process stayed on one thread")
			}
		}
		awaitOneThread(t)
	})
	t.Run("it collects before Go would", func(t *testing.T) {
		const forced = "/gc/cycles/forced:gc-cycles"
		before := count(forced)
		require.Eventually(t, func() bool {
			garbage.Store(new([16 << 10]byte))
			return count(forced) > before
		}, time.Minute, 2*time.Millisecond)
		awaitOneThread(t)
	})
	t.Run("a hurry ends the watch, and the program's own setting stays", func(t *testing.T) {
		runtime.GOMAXPROCS(allowed + 1)
		Hurry()
		require.Eventually(t, func() bool { return usual.Load() == 0 }, time.Minute, 100*time.Millisecond)
		<-ended
		require.Equal(t, allowed+1, runtime.GOMAXPROCS(0))
		require.Equal(t, allowed+1, Most())
	})
}

func TestSpareThreadsGoWithTheLoadAndNeverCountAsCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(allowed))
	useSpares(t.Context(), allowed, func() {
		require.Equal(t, allowed+spareProcs, runtime.GOMAXPROCS(0))
		require.Equal(t, allowed, Most())
		runtime.GOMAXPROCS(allowed)
	})
	require.Equal(t, allowed, runtime.GOMAXPROCS(0))
	require.Equal(t, allowed, Most())
}

func TestSpareThreadsGoAtAHurryWhateverTheLoad(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(allowed))
	defer hurried.Store(0)
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		Hurry()
		useSpares(t.Context(), allowed, func() { runtime.GOMAXPROCS(allowed) })
		require.Equal(t, spareLook, time.Since(began))
		require.Equal(t, allowed, runtime.GOMAXPROCS(0))
	})
}

func TestAChosenNumberOfThreadsGetsNoSpares(t *testing.T) {
	cores := runtime.NumCPU()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores))
	t.Setenv("GOMAXPROCS", "")
	require.True(t, maySpare(cores))
	t.Setenv("GOMAXPROCS", strconv.Itoa(cores))
	require.False(t, maySpare(cores))
	t.Setenv("GOMAXPROCS", "")
	runtime.GOMAXPROCS(cores + 1)
	require.False(t, maySpare(cores), "the program has changed it")
	require.False(t, maySpare(cores+1), "it is not the machine's number")
}

// BenchmarkHeldUp has goroutines begin to compute in a quiet process, and reports how late a timer then is, as a heartbeat would be.
func BenchmarkHeldUp(b *testing.B) {
	follow(b)
	var total, worst time.Duration
	for b.Loop() {
		awaitOneThread(b)
		time.Sleep(2 * worthwhile)
		var handlers sync.WaitGroup
		began := time.Now()
		for range allowed - 1 {
			handlers.Go(func() {
				for time.Since(began) < 50*time.Millisecond { //nolint:revive // It computes.
				}
			})
		}
		time.Sleep(time.Millisecond)
		late := time.Since(began) - time.Millisecond
		total, worst = total+late, max(worst, late)
		handlers.Wait()
	}
	b.ReportMetric(total.Seconds()*1e3/float64(b.N), "mean-ms")
	b.ReportMetric(worst.Seconds()*1e3, "worst-ms")
}
