package host

import (
	"time"

	"github.com/tessel-freight/tessel/internal/fifo"
	"github.com/tessel-freight/tessel/internal/host/decide"
	"github.com/tessel-freight/tessel/internal/prefetch"
)

// crew gives a table's subjects their turns. Usually one goroutine does, so the table, the queue to its
// shard and all that was fetched ahead stay in one core's cache. Others join it while turns wait for long.
type crew struct {
	due     fifo.Queue[*incarnation]
	members []*member
	// working counts the goroutines that are not parked.
	working int
	// wake is for the one that is parked, if parked is set.
	wake   chan struct{}
	parked bool
	// watch runs while watching is set, and turnsEnded counts from its start.
	watch      *time.Timer
	watching   bool
	turnsEnded int
}

// queueTurn puts a subject in line. Like the rest of this file, it runs under the table's lock.
func (t *table) queueTurn(a *incarnation) {
	c := &t.crew
	c.due.Push(a)
	if c.working == 0 {
		t.addWorker()
	} else if !c.watching {
		t.watchTurns()
	}
}

func (t *table) addWorker() {
	c := &t.crew
	if c.working++; c.parked {
		c.parked = false
		c.wake <- struct{}{}
	} else {
		t.host.goroutines.Add(1)
		go t.work()
	}
}

func (t *table) watchTurns() {
	c := &t.crew
	if c.watching, c.turnsEnded = true, 0; c.watch == nil {
		c.watch = time.AfterFunc(helpAfter, t.sendHelp)
	} else {
		c.watch.Reset(helpAfter)
	}
}

// sendHelp adds a goroutine if turns still wait. If most of those at work are stuck, it doubles them.
func (t *table) sendHelp() {
	t.mu.Lock()
	defer t.mu.Unlock()
	c := &t.crew
	if c.watching = false; c.due.Len() == 0 {
		return
	}
	for range min(max(c.working-c.turnsEnded, 1), c.due.Len()) {
		if t.host.helpers.Add(1) > maxHelpers {
			t.host.helpers.Add(-1)
			break
		}
		t.addWorker()
	}
	t.watchTurns()
}

// work runs the turns that are due, and then parks unless another goroutine has.
func (t *table) work() {
	c, m := &t.crew, newMember()
	defer t.depart(m)
	// No unlock is deferred, since a handler that ends this goroutine does so without the lock.
	t.mu.Lock()
	c.members = append(c.members, m)
	for {
		t.runDueTurns(m)
		t.stopWorking()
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

func (t *table) stopWorking() {
	c := &t.crew
	c.working--
	if c.working > 0 {
		t.host.helpers.Add(-1)
	} else if c.watching {
		c.watching = false
		c.watch.Stop()
	}
}

func (t *table) runDueTurns(m *member) {
	draft := t.host.drafts.Get().(*decide.Draft)
	draft.CountCalls(&m.calls)
	c := &t.crew
	for prefetch.Front(c.due.Items(), turnDepths); c.due.Len() > 0; c.turnsEnded++ {
		prefetch.Ahead(c.due.Items(), turnDepths)
		m.serving, m.turns = c.due.Pop(), m.turns+1
		t.runTurn(m.serving, draft)
	}
	m.serving = nil
	// Not deferred, since the draft of a member that is lost in a handler is still needed.
	t.host.drafts.Put(draft)
}

// dismissCrew ends the parked goroutine of a closed table.
func (t *table) dismissCrew() {
	if c := &t.crew; c.parked {
		if c.working > 0 {
			t.host.helpers.Add(1)
		}
		t.addWorker()
	}
}
