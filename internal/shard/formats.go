package shard

import "github.com/tessel-freight/tessel/internal/core/commitment"

// A rule is a change to some verdict or row. Its value is the first format that has it.
// A log can hold batches that an earlier release wrote, and a site writes the last release's
// format until its upgrade is finished. Replicas of that release must be matched.
type rule uint32

// follows reports whether the batch that is being applied is judged by a rule. That a command has a newer
// field is no proof, since an earlier release's leader logs the nested fields that it does not know.
func (a *applying) follows(r rule) bool { return a.format >= uint32(r) }

// Commitments and their keys.
const (
	// A change may be a setback, or say why a call failed.
	failuresAreNoted rule = commitment.NotesFailures
	// A promise's destination is a name.
	destinationsAreNames rule = commitment.HasDestinations
)

// Requests, inboxes and parked work.
const (
	// A commitment's handler that hangs in a retry has one more try, if it had failed in another way before.
	onlyASecondHangEndsTries rule = 5
)

// Messages and timers.
const ()

// Runs, moves and trials.
const ()

// Tractors.
const ()

// Restores and forced recoveries.
const (
	// Work that is pending at an abandonment is an echo. Only this rule writes an AbandonedRow, so what goes by that row needs no other test.
	abandonmentsEcho rule = 5
)

// Snapshots and comparisons.
const (
	// No timer or retry fires in the batch of a comparison.
	comparisonsFireNothing rule = 4
)
