package sitetime

import (
	"context"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const (
	// reaskEvery bounds the questions of any number of callers.
	reaskEvery = 10 * time.Millisecond
	// confirmTime is how long a server's answer is waited for.
	confirmTime = 200 * time.Millisecond
)

// Confirm brings the site's time up to date, for a caller that is about to store it. While clocks
// disagree it may rest on answers from before they were put right. Otherwise Confirm returns at once.
func (k *Keeper) Confirm(ctx context.Context) {
	if !k.disputed() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, confirmTime)
	defer cancel()
	for since := time.Since(k.began); !k.answeredSince(since) && ctx.Err() == nil; {
		k.reask()
		syncx.Sleep(ctx, reaskEvery)
	}
	k.update()
}

// disputed reports whether this process's clock, or that of a server that it hears, is far from the site's time.
func (k *Keeper) disputed() bool {
	own, site := k.read()
	origin := site.Add(-time.Since(k.began))
	return own.Sub(site).Abs() > agreement || k.anyHeard(func(r reading) bool { return r.clamp(origin).Sub(origin).Abs() > agreement })
}

func (k *Keeper) answeredSince(since time.Duration) bool {
	return !k.anyHeard(func(r reading) bool { return r.asked < since })
}

func (k *Keeper) anyHeard(match func(reading) bool) bool {
	heard := k.roster.View().Heard
	k.mu.Lock()
	defer k.mu.Unlock()
	for name, r := range k.readings {
		if heard[name].Presence != nil && match(r) {
			return true
		}
	}
	return false
}

func (k *Keeper) reask() {
	k.mu.Lock()
	now := time.Since(k.began)
	due := now-k.reasked >= reaskEvery
	if due {
		k.reasked = now
	}
	k.mu.Unlock()
	if due {
		k.askAll()
	}
}
