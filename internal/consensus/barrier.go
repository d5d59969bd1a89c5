package consensus

import (
	"context"
	"slices"
	"sync/atomic"
)

// round is one ReadIndex, shared by every Barrier that began before it was sent.
type round struct {
	done  chan struct{}
	err   error
	index uint64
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
	// confirming waits for a quorum, and confirmed for the machine.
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
			g.engine.wake()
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

func (g *Group) serveBarriers() {
	b := &g.barriers
	g.finishBarriers()
	switch {
	case b.gathering.Load() == nil:
	case !g.leads():
		b.failAll(ErrNotLeader)
	case b.confirming != nil || !g.settled():
	case len(g.members.witnesses) > 0 && slices.ContainsFunc(g.members.voters, g.engine.silent):
		g.confirmByEntry()
	default:
		b.confirming = b.gathering.Swap(nil)
		g.raft().ReadIndex(nil)
		g.handleReady() // a sole voter confirms at once
		g.finishBarriers()
	}
}

// confirmByEntry serves a round with an empty entry, which needs a third server. A quorum's word
// is too little while a voter is silent: with the witnesses and a copy of this server, it may have gone on.
func (g *Group) confirmByEntry() {
	b := &g.barriers
	if len(b.confirmed) > 0 || g.leading.draining || g.raft().Propose(nil) != nil {
		return
	}
	g.handleReady()
	b.confirming = b.gathering.Swap(nil)
	b.confirm(g.log.lastIndex())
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
	if r := b.confirming; r != nil {
		r.index = index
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
