package threads

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// Go has no priorities, and runs a busy goroutine for 10 ms at a time. So work that can wait steps aside by itself during a failover.
const (
	// rushFor outlasts a takeover. A rush begins once in rushEvery at most, so that flapping peers starve nothing.
	rushFor   = 80 * time.Millisecond
	rushEvery = 10 * rushFor
)

var (
	// following is set while Follow runs. A process without it may simulate many servers, on clocks of their own.
	following atomic.Bool
	rush      rushes
)

// Rush is Hurry, and has those who call GiveWay wait for a moment.
func Rush() {
	if Hurry(); following.Load() {
		rush.begin()
	}
}

// GiveWay waits until any rush is over, or ctx ends. Call it between pieces of work that no caller waits for, with no lock held.
func GiveWay(ctx context.Context) {
	if following.Load() {
		rush.await(ctx)
	}
}

type rushes struct{ began atomic.Pointer[time.Time] }

func (r *rushes) begin() {
	if last := r.began.Load(); last == nil || time.Since(*last) >= rushEvery {
		r.began.CompareAndSwap(last, new(time.Now()))
	}
}

func (r *rushes) await(ctx context.Context) {
	if began := r.began.Load(); began != nil {
		if left := rushFor - time.Since(*began); left > 0 {
			syncx.Sleep(ctx, min(left, rushFor))
		} else if left <= rushFor-rushEvery {
			r.began.CompareAndSwap(began, nil) // Later calls need not read the clock.
		}
	}
}
