package multiraft

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/tessel-freight/tessel/internal/raft/wal"
)

// Limits on the log's size, in budgets.
const (
	// holdBudgets is how much a leader keeps for a live follower that is catching up.
	holdBudgets = 4
	// copyHoldBudgets is how much it keeps for one that takes a copy, and then catches up from there.
	// With less, a copy that outlasts the log would be followed by another, for ever.
	copyHoldBudgets = 64
	// fullBudgets is the size at which the server takes no entries until a machine's flush ends.
	fullBudgets = 8
)

// back returns the position that many unpacked bytes before the end of the log.
func (e *Engine) back(bytes int64) wal.Position {
	return e.store.savings.back(e.store.wal.End(), uint64(bytes))
}

// Purge trims what the log had at the last call, or at the start, whatever the budget allows. The files that held it are deleted.
func (e *Engine) Purge() {
	e.post(func() { e.purgedTo = max(e.purgedTo, e.store.wal.Renew()) })
}

// trim keeps the log near its budget. It keeps as much as it may, because
// catching up from the log is far cheaper than a copy.
func (e *Engine) trim() {
	// A quarter of the budget is left for what arrives while machines flush.
	cut := max(e.back(e.config.LogBudget/4*3), e.purgedTo)
	e.holdsForCopy = false
	for _, g := range e.ordered {
		g.trim(cut)
	}
	e.moveStuckEntries()
	start := e.store.wal.End()
	slack := stateRecordSlack * (len(e.store.logs) + len(e.store.testimonies))
	for _, t := range e.store.testimonies {
		for _, data := range t.tail.entries {
			slack += stateRecordSlack + len(data)
		}
	}
	for _, l := range e.store.logs {
		slack += 2 * binary.MaxVarintLen64 * len(l.termEnds)
	}
	stale := max(e.back(e.config.LogBudget/4*3+int64(slack)), e.purgedTo)
	for id, t := range e.store.testimonies {
		if t.oldest() < stale {
			t = e.store.rewriteTestimony(id)
		}
		start = min(start, t.oldest())
	}
	for _, l := range e.store.logs {
		if l.stateAt != 0 {
			if l.stateAt < stale {
				e.store.writeState(l, l.term, l.vote)
			}
			start = min(start, l.stateAt)
		}
		if len(l.slots) > 0 {
			start = min(start, l.slots[0].ref.At)
		}
	}
	e.logStart = start
	e.store.savings.forget(start)
	e.store.wal.Trim(start)
}

// stateRecordSlack keeps state records from chasing each other under a tiny budget.
const stateRecordSlack = 256

// moveStuckEntries rewrites old entries that cannot be applied, as in a group
// without a quorum, so that they do not pin every other group's records. The
// more there are the longer it waits, which bounds the cost.
func (e *Engine) moveStuckEntries() {
	var stuck []*groupLog
	var size int64
	for id, l := range e.store.logs {
		if g := e.groups[id]; len(l.slots) > 0 && (g == nil || g.applied.index <= l.base.index) {
			stuck, size = append(stuck, l), size+int64(l.bytesAfter(0))
		}
	}
	cut := max(e.back(e.config.LogBudget+4*size), e.purgedTo)
	for _, l := range stuck {
		if l.slots[0].ref.At < cut {
			must(e.store.rewrite(l))
		}
	}
}

func (e *Engine) logFull() bool {
	budgets := int64(fullBudgets)
	if e.holdsForCopy {
		budgets += copyHoldBudgets
	}
	return len(e.flushTurn) > 0 && e.logStart < e.back(budgets*e.config.LogBudget)
}

// trim drops the entries written before cut, as far as the machine has made them durable.
func (g *Group) trim(cut wal.Position) {
	through := min(g.log.lastBefore(cut), g.applied.index)
	if through <= g.log.base.index {
		return
	}
	durable := g.machine.Durable()
	if durable < through {
		g.flushMachine(through)
	}
	g.engine.store.trim(g.log, min(through, durable, g.heldForFollowers(), g.heldForLeader()))
}

// heldForFollowers returns the last index that no live follower needs.
func (g *Group) heldForFollowers() uint64 {
	hold, base := g.log.lastIndex(), g.log.base.index
	for _, f := range g.followers() {
		p, budgets := g.peer(f.ID), int64(holdBudgets)
		if f.CaughtUp && !p.copying {
			p.copyFrom = 0
		}
		// A copy outlasts a short silence.
		from := max(f.Match, p.copyFrom)
		if from < base || !g.live(f.ID) && (!p.copying || p.copyFrom == 0) {
			continue
		}
		if p.copyFrom > 0 && !g.full() {
			budgets, g.engine.holdsForCopy = copyHoldBudgets, true
		}
		hold = min(hold, max(from, g.log.lastBefore(g.engine.back(budgets*g.engine.config.LogBudget))))
	}
	return hold
}

// copyHold is a leader's word that a copy will need the log after an index.
type copyHold struct {
	from  uint64
	until time.Duration
}

// shareHold has the other voters keep their logs for a copy too. Otherwise it would start over if one of them came to lead.
func (g *Group) shareHold() {
	for id, p := range g.peers {
		if p.copyFrom == 0 || !p.copying || !g.members.has(id) {
			continue
		}
		g.takeHold(p.copyFrom)
		for _, voter := range except(g.members.voters, g.self, id) {
			g.engine.outbox.addReport(voter, g.log.id, kindHold, &report{end: point{index: p.copyFrom}})
		}
	}
}

func (g *Group) takeHold(from uint64) {
	if from > 0 && (from <= g.hold.from || g.engine.now >= g.hold.until) {
		g.hold = copyHold{from, g.engine.now + formerPatience}
	}
}

// heldForLeader returns the last index that no copy of another leader's needs.
func (g *Group) heldForLeader() uint64 {
	if g.engine.now >= g.hold.until || g.hold.from < g.log.base.index || g.full() {
		return g.log.lastIndex()
	}
	g.engine.holdsForCopy = true
	return max(g.hold.from, g.log.lastBefore(g.engine.back(copyHoldBudgets*g.engine.config.LogBudget)))
}

// flushMachine makes an index durable in the background. Machines take turns,
// since they may share a store, and then one flush serves them all.
func (g *Group) flushMachine(through uint64) {
	if g.flushing {
		return
	}
	g.flushing = true
	g.workers.Go(func() {
		err := g.engine.flushTurn.with(g.ctx, func() error {
			if g.machine.Durable() >= through {
				return nil
			}
			return g.machine.Flush()
		})
		if err != nil && g.ctx.Err() == nil {
			g.engine.fail(fmt.Errorf("flush group %d: %w", g.log.id, err))
		}
		g.post(func() { g.flushing = false })
	})
}
