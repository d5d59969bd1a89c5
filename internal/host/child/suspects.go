package child

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// The death of the actions' child puts all of its actions in doubt, and does not say which call caused it. So each that was
// under way is counted, and suspects run in another child. A check can end its child after it has answered, so any death makes all checks suspects.

// deathsToSuspect spares the actions that one kill found under way.
const deathsToSuspect = 2

// aftermath is how long after its answer a call that will be repeated still answers for a death, which a callback of it may have caused.
const aftermath = 10 * time.Second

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
	mu       sync.Mutex
	known    map[callKey]deathCount
	answered map[callKey]lastAnswer
}

// deathCount is of those since the last call that returned, and whose child lived on.
type deathCount struct {
	deaths     uint32
	lastPID    int
	restsUntil time.Time
}

// lastAnswer is that of a call which settled nothing, with the count that it had then.
type lastAnswer struct {
	in    *process
	at    time.Time
	count deathCount
}

// begin first judges the call's last answer, by what has become of its child.
func (d *deadlyCalls) begin(key callKey) (own deathCount, suspected bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if last, found := d.answered[key]; found && last.in.isDead() && last.in.diedAt.Sub(last.at) < aftermath {
		remember(&d.known, key, last.count.after(last.in))
	}
	delete(d.answered, key)
	own = d.known[key]
	return own, max(own.deaths, d.known[key.ofAction()].deaths) >= deathsToSuspect
}

func (d *deadlyCalls) returned(key callKey, in *process, result kind.Result) kind.Result {
	d.mu.Lock()
	defer d.mu.Unlock()
	if result.Ending == kind.NotSent || result.Ending == kind.Unknown {
		remember(&d.answered, key, lastAnswer{in, time.Now(), d.known[key]})
	}
	delete(d.known, key)
	delete(d.known, key.ofAction())
	return result
}

func (d *deadlyCalls) died(key callKey, with *process) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, key := range []callKey{key, key.ofAction()} {
		remember(&d.known, key, d.known[key].after(with))
	}
}

// after gives each commitment a rest of its own, which parts the sound from the deadly.
func (c deathCount) after(dead *process) deathCount {
	if c.lastPID == dead.pid {
		return c
	}
	if c.deaths, c.lastPID = c.deaths+1, dead.pid; c.deaths >= limits.Trials {
		rest := (&pb.Trial{Count: c.deaths}).NextTry().Sub(time.UnixMilli(0))
		c.restsUntil = time.Now().Add(rest + rand.N(rest))
	}
	return c
}
