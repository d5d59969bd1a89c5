package threads

import (
	"context"
	"os"
	"runtime"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// Go asks the kernel for news of sockets and flushes only when one of its processors has nothing to do, and a
// system call keeps its processor for a while. On nearly full cores, each hop of a Raft round then waits behind other work.
// With spare processors one is mostly free to wait in the kernel, which runs it as soon as it wakes. See journal/fewer-visits.md.
const (
	spareProcs = 2
	// On fewer cores than leastCores, the threads' own switching costs more than they gain.
	leastCores = 4
	// A process takes them once it has used takeAbove of its cores for spareStay, and gives them up after such a time under dropBelow.
	takeAbove, dropBelow = 0.65, 0.5
	spareStay            = 250 * time.Millisecond
	// Spares slow a failover, so they go within spareLook of a Hurry, and stay away for spareRest. See journal/a-failover-at-the-peak.md.
	spareLook, spareRest = 10 * time.Millisecond, 10 * time.Second
)

// meter tells how many cores the process has used.
type meter struct {
	began time.Time
	cpu   time.Duration
}

func startMeter() meter { return meter{time.Now(), readUsage().cpu} }

func (m meter) cores() float64 { return float64(readUsage().cpu-m.cpu) / float64(time.Since(m.began)) }

// maySpare is false if somebody has chosen the number, or a quota has. More threads would then get more cores than were meant.
func maySpare(most int) bool {
	return most == runtime.NumCPU() && runtime.GOMAXPROCS(0) == most && os.Getenv("GOMAXPROCS") == ""
}

// useSpares returns once the load has fallen, Hurry was called, ctx has ended, or the program has changed GOMAXPROCS itself.
func useSpares(ctx context.Context, most int, restore func()) {
	usual.Store(int64(most))
	defer usual.Store(0)
	runtime.GOMAXPROCS(most + spareProcs)
	for used := startMeter(); syncx.Sleep(ctx, spareLook) && hurried.Load() == 0; {
		if time.Since(used.began) < spareStay {
			continue
		}
		if used.cores() < dropBelow*float64(most) || runtime.GOMAXPROCS(0) != most+spareProcs {
			break
		}
		used = startMeter()
	}
	if runtime.GOMAXPROCS(0) == most+spareProcs {
		restore()
	}
}
