package child

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// The death of the actions' child puts all of its actions in doubt, and does not say which call caused it. So each that was
// under way is counted, and suspects run in another child. A check can end its child after it has answered, so any death makes all checks suspects.

// deathsToSuspect spares the actions that one kill found under way.
const deathsToSuspect = 2

// callKey names the calls of one commitment, or with none named, those of an action.
type callKey struct {
	op                       operation
	kind, action, commitment string
}

func (k callKey) ofAction() callKey {
	k.commitment = ""
	return k
}

type deadlyCalls struct {
	mu    sync.Mutex
	known map[callKey]deathCount
}

// deathCount is of those since the last call that returned.
type deathCount struct {
	deaths     uint32
	lastPID    int
	restsUntil time.Time
}

func (d *deadlyCalls) get(key callKey) (own deathCount, suspected bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	own = d.known[key]
	return own, max(own.deaths, d.known[key.ofAction()].deaths) >= deathsToSuspect
}

func (d *deadlyCalls) returned(key callKey) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.known, key)
	delete(d.known, key.ofAction())
}

// died gives each commitment a rest of its own, which parts the sound from the deadly.
func (d *deadlyCalls) died(key callKey, with *process) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.known == nil || len(d.known) >= mostDeadly {
		d.known = map[callKey]deathCount{}
	}
	for _, key := range []callKey{key, key.ofAction()} {
		count := d.known[key]
		if count.lastPID == with.pid {
			continue
		}
		if count.deaths, count.lastPID = count.deaths+1, with.pid; count.deaths >= limits.Trials {
			rest := (&pb.Trial{Count: count.deaths}).NextTry().Sub(time.UnixMilli(0))
			count.restsUntil = time.Now().Add(rest + rand.N(rest))
		}
		d.known[key] = count
	}
}
