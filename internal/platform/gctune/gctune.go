// Package gctune sets Go's garbage collector for a server, a worker or a tractor.
//
// By default Go collects whenever the heap has doubled. A busy server keeps
// little and allocates fast, so that would be many times a second, and each
// collection takes a core away from requests.
package gctune

import (
	"context"
	"math"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"
)

const (
	goDefault = 100
	// The heap gets room for this much time's garbage, up to maxRoom.
	spacing = 10 * time.Second
	maxRoom = 256 << 20
	// A collection costs in proportion to the awake subjects, so a heap that has outgrown 1 GiB with
	// its room earns a multiple of the excess. Go's count of scanned bytes would not do: it includes garbage.
	usualLive   = 1<<30 - maxRoom
	roomPerLive = 2
	// A process that keeps filling its room in under a second gets a second's, up to flatOutRoom. That
	// raises a server's peak by a quarter, and costs memory only while it lasts; see journal/batches.md.
	flatOutRoom = 768 << 20
	// steadyLooks is about how many looks it takes to believe a rate, so that a burst earns little.
	steadyLooks = 8
	// smallestHeap is the heap below which Go counts its percentage from this size instead.
	smallestHeap = 4 << 20
	lookEvery    = 250 * time.Millisecond
)

// owner is held by the one Tune that is at work in a process.
var owner sync.Mutex

var hugePages sync.Once

// Tune asks for huge pages, and spaces collections out until ctx ends, unless GOGC
// is set or the program has chosen a percentage. GOMEMLIMIT still bounds the heap.
func Tune(ctx context.Context) { TuneWithCache(ctx, 0) }

// TuneWithCache is Tune for a heap that caches may enlarge by some bytes. It may then get half as many more in room.
func TuneWithCache(ctx context.Context, cacheBytes int64) {
	hugePages.Do(func() { askForHugePages(cacheBytes + cacheBytes/2) })
	tune(ctx, spacing, roomBounds{usual: maxRoom, large: maxRoom + float64(cacheBytes/2)})
}

// TuneWithin is Tune with room for another time's garbage, up to another size.
func TuneWithin(ctx context.Context, spacing time.Duration, maxRoom float64) {
	hugePages.Do(func() { askForHugePages(0) })
	tune(ctx, spacing, roomBounds{maxRoom, maxRoom})
}

// roomBounds are the most room that a heap of the usual size gets, and that a large or very busy one does.
type roomBounds struct{ usual, large float64 }

// of also takes the bytes that the process allocates in a second.
func (b roomBounds) of(heap reading, rate float64) float64 {
	forSize := b.usual + roomPerLive*max(0, float64(heap.live)-usualLive)
	return min(max(forSize, min(rate, flatOutRoom)), b.large)
}

func tune(ctx context.Context, spacing time.Duration, bounds roomBounds) {
	if os.Getenv("GOGC") != "" || !owner.TryLock() {
		return
	}
	defer owner.Unlock()
	ticker := time.NewTicker(lookEvery)
	defer ticker.Stop()
	last, room, steadyRate := read(), 0.0, 0.0
	for chosen := goDefault; ; {
		select {
		case <-ctx.Done():
			if read().percent == chosen {
				debug.SetGCPercent(goDefault)
			}
			return
		case <-ticker.C:
		}
		now := read()
		if now.percent != chosen {
			return
		}
		rate := float64(now.allocated-last.allocated) / lookEvery.Seconds()
		steadyRate += (rate - steadyRate) / steadyLooks
		maxRoom := bounds.of(now, steadyRate)
		// It shrinks slowly, so that a lull does not bring on a collection.
		room = max(rate*spacing.Seconds(), min(room, maxRoom)*0.98)
		last = now
		// Each change stops the program for a moment.
		if want := percent(now, room, maxRoom); want > chosen*5/4 || want < chosen*9/10 {
			debug.SetGCPercent(want)
			chosen = want
		}
	}
}

// KeepSmall trades some speed, which a tractor's one subject has no use for, for memory,
// unless GOGC is set or the program has chosen a percentage.
func KeepSmall() {
	if os.Getenv("GOGC") == "" && read().percent == goDefault {
		debug.SetGCPercent(50)
	}
}

// percent is the setting that gives a heap this much room. A small heap gets no less than Go would give
// it. A large one grows only by the part that holds pointers, since the rest costs a collection nothing.
func percent(heap reading, room, maxRoom float64) int {
	live := float64(max(heap.live, smallestHeap))
	room = max(min(max(room, live), maxRoom), min(float64(heap.scanned), live))
	return int(math.Ceil(100 * room / live))
}

type reading struct {
	percent                  int
	live, scanned, allocated uint64
}

func read() reading {
	s := []metrics.Sample{{Name: "/gc/gogc:percent"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(s)
	return reading{int(s[0].Value.Uint64()), s[1].Value.Uint64(), s[2].Value.Uint64(), s[3].Value.Uint64()}
}
