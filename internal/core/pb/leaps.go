package pb

// leapTerms is fewer Raft terms than a forced recovery skips.
const leapTerms = 1 << 29

// Leaps rises with each forced recovery of the group whose Raft term it is given.
func Leaps(term uint64) uint64 { return term / leapTerms }
