package actor

import (
	"slices"
	"sync/atomic"

	"golang.org/x/sys/cpu"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// Settling estimates how many young commitments are open. It tells their ages by the numbers in their ids, and forgets
// one after two spans: that waits for its target, or has left this host. So no error of the count lasts longer.
type Settling struct {
	_ cpu.CacheLinePad
	// last is the number of the newest commitment. Every core writes it.
	last atomic.Uint64
	_    cpu.CacheLinePad
	// Both have the present span first. A span's commitments have numbers above its mark.
	marks [2]atomic.Uint64
	_     cpu.CacheLinePad
	open  [2]atomic.Int64
	_     cpu.CacheLinePad
	// ticks counts those of the present span.
	ticks int
	// coresFull is as of the last tick.
	coresFull atomic.Bool
}

// Turnover is how many more of each span's commitments were opened than settled.
type Turnover [2]int64

// countSettling notes a saved step's changes in t. A commitment that joins a target's backlog is no work for this site yet, and is left out.
func (a *Subject) countSettling(t *Turnover, changes []change) {
	s := &a.shard.Settling
	for _, c := range changes {
		switch {
		case c.opened != nil && a.joinsBacklog(c.opened):
			aged, _ := slices.BinarySearch(a.backlogged, s.marks[1].Load())
			a.backlogged = append(a.backlogged[aged:], c.number)
		case c.opened != nil:
			s.count(t, c.number, 1)
		case c.settled != nil:
			if _, leftOut := slices.BinarySearch(a.backlogged, c.number); !leftOut {
				s.count(t, c.number, -1)
			}
		}
	}
}

// joinsBacklog is false while the cores are full, since opening commitments is then too much work by itself.
func (a *Subject) joinsBacklog(promise *tesselv1.Promise) bool {
	if a.shard.Settling.coresFull.Load() {
		return false
	}
	action := a.Kind.Actions[promise.Action]
	return action != nil && action.CallPool.Backlogged(promise.Destination)
}

func (s *Settling) count(t *Turnover, number uint64, more int64) {
	if number > s.marks[0].Load() {
		t[0] += more
	} else if number > s.marks[1].Load() {
		t[1] += more
	}
}

// Add takes the count of some turns.
func (s *Settling) Add(t Turnover) {
	s.open[0].Add(t[0])
	s.open[1].Add(t[1])
}

// While the cores are full, commitments may wait for those and not for their targets, so a span lasts up to busySpanTicks.
const busySpanTicks = 10

// Age is a tick, which may begin a span.
func (s *Settling) Age(coresFull bool) {
	s.coresFull.Store(coresFull)
	if s.ticks++; coresFull && s.ticks < busySpanTicks {
		return
	}
	s.ticks = 0
	s.marks[1].Store(s.marks[0].Swap(s.last.Load()))
	s.open[1].Store(s.open[0].Swap(0))
}

// Young is the estimate.
func (s *Settling) Young() int64 { return max(s.open[0].Load()+s.open[1].Load(), 0) }
