# A ruling that named no abandonments could cancel work that lost steps did

**Found** by a model's reading of [an earlier fix](a-single-ruling-could-not-name-abandonments.md), which left the check to those who asked for it.

**Cause.** Demanding the count would have burdened every later ruling in that shard.

**Fix.** The gateway demands it only of a cancel whose finding can be older than the last abandonment. So a commitment that was opened since is spared, and so is one whose `echo_ms` the ruling must name anyway.

That first compared the opening entry's time with the abandonment's, so a clock that had gone back let the ruling through. The shard now tells it from the cuts in the journal. A leader of version 5 does not say, and the count is then demanded.

**Cost.** One more row is read for a commitment in doubt, in a journal that has been cut.

**Test.** `node.TestARulingThatNamesNoAbandonmentCancelsOnlyWhatWasOpenedSince`.
