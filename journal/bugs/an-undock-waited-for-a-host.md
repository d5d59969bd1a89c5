# An undock waited for a host that could not come

**Found by** a model's reading. Tests showed it for a docked subject whose kind no host has any more, and for one that is set aside.

**Cause.** A move is a wish that the subject's holder carries out, so one with no holder waits for a host to take it up.

**Fix.** The shard pins a subject that is set aside to its destination at once. An undock is made as a takeover if no host holds the subject and none can, or if a move already waits, as a leader's own give-back was.
On real processes, a subject whose encoder had killed four servers was back on its tractor and saving.

**Not a bug.** Those four deaths. The tractor had barred that encoder, but servers may run another build, and [about five processes](../../docs/reference/promises.md) is what a deadly subject is promised to cost.

**Cost.** The journal shows such a move as a takeover.

**Tests.** `edge.TestAnUndockNeedsNoServerThatHasTheKind`, `shard.TestAMoveOfASubjectThatIsSetAsideWaitsForNoHost`.
