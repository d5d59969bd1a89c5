package pb

// leapTerms is fewer Raft terms than a forced recovery skips.
const leapTerms = 1 << 29

// leapIndexes is fewer Raft indexes than it skips.
const leapIndexes = 1 << 39

// NeverForced reports whether a log that has reached an index is sure to have had no forced recovery.
func NeverForced(index uint64) bool { return index < leapIndexes }

// Leaps rises with each forced recovery of the group whose Raft term it is given, and with each seal.
func Leaps(term uint64) uint64 { return term / leapTerms }
