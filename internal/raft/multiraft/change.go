package multiraft

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// minVoters is the fewest that Remove leaves. With fewer, one forgetful
	// disk and the removed replica would together have been a quorum.
	minVoters = 3
	// MaxWitnesses is the most that a group may have.
	MaxWitnesses = 2
	// maxChanges bounds the membership calls that wait on one group.
	maxChanges = 64
)

// ErrBadChange says that a membership change is not allowed.
var ErrBadChange = errors.New("consensus: membership change refused")

// errNotYet makes a change wait.
var errNotYet = errors.New("not yet")

// change is a membership call that waits on the loop.
type change struct {
	ctx context.Context
	// plan returns the membership that is wanted, which may be the current one.
	plan func() (members, error)
	// doneAt is the entry that completes the change, once it has been proposed.
	doneAt uint64
	result chan error
}

// AddLearner adds a replica that follows the log but does not vote. That
// server must Add the group with no founders. Like Promote and Remove it runs
// on the leader, returns once the change is durable, and is safe to repeat.
// After any error but ErrBadChange, the change may still take effect.
func (g *Group) AddLearner(ctx context.Context, id NodeID) error {
	return g.change(ctx, func() (members, error) {
		next := g.members
		if id == 0 {
			return next, fmt.Errorf("%w: node zero", ErrBadChange)
		}
		if !next.has(id) {
			next.learners = union(next.learners, []NodeID{id})
		}
		return next, nil
	})
}

// Promote waits until a learner has caught up, and makes it a voter. It stops being a witness.
func (g *Group) Promote(ctx context.Context, id NodeID) error { return g.PromoteInPlaceOf(ctx, id, 0) }

// PromoteInPlaceOf is Promote for a learner that is to replace a voter. Until Remove takes out one of the two, the
// other voters are a quorum without both, so the two may fail together. Version 5 cannot read such a membership.
func (g *Group) PromoteInPlaceOf(ctx context.Context, id, leaving NodeID) error {
	return g.change(ctx, func() (members, error) {
		switch {
		case g.members.isVoter(id):
			return g.members, nil
		case !g.members.has(id):
			return members{}, fmt.Errorf("%w: node %d is not a learner", ErrBadChange, id)
		case g.members.leaving != 0 || leaving != 0 && (!g.members.isVoter(leaving) || len(g.members.voters) < minVoters):
			return members{}, fmt.Errorf("%w: one voter of %d or more may be replaced at a time", ErrBadChange, minVoters)
		case !g.caughtUp(id):
			return members{}, errNotYet
		}
		next := g.members.without(id)
		next.voters, next.witnesses, next.leaving = append(next.voters, id), except(next.witnesses, id), leaving
		return next, nil
	})
}

// Muster returns once each of some followers has answered anew, and fails if one is found not to be caught up.
// Until then, one that has just died still passes for that.
func (g *Group) Muster(ctx context.Context, ids []NodeID) error {
	var began time.Duration
	return g.change(ctx, func() (members, error) {
		began = cmp.Or(began, g.engine.now)
		for _, id := range ids {
			if !g.caughtUp(id) {
				return g.members, fmt.Errorf("%w: node %d is not caught up", ErrBadChange, id)
			}
			if g.peer(id).heardAt <= began {
				return g.members, errNotYet
			}
		}
		return g.members, nil
	})
}

// Remove takes a replica out, after which its server may Drop the group. It
// leaves at least three voters, so promote the replacement first, and it waits
// until enough of those that stay are caught up to save. A leader that is asked to
// remove itself hands over and returns ErrNotLeader: ask its successor. One that ends a replacement, and keeps
// the voter that was leaving, steps down and returns that too.
func (g *Group) Remove(ctx context.Context, id NodeID) error {
	return g.change(ctx, func() (members, error) {
		next := g.members.without(id)
		if !g.members.isVoter(id) {
			return next, nil
		}
		if len(next.voters) < minVoters {
			return next, fmt.Errorf("%w: it would leave fewer than %d voters", ErrBadChange, minVoters)
		}
		staying := except(g.caughtUpVoters(), id)
		if id == g.self && next.isQuorum(staying) {
			g.beginTransfer(staying[int(g.log.id)%len(staying)])
		}
		thin := len(next.witnesses) > 0 && 1+len(staying)+len(next.witnesses)-g.countSilent(next.witnesses) < thinServers
		if id == g.self || !next.isQuorum(append(staying, g.self)) || thin {
			return next, errNotYet
		}
		return next, nil
	})
}

