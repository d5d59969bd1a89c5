package host

import (
	"slices"
	"time"

	"github.com/tessel-freight/tessel/internal/host/actor"
	"github.com/tessel-freight/tessel/internal/platform/fifo"
	"github.com/tessel-freight/tessel/internal/platform/prefetch"
)

// workers gives a runner's subjects their turns. Usually one goroutine does, so the runner, the queue to its
// shard and all that was fetched ahead stay in one core's cache. Others join it while handlers hold it up, or while
// cores are idle. On full cores more goroutines would end no more turns, and Raft would wait behind them all.
type workers struct {
	due fifo.Queue[*resident]
	all []*worker
	// working counts the goroutines that are not parked.
	working int
	// wake is for the one that is parked, if parked is set.
	wake   chan struct{}
	parked bool
	// watch runs while watching is set. watches counts its starts, and turnsEnded counts from the last.
	watch      *time.Timer
	watching   bool
	watches    uint64
	turnsEnded int
	// surplus is how many should stop working, though turns wait.
	surplus int
	// admitting says that a worker is putting subjects in line, and will start the watch if it needs one.
	admitting bool
}

// queueTurn puts a subject in line. Like the rest of this file, it runs under the runner's lock.
func (t *runner) queueTurn(a *resident) {
	t.workers.due.Push(a)
	t.now = time.Time{}
	t.callWorker()
}

// callWorker makes sure that what was just left for the workers is soon seen to.
func (t *runner) callWorker() {
	if c := &t.workers; c.working == 0 {
		t.addWorker()
	} else if !c.admitting {
		t.startWatch()
	}
}

func (t *runner) addWorker() {
	c := &t.workers
	if c.working++; c.parked {
		c.parked = false
		c.wake <- struct{}{}
	} else {
		t.Goroutines.Add(1)
		go t.work()
	}
}

// startWatch starts the watch, unless it runs already.
func (t *runner) startWatch() {
	c := &t.workers
	if c.watching {
		return
	}
	if c.watching, c.watches, c.turnsEnded = true, c.watches+1, 0; c.watch == nil {
		c.watch = time.AfterFunc(helpAfter, t.sendHelp)
	} else {
		c.watch.Reset(helpAfter)
	}
}

// sendHelp does for workers that are held up whatever needs no handler, and sets their number.
func (t *runner) sendHelp() {
	t.mu.Lock()
	defer t.mu.Unlock()
	c, s := &t.workers, t.takeScratch()
	t.propose()
	if t.answered.due() {
		t.takeAnswered(s)
	}
	t.admitArrivals(s)
	t.deliverUnlocked(s)
	s.putBack()
	t.now, c.watching = time.Time{}, false
	if i := slices.IndexFunc(c.all, func(m *worker) bool { return m.calling && m.movedIn != c.watches }); i >= 0 {
		t.replaceCaller(c.all[i])
	}
	if c.working == 0 {
		return
	}
	lacking := t.lacking()
	c.surplus = max(-lacking, 0)
	for range min(lacking, c.due.Len()) {
		if t.host.cores.Helpers.Add(1) > maxHelpers {
			t.host.cores.Helpers.Add(-1)
			break
		}
		t.addWorker()
	}
	// More may have come while the lock was let go.
	if t.hasWork() {
		t.startWatch()
	}
}

// lacking is how many more workers are needed, which may be negative. One that gets on is enough.
func (t *runner) lacking() int {
	c := &t.workers
	slowTurns := c.turnsEnded < c.working*int(helpAfter/actor.SlowStep)
	var inHandlers, stuckElsewhere int
	for _, m := range c.all {
		switch stuck := m.movedIn != c.watches; {
		case !m.atWork:
		case m.calls.Running() != 0 && (stuck || slowTurns):
			inHandlers++
		case stuck:
			stuckElsewhere++
		}
	}
	// One that has yet to get a core counts as free, since another would only queue behind it.
	free := c.working - inHandlers - stuckElsewhere
	switch {
	case free == 0:
		return max(inHandlers-c.turnsEnded, 1)
	case slowTurns:
		return 0
	}
	return min(max(t.Cores.Spare(), 1)-free, 1)
}

// work runs the turns that are due, and then parks unless another goroutine has.
func (t *runner) work() {
	c, m := &t.workers, newWorker()
	defer t.depart(m)
	// No unlock is deferred, since a handler that ends this goroutine does so without the lock.
	t.mu.Lock()
	c.all = append(c.all, m)
	for {
		if m.atWork = true; t.runBatches(m) {
			m.atWork = false
			t.stopWorking()
		}
		if c.parked || t.closed {
			t.mu.Unlock()
			return
		}
		c.parked = true
		t.mu.Unlock()
		<-c.wake
		t.mu.Lock()
	}
}

// hasWork reports whether anything waits for a worker.
func (t *runner) hasWork() bool {
	return t.workers.due.Len() > 0 || len(t.arrivals) > 0 || !t.outgoing.open.empty() || t.answered.due()
}

func (t *runner) stopWorking() {
	c := &t.workers
	c.working, c.surplus = c.working-1, max(c.surplus-1, 0)
	if c.working > 0 {
		t.host.cores.Helpers.Add(-1)
	} else if c.watching {
		c.watching = false
		c.watch.Stop()
	}
}

// runBatches is the path of a step: requests go to their subjects, subjects decide, and their steps go to the shard.
// It reports false if the worker has been replaced.
func (t *runner) runBatches(m *worker) (stillWorking bool) {
	s := t.takeScratch()
	s.Draft.CountCalls(&m.calls)
	m.scratch = s
	for c := &t.workers; ; {
		switch m.movedIn = c.watches; {
		case c.surplus > 0 && c.working > 1:
			t.startWatch()
			s.putBack()
			return true
		case t.outgoing.open.full():
			t.propose()
		case t.answered.due():
			if t.takeAnswered(s); !t.makeCalls(m, s) {
				s.putBack()
				return false
			}
			prefetch.Front(c.due.Items(), actor.TurnDepths)
		case len(t.arrivals) > 0:
			c.admitting = true
			t.admitArrivals(s)
			c.admitting = false
			prefetch.Front(c.due.Items(), actor.TurnDepths)
			t.deliverUnlocked(s)
		case c.due.Len() > 0:
			prefetch.Ahead(c.due.Items(), actor.TurnDepths)
			m.serving, m.turns = c.due.Pop(), m.turns+1
			if c.due.Len() > 0 || !t.outgoing.open.empty() {
				t.startWatch()
			}
			t.runTurn(m.serving, s)
			m.serving, c.turnsEnded = nil, c.turnsEnded+1
		case !t.outgoing.open.empty():
			t.propose()
		default:
			// Not deferred, since the scratch of a worker that is lost in a handler is still needed.
			s.putBack()
			return true
		}
	}
}

// dismissWorkers ends the parked goroutine of a closed runner.
func (t *runner) dismissWorkers() {
	if c := &t.workers; c.parked {
		if c.working > 0 {
			t.host.cores.Helpers.Add(1)
		}
		t.addWorker()
	}
}

func without(all []*worker, one *worker) []*worker {
	return slices.DeleteFunc(all, func(other *worker) bool { return other == one })
}
