package pb

import "time"

// leapTerms is fewer Raft terms than a forced recovery skips.
const leapTerms = 1 << 29

// leapIndexes is the stretch of Raft indexes that each one begins anew, as in multiraft.Forcings.
const leapIndexes = 1_000_000_000_000

// ForcedAlike reports whether no forced recovery came between two indexes of a group's log.
func ForcedAlike(a, b uint64) bool { return a/leapIndexes == b/leapIndexes }

// Leaps rises with each forced recovery of the group whose Raft term it is given, and with each seal.
func Leaps(term uint64) uint64 { return term / leapTerms }

// LeastEpochLeap counts only while the clock is behind an earlier loss's. An abandonment takes more milliseconds, so it gains nothing on the clock.
const LeastEpochLeap = 2000

// RestoreSlack is for how long after a loss the earlier history is taken to have run on, since clocks may differ.
const RestoreSlack = time.Minute
