package executor

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/fifo"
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
	// told has its share of the other hosts' paces, by destination.
	told map[string]*pb.Pace
	// line has the destinations that wait for room for one call.
	line fifo.Queue[*destination]
}

// Alias has the pool serve the commitments that were opened under an earlier name of its action.
func (p *Pool) Alias(name string) { p.aliases = append(p.aliases, name) }

func (p *Pool) serves(action string) bool {
	return action == p.action || slices.Contains(p.aliases, action)
}

func (p *Pool) newDestination(name string) *destination {
	d := &destination{pool: p, name: name, limit: p.newLimit(name != "")}
	d.takePace()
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
	d.permits++
	return d
}

func (d *destination) leave() {
	if p := d.pool; d != p.unnamed {
		p.mu.Lock()
		defer p.mu.Unlock()
		d.permits--
	}
}

// makeRoom forgets, if it must, the destinations that nothing waits for. They only have their pace and their breaker to lose.
func (p *Pool) makeRoom() bool {
	if p.named == nil {
		p.named = map[string]*destination{}
	}
	if now := p.executor.now(); len(p.named) >= mostDestinations && now-p.tidiedAt >= tidyEvery {
		maps.DeleteFunc(p.named, func(_ string, d *destination) bool { return d.permits == 0 && now >= d.hold.until })
		if len(p.named) > mostDestinations/2 {
			p.tidiedAt = now
		}
	}
	return len(p.named) < mostDestinations
}

// allows reports whether a destination may take a slot, besides some that are spoken for. Beside others it leaves as much free as it uses,
// and a quarter is kept for those that have no call yet. So destinations that hang cannot take all. When nothing is free, they take turns.
func (p *Pool) allows(d *destination, reserved int) bool {
	switch {
	case d.hasTurn:
		return d.used+reserved == 0
	case d.load == 0 && (p.line.Len() > 0 || p.load >= p.most):
		if !d.inLine {
			d.inLine = true
			p.line.Push(d)
		}
		return false
	case p.line.Len() > 0:
		return false
	case d.load == 0, d.load == p.load, d.load >= d.limit.calls && !p.executor.OnBoard: // The last is a release that waits for one of its own calls.
		return true
	}
	return d.load < p.most-p.most/4-p.load
}

// hasRoomToDouble is needed since releases that wait become calls without asking.
func (p *Pool) hasRoomToDouble(d *destination) bool {
	return d.load == p.load || p.load+d.limit.calls <= p.most
}

// pass returns the destination that gets the next turn, if there is room for one.
func (p *Pool) pass() *destination {
	if p.line.Len() == 0 || p.load >= p.most {
		return nil
	}
	d := p.line.Pop()
	d.inLine, d.hasTurn = false, true
	d.moved = true // Or a watch that is due now would take the turn back before its subject could use it.
	d.weigh()
	return d
}

func (d *destination) weigh() {
	load := min(d.used, max(d.limit.calls, d.running))
	if d.hasTurn {
		load = max(load, 1)
	}
	d.pool.load, d.load = d.pool.load+load-d.load, load
}
