package multiraft

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"
)

// checkTime is how long a read waits for a witness before it is confirmed by an entry.
const checkTime = 2 * pollInterval

// round is one ReadIndex, shared by every Barrier that began before it was sent.
type round struct {
	done  chan struct{}
	err   error
	index uint64
	// check is the nonce that a witness has yet to answer, or zero. checkedAt is when it was sent.
	check     uint64
	checkedAt time.Duration
}

func (r *round) finish(err error) {
	if r != nil {
		r.err = err
		close(r.done)
	}
}

type barriers struct {
	// gathering is the round that callers join. The rest belongs to the loop.
	gathering atomic.Pointer[round]
	// confirming waits for a quorum and a witness, and confirmed for the machine.
	confirming *round
	confirmed  []*round
}

// Barrier returns once the machine holds everything that was committed before
// the call, so that a local read is linearizable. It returns ErrNotLeader if
// this node does not lead, or stops leading.
func (g *Group) Barrier(ctx context.Context) error {
	r := g.barriers.gathering.Load()
	for r == nil {
		r = &round{done: make(chan struct{})}
		if g.barriers.gathering.CompareAndSwap(nil, r) {
			g.engine.stir(g)
		} else {
			r = g.barriers.gathering.Load()
		}
	}
	select {
	case <-r.done:
		return r.err
	case <-g.ctx.Done():
		return ErrClosed
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (b *barriers) waits() bool {
	return b.confirming != nil || len(b.confirmed) > 0 || b.gathering.Load() != nil
}

func (g *Group) serveBarriers() {
	b := &g.barriers
	g.finishBarriers()
	if r := b.confirming; r != nil && r.index != 0 {
		g.confirmByEntry(r)
	}
	switch {
	case b.gathering.Load() == nil:
	case !g.leads():
		b.failAll(ErrNotLeader)
	case b.confirming == nil && g.settled() && !g.mayBeGivenUp():
		b.confirming = b.gathering.Swap(nil)
		g.checkWithWitnesses(b.confirming)
		g.raft().ReadIndex(nil)
		g.handleReady() // a sole voter confirms at once
		g.finishBarriers()
	}
}

// checkWithWitnesses asks for a third server's word. A quorum's is too little: a copy of one of its two
// servers may have shut the other out (seal.go) and gone on, and neither need have noticed anything.
func (g *Group) checkWithWitnesses(r *round) {
	for m := range g.inForce {
		if len(m.witnesses) > 0 {
			r.check, r.checkedAt = rand.Uint64()|1, g.engine.now
		}
	}
	for _, id := range g.members.witnesses {
		g.engine.outbox.addReport(id, g.log.id, kindCheck, &report{nonce: r.check})
	}
}

func (g *Group) onChecked(from NodeID, reply *report) {
	r := g.barriers.confirming
	if r == nil || r.check != reply.nonce {
		return
	}
	if reply.term > g.leadership.Term {
		g.raiseTerm(reply.term)
		return
	}
	for m := range g.inForce {
		if len(m.witnesses) > 0 && !slices.Contains(m.witnesses, from) {
			return
		}
	}
	r.check = 0
	g.barriers.confirm(r.index)
}

// confirmByEntry does without the witnesses. An entry needs a third server too, but that may be the last replica.
func (g *Group) confirmByEntry(r *round) {
	hopeful := g.engine.now-r.checkedAt < checkTime && g.countSilent(g.members.witnesses) < len(g.members.witnesses)
	if hopeful || len(g.barriers.confirmed) > 0 || g.leading.draining || g.raft().Propose(nil) != nil {
		return
	}
	g.handleReady()
	r.check = 0
	g.barriers.confirm(g.log.lastIndex())
}

func (g *Group) finishBarriers() {
	g.barriers.confirmed = slices.DeleteFunc(g.barriers.confirmed, func(r *round) bool {
		applied := r.index <= g.applied.index
		if applied {
			r.finish(nil)
		}
		return applied
	})
}

// confirm takes Raft's answer. There is one request at a time, and Raft
// forgets it when it stops leading, so the answer needs no name.
func (b *barriers) confirm(index uint64) {
	r := b.confirming
	if r == nil {
		return
	}
	if r.index = index; index != 0 && r.check == 0 {
		b.confirming, b.confirmed = nil, append(b.confirmed, r)
	}
}

func (b *barriers) failAll(err error) {
	b.gathering.Swap(nil).finish(err)
	b.confirming.finish(err)
	for _, r := range b.confirmed {
		r.finish(err)
	}
	b.confirming, b.confirmed = nil, nil
}