// SetWitnesses replaces the group's witnesses, once each new one has answered. One that is away
// may join those that the group has, or replace another that is away, since saving then gets no harder.
// Any server whose engine is open can be one, unless it is a voter. With
// witnesses, a restart can do without one voter, and saving needs three live
// servers among the voters and witnesses.
func (g *Group) SetWitnesses(ctx context.Context, ids []NodeID) error {
	ids = union(ids)
	var askAt time.Duration
	return g.change(ctx, func() (members, error) {
		next := g.members
		switch {
		case len(ids) > MaxWitnesses || slices.Contains(ids, 0) || slices.ContainsFunc(ids, next.isVoter):
			return next, fmt.Errorf("%w: witnesses %v must be at most %d nodes that do not vote", ErrBadChange, ids, MaxWitnesses)
		case len(ids) > 0 && len(next.voters) < minVoters:
			return next, fmt.Errorf("%w: witnesses need %d voters", ErrBadChange, minVoters)
		}
		unheard := slices.DeleteFunc(except(ids, next.witnesses...), func(id NodeID) bool {
			w, known := g.leading.witnesses[id]
			return known && g.engine.now-w.heardAt < tickInterval
		})
		dropped := except(next.witnesses, ids...)
		if len(unheard) == 0 || len(next.witnesses) > 0 && g.countSilent(dropped) == len(dropped) {
			next.witnesses = ids
			return next, nil
		}
		if g.engine.now >= askAt {
			askAt = g.engine.now + askInterval
			g.sendNote(tail{}, unheard...)
		}
		return next, errNotYet
	})
}

func (g *Group) change(ctx context.Context, plan func() (members, error)) error {
	c := &change{ctx: ctx, plan: plan, result: make(chan error, 1)}
	g.post(func() {
		if len(g.changes) >= maxChanges {
			c.result <- fmt.Errorf("%w: %d others are waiting", ErrBadChange, maxChanges)
			return
		}
		g.changes = append(g.changes, c)
	})
	select {
	case err := <-c.result:
		return err
	case <-g.ctx.Done():
		return ErrClosed
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (g *Group) serveChanges() {
	if !g.leads() {
		g.failChanges(ErrNotLeader)
	}
	g.changes = slices.DeleteFunc(g.changes, func(c *change) bool {
		err := g.serveChange(c)
		if errors.Is(err, errNotYet) {
			return false
		}
		c.result <- err
		return true
	})
	// The caller of a change may have given up, or have asked an earlier leader.
	if g.leading.membersKnownAt == g.log.lastIndex() && g.writable() {
		must(g.raft().Propose(nil))
		g.handleReady()
	}
}

// serveChange takes one step. When the membership is as wanted it commits one
// more, empty entry. That proves that this node still leads, and saves the
// commit index on a quorum. So after a power cut they know of the change, and
// do not wait for a replica that has been dropped.
func (g *Group) serveChange(c *change) error {
	switch {
	case c.ctx.Err() != nil:
		return c.ctx.Err()
	case c.doneAt != 0 && g.applied.index >= c.doneAt:
		return nil
	case c.doneAt != 0 || !g.writable():
		return errNotYet
	}
	next, err := c.plan()
	if err != nil {
		return err
	}
	next = g.members.toward(next)
	next.spared = g.wantsSpares(next)
	if !g.proposeMembers(next) {
		c.doneAt = g.log.lastIndex() + 1
		must(g.raft().Propose(nil))
	}
	g.handleReady()
	return errNotYet
}

// proposeMembers reports whether a membership differs from the present one, and so was proposed.
func (g *Group) proposeMembers(next members) bool {
	steps := g.members.stepsTo(next)
	if len(steps) == 0 {
		return false
	}
	next.index = g.log.lastIndex() + 1
	g.leading.changeIndex = next.index
	must(g.raft().ProposeConfChange(&raftpb.ConfChangeV2{Changes: steps, Context: next.appendTo(nil)}))
	return true
}

func (g *Group) failChanges(err error) {
	for _, c := range g.changes {
		c.result <- err
	}
	g.changes = nil
}
