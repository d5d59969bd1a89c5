package actor

import (
	"sync/atomic"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

// A release that was made early holds its slot, and waits until its key is granted. See commitment/early.go.

// Grant is the word of a key's shard that a commitment has its key. Through the inbox it
// would take another round, so the leader offers it to its own host first.
type Grant struct {
	isEvent
	Commitment string
	// First means that it lets an early release start.
	First bool
	// Used says that it has, and Recorded that a step which records it is saved. The subject's runner gives those to Done.
	Recorded, Used bool
	Done           func(recorded, used bool)

	next *Grant
}

// answerGrant takes a grant from its place, if there is one.
func (a *Subject) answerGrant(place **Grant, recorded bool) {
	if g := *place; g != nil {
		*place, g.Recorded = nil, recorded
		a.scratch.Grants = append(a.scratch.Grants, g)
	}
}

func (at *attempt) awaitsKey() bool { return at.Commitment.AwaitingKey && !at.granted }

// releasesEarly says whether that is worth a slot. It goes by the grants that have come, so a worker never does, and nor does anyone while claims are put off.
func (a *Subject) releasesEarly(c *tesselv1.Commitment) bool {
	return a.shard.grantedRun.Load() == a.run && a.flowOf(c).Load() && a.Format() >= commitment.ReleasesEarly
}

func (a *Subject) flowOf(c *tesselv1.Commitment) *atomic.Bool {
	flows := &a.shard.keysFlow
	return &flows[int(subject.Shard(c.Promise.Key, int(a.shard.Calls.Shards)))%len(flows)]
}

// noteFlow seldom writes, since all cores read what it does.
func (a *Subject) noteFlow(c *tesselv1.Commitment, first bool) {
	if flow := a.flowOf(c); flow.Load() != first {
		flow.Store(first)
	}
	if run := &a.shard.grantedRun; first && run.Load() != a.run {
		run.Store(a.run)
	}
}

func (a *Subject) keyOverdue(at *attempt) {
	switch {
	case !at.AwaitsKey(): // It has ended since.
	case !at.granted:
		a.noteFlow(at.Commitment, false)
		a.withdraw(at)
	default:
		a.grants.push(at.grant)
		at.grant = nil
	}
}

// awaitingKey returns a commitment's attempt if that awaits its key, and otherwise nil.
func (a *Subject) awaitingKey(id string) *attempt {
	for at := range a.attempts.all() {
		if at.awaitsKey() && at.Commitment.Id == id {
			return at
		}
	}
	return nil
}

// stepGrant leaves a grant to the inbox if that holds anything, such as a wish to cancel, which must come first.
func (a *Subject) stepGrant() bool {
	if a.grants.empty() {
		return false
	}
	g := a.grants.pop()
	c := a.view.Commitment(g.Commitment)
	if !c.GetAwaitingKey() || c.EchoMs > 0 || a.view.Begins() || a.moreItems || a.wakesRead != a.wakes {
		a.answerGrant(&g, false)
		return true
	}
	a.noteFlow(c, g.First)
	if c.Release == nil || g.Used {
		f := a.draftStep(g)
		a.draftGrant(f, &g)
		a.propose(f)
	} else if at := a.awaitingKey(c.Id); g.First && at != nil && at.saved && a.current(at) {
		g.Used, at.granted, at.grant = true, true, g
		at.Granted()
		a.ready.push(at)
		a.launch()
	} else {
		a.answerGrant(&g, false)
	}
	return true
}

// draftGrant has a step record the grant in a place, if there is one.
func (a *Subject) draftGrant(f *InFlight, place **Grant) {
	if g := *place; g != nil && a.view.Commitment(g.Commitment).GetAwaitingKey() {
		f.grant, *place = g, nil
		a.draft.Grant(g.Commitment)
	}
	a.answerGrant(place, false)
}

// noteVerdict ends a waiting attempt for a step that takes its key's verdict from the inbox. That step may have handed its release back.
func (a *Subject) noteVerdict(change *tesselv1.CommitmentChange) {
	switch at := a.awaitingKey(change.Id); {
	case at == nil:
		a.tasksDue = a.tasksDue || commitment.InDoubt.Has(a.view.Commitment(change.Id)) // Its check or repeat has waited for the key.
	case at.saved && change.GetHandBack():
		at.Claim()
		a.drop(at)
		a.scratch.Counts.Releases--
	default:
		a.withdraw(at)
	}
}

// declineGrants ends a turn. No grant waits for a later one, since the inbox will do as well.
func (a *Subject) declineGrants() {
	for g := a.grants.pop(); g != nil; g = a.grants.pop() {
		a.answerGrant(&g, false)
	}
}
