package tessel

import "github.com/tessel-freight/tessel/api/tesselv1"

// The parts of the wire API that appear in this package.
type (
	// Receipt says how a request ended.
	Receipt = tesselv1.Receipt
	// Refusal is the error of a refused request. It has a stable code.
	Refusal = tesselv1.Refusal
	// Entry is one step in a journal.
	Entry = tesselv1.Entry
	// Commitment is an action that a subject owes, or owed.
	Commitment = tesselv1.Commitment
	// CommitmentState is one of Open, Fulfilled, Cancelled and InDoubt.
	CommitmentState = tesselv1.CommitmentState
	// Settlement is how a commitment ended. Its Data is what the performer returned.
	Settlement = tesselv1.Settlement
	// Basis is how the end of a commitment is known.
	Basis = tesselv1.Basis
)

// The statuses of a receipt that comes without an error.
const (
	Saved       = tesselv1.Status_SAVED
	Queued      = tesselv1.Status_QUEUED
	Provisional = tesselv1.Status_PROVISIONAL
)

// The states of a commitment.
const (
	Open      = tesselv1.CommitmentState_OPEN
	Fulfilled = tesselv1.CommitmentState_FULFILLED
	Cancelled = tesselv1.CommitmentState_CANCELLED
	InDoubt   = tesselv1.CommitmentState_IN_DOUBT
)

// The ways in which the end of a commitment is known.
const (
	// ByReport means that the performer's Do said so.
	ByReport = tesselv1.Basis_REPORT
	// ByOutsideReport means that the outside system reported on a long action. If that failed, part of the work may be done.
	ByOutsideReport = tesselv1.Basis_OUTSIDE_REPORT
	// ByLookup means that the performer's Check said so.
	ByLookup = tesselv1.Basis_LOOKUP
	// ByRuling means that an operator said so.
	ByRuling = tesselv1.Basis_RULING
	// Unstarted means that the commitment was cancelled before its action began.
	Unstarted = tesselv1.Basis_UNSTARTED
	// KeyClosed means that the outside system has closed the commitment's [Key], so its action never ran and now cannot.
	KeyClosed = tesselv1.Basis_KEY_CLOSED
	// GivenUp is [Unstarted] for an action that starts offline, which a tractor may have carried out in steps that were never saved.
	GivenUp = tesselv1.Basis_GIVEN_UP
)
