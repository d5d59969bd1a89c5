package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const (
	freezeTick = 250 * time.Millisecond
	// thawTicks is how long the process takes, at most, to read what its sockets gathered while it was frozen.
	thawTicks = 8
)

// freezes notices when the process did not run. A call that carries no reading of the clock may have lain in a socket for all of that time.
type freezes struct {
	clock env.Clock
	mu    sync.Mutex
	// ticked holds the readings at the latest ticks, the oldest first.
	ticked [thawTicks + 1]uint64
}

func newFreezes(clock env.Clock) *freezes {
	f := &freezes{clock: clock}
	for range f.ticked {
		f.tick()
	}
	return f
}

func (f *freezes) watch(ctx context.Context) {
	for syncx.Sleep(ctx, freezeTick) {
		f.tick()
	}
}

func (f *freezes) tick() {
	f.mu.Lock()
	defer f.mu.Unlock()
	copy(f.ticked[:], f.ticked[1:])
	f.ticked[thawTicks] = limits.Reading(f.clock.Uptime())
}

// earliestArrival is a reading from before a freeze that has only just ended, or else the present one.
func (f *freezes) earliestArrival() uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := limits.Reading(f.clock.Uptime())
	for i, at := range f.ticked {
		next := now
		if i < thawTicks {
			next = f.ticked[i+1]
		}
		if limits.OlderThan(limits.ShortestHop, at, next) {
			return at
		}
	}
	return now
}

// check refuses a call that changes something, and may have waited for longer than any hop may take.
func (f *freezes) check() *tesselv1.Refusal {
	if limits.TooOld(f.earliestArrival(), limits.Reading(f.clock.Uptime())) {
		return refusal.New(refusal.Unavailable, "the server was frozen, so the call may have been on its way for over %v", limits.CommandAge)
	}
	return nil
}
