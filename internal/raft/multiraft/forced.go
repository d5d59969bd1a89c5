package multiraft

import "time"

// ForcedBetween reports whether a group was forced on after one mark, which it had at a given time, and before another.
// A seal skips terms too, but no indexes. A group that had lost all its indexes is known by a term from the clock.
func ForcedBetween(from, to Mark, at time.Time) bool {
	return to.Term >= from.Term+termLeap/2 && (to.Index >= from.Index+indexLeap/2 || to.Index < from.Index || to.Term >= termAt(at))
}
