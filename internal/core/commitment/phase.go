// Package commitment has a commitment's record, its phases and its transitions, as pure functions.
// A host proposes changes with it, and a shard or a tractor's mirror checks them with it. All three apply them with it.
//
//	Absent ─▶ Claiming ─▶ Waiting ◀─▶ Released ◀─▶ InDoubt ─▶ Settled
//	                                     └─▶ Accepted ◀─┘
//
// That is the outline. The table in transitions.go has every way from one phase to another, and spec/ has the models.
package commitment

import "github.com/tessel-freight/tessel/api/tesselv1"

// Phase is where a commitment stands, or a set of such places. It is derived from the record, and never stored.
type Phase uint8

// A commitment is in exactly one of these.
const (
	// Absent is the phase of nil.
	Absent Phase = 1 << iota
	// Claiming waits for the site to grant its chosen key.
	Claiming
	// Waiting is released to no run.
	Waiting
	// Released may be started by one run, once that is saved.
	Released
	// InDoubt may have been carried out. It keeps its release, unless it is an echo that never had one.
	InDoubt
	// Settled is fulfilled or cancelled, for good.
	Settled
	// Accepted is with the outside system, which will report on it. It keeps its release, but no run has that. It comes last since running checksums have these values.
	Accepted
)

// Sets of phases.
const (
	Unreleased = Claiming | Waiting
	Open       = Unreleased | Released | Accepted
	Unsettled  = Open | InDoubt
)

// PhaseOf takes nil too.
func PhaseOf(c *tesselv1.Commitment) Phase {
	switch {
	case c == nil:
		return Absent
	case c.State.Settled():
		return Settled
	case c.State == tesselv1.CommitmentState_IN_DOUBT:
		return InDoubt
	case c.Acceptance != nil:
		return Accepted
	case c.Release != nil:
		return Released
	case c.AwaitingKey:
		return Claiming
	default:
		return Waiting
	}
}

// Has reports whether a commitment is in this phase, or one of these.
func (p Phase) Has(c *tesselv1.Commitment) bool { return p&PhaseOf(c) != 0 }
