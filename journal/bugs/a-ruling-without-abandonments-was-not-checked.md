# A ruling that named no abandonments could cancel work that lost steps did

**Found** by a model's reading of [an earlier fix](a-single-ruling-could-not-name-abandonments.md), which left the check to those who asked for it.

**Cause.** Demanding the count would have burdened every later ruling in that shard.

**Fix.** The gateway demands it only of a cancel whose finding can be older than the last abandonment. So a commitment that was opened since is spared, by its entry's time, and so is one whose `echo_ms` the ruling must name anyway.

**Left.** That comparison goes by wall clocks. A site at format 4 dates no abandonment, so there every cancel needs the count.

**Cost.** One read of the journal for such a ruling, in a shard that was abandoned.

**Test.** `node.TestARulingThatNamesNoAbandonmentCancelsOnlyWhatWasOpenedSince`.
