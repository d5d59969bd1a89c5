package executor

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/core/kind"
)

// tidyEvery spaces the searches of a full pool for destinations to forget.
const tidyEvery = 100 * time.Millisecond

// Pool has the destinations of one action's calls, or of its checks.
type Pool struct {
	executor     *Executor
	kind, action string
	aliases      []string
	checks       bool
	limits       kind.Limits
	// most bounds the calls of all its destinations together, and each those of any one.
	most, each int
	unnamed    *destination
	// backlogs counts the destinations that are backlogged.
	backlogs atomic.Int32

	mu    sync.Mutex
	named map[string]*destination
	// load adds up the destinations' own.
	load     int
	tidiedAt time.Duration
	cancels  cancelRun
	shared   shared
	turns    turns
}

// Alias has the pool serve the commitments that were opened under an earlier name of its action.
func (p *Pool) Alias(name string) { p.aliases = append(p.aliases, name) }

func (p *Pool) serves(action string) bool {
	return action == p.action || slices.Contains(p.aliases, action)
}

func (p *Pool) newDestination(name string) *destination {
	d := &destination{pool: p, name: name, limit: p.newLimit(name != "")}
	if name != "" && p.limits.Timeout > 0 && p.limits.MinCalls == 0 && !d.limit.fixed && !p.executor.OnBoard {
		d.turn.lane = &p.turns.other
	}
	return d
}

// enter returns a destination, which is not forgotten until it is left.
func (p *Pool) enter(name string) *destination {
	if name == "" {
		return p.unnamed
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	d := p.named[name]
	if d == nil {
		if !p.makeRoom() {
			return p.unnamed
		}
		d = p.newDestination(name)
		p.named[name] = d
	}
	d.seats++
	return d
}

func (d *destination) leave() {
	if p := d.pool; d != p.unnamed {
		p.mu.Lock()
		defer p.mu.Unlock()
		d.seats--
	}
}

// makeRoom forgets, if it must, the destinations that nothing waits for. They only have their pace and their breaker to lose.
func (p *Pool) makeRoom() bool {
	if p.named == nil {
		p.named = map[string]*destination{}
	}
	if now := p.executor.now(); len(p.named) >= mostDestinations && now-p.tidiedAt >= tidyEvery {
		maps.DeleteFunc(p.named, func(_ string, d *destination) bool { return d.seats == 0 && now >= d.hold.until })
		if len(p.named) > mostDestinations/2 {
			p.tidiedAt = now
		}
	}
	return len(p.named) < mostDestinations
}

// allows reports whether a destination may add to its load. Beside others it leaves as much free as it uses, and
// a quarter is kept for those that have no call yet. So destinations that hang cannot take all.
func (p *Pool) allows(d *destination) bool {
	switch d.load {
	case p.load:
		return true
	case 0:
		return p.load < p.most
	}
	return d.load < p.most-p.most/4-p.load
}
