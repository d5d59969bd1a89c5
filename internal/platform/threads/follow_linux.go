package threads

import (
	"context"
	"os"
	"runtime"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const (
	// quietProcs is one for the work and one for the lookout.
	quietProcs = 2
	// A process keeps its threads until it has used under one core for a whole stay. That doubles each
	// time that one thread was enough for less than worthwhile, so a load on the border does not flap.
	shortestStay, longestStay = 20 * time.Millisecond, time.Second
	worthwhile                = 50 * time.Millisecond
)

// owner is held by the one Follow that is at work in a process.
var owner sync.Mutex

// Follow fits the threads to the load until ctx ends, or the program changes GOMAXPROCS itself.
// What that is at the start stays the most.
func Follow(ctx context.Context) {
	if !owner.TryLock() {
		return
	}
	defer owner.Unlock()
	following.Store(true)
	defer following.Store(false)
	restore, watch := restorer(), newLookout()
	most := runtime.GOMAXPROCS(0)
	Hurry() // A start is urgent too, and libraries size themselves during it.
	for stay := shortestStay; most >= quietProcs && awaitQuiet(ctx, stay, most, restore) && runtime.GOMAXPROCS(0) == most; {
		usual.Store(int64(most))
		runtime.GOMAXPROCS(quietProcs)
		began := time.Now()
		collect := watch.keep(ctx)
		if runtime.GOMAXPROCS(0) == quietProcs {
			restore()
			most = runtime.GOMAXPROCS(0)
		}
		usual.Store(0)
		if stay = min(2*stay, longestStay); time.Since(began) >= worthwhile {
			stay = shortestStay
		}
		if collect {
			runtime.GC()
		}
	}
}

// restorer returns what puts GOMAXPROCS back as it is now. Go's default follows a container's limit, and should go on doing so.
func restorer() func() {
	chosen := runtime.GOMAXPROCS(0)
	if runtime.SetDefaultGOMAXPROCS(); runtime.GOMAXPROCS(0) == chosen && os.Getenv("GOMAXPROCS") == "" {
		return runtime.SetDefaultGOMAXPROCS
	}
	runtime.GOMAXPROCS(chosen)
	return func() { runtime.GOMAXPROCS(chosen) }
}

// awaitQuiet reports false if ctx ended first.
func awaitQuiet(ctx context.Context, stay time.Duration, most int, restore func()) bool {
	var hurriedAt time.Time
	for lately := startMeter(); ; {
		if hurried.Swap(0) == 1 {
			hurriedAt = time.Now()
			syncx.Sleep(ctx, hurryFor)
		}
		used := startMeter()
		if !syncx.Sleep(ctx, stay) {
			return false
		}
		if used.cores() < 0.9 && hurried.Load() == 0 {
			return true
		}
		if time.Since(lately.began) >= spareStay {
			if most >= leastCores && time.Since(hurriedAt) >= spareRest && lately.cores() >= takeAbove*float64(most) && maySpare(most) {
				useSpares(ctx, most, restore)
			}
			lately = startMeter()
		}
	}
}
