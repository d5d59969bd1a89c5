package multiraft

import (
	"maps"
	"slices"
	"time"
)

const (
	// Only sites of these sizes keep step. With fewer servers the wait costs more than the flushes that it saves.
	// With more, each has few flushes to share, and would wait for the slowest of many links.
	fewestInStep, mostInStep = 4, 8
	// A flush is held for half a gap at most, or for minPatience if that is longer.
	minPatience = time.Millisecond
)

// beat keeps the rounds of busy servers in step, so that one flush on each serves them all.
//
// Each numbers its rounds, and tells the number to those that it shares groups
// with. Whoever hears a higher number than its own begins that round at once. Each then holds
// its flush until it has heard from all who took part in the last. It only saves work: nothing relies on it.
type beat struct {
	number uint64
	// heard has the last number from each peer that has kept step.
	heard map[NodeID]uint64
	// awaited has the peers for which the flush waits, until the time given.
	awaited []NodeID
	until   time.Time
	highest uint64
}

// called reports whether a peer has begun a round that this server has not.
func (b *beat) called() bool { return b.highest > b.number }

func (b *beat) hear(from NodeID, number uint64) {
	if b.heard == nil {
		b.heard = map[NodeID]uint64{}
	}
	if b.heard[from], b.highest = number, max(b.highest, number); number >= b.number {
		b.awaited = slices.DeleteFunc(b.awaited, func(id NodeID) bool { return id == from })
	}
}

// begin starts the next round, whose flush waits so long at most, and adds those who have spoken to a list of whom to tell.
func (b *beat) begin(patience time.Duration, tell []NodeID) []NodeID {
	last := b.number
	b.number, b.awaited, b.until = max(last+1, b.highest), b.awaited[:0], time.Now().Add(patience)
	for id, number := range b.heard {
		if tell = append(tell, id); number >= last && number < b.number {
			b.awaited = append(b.awaited, id)
		}
	}
	maps.DeleteFunc(b.heard, func(_ NodeID, number uint64) bool { return number < last })
	return tell
}

// holds reports whether the flush should wait.
func (b *beat) holds() bool {
	if len(b.awaited) > 0 && !time.Now().Before(b.until) {
		b.awaited = b.awaited[:0]
	}
	return len(b.awaited) > 0
}

// reviewStep runs at each tick.
func (e *Engine) reviewStep() {
	if e.config.Servers != nil {
		servers := len(e.config.Servers())
		e.pacer.alone = servers < fewestInStep || servers > mostInStep
	}
}

// announceRound follows the round's entries into the outbox.
func (e *Engine) announceRound() {
	patience := max(minPatience, e.pacer.gap()/2)
	e.pacer.timer.Reset(patience)
	tell := e.pacer.beat.begin(patience, make([]NodeID, 0, 64))
	for _, g := range e.ordered {
		if g.leads() {
			tell = append(append(tell, g.members.voters...), g.members.witnesses...)
		}
	}
	slices.Sort(tell)
	tell = slices.DeleteFunc(slices.Compact(tell), func(id NodeID) bool { return id == e.config.ID })
	for _, id := range tell {
		e.outbox.addBeat(id, e.pacer.beat.number)
	}
}
