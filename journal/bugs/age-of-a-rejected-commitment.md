# A rejected step's commitment counted as older than anything

**Found** by a model's test run on real processes. A listing of those opened before 2001 had it.

**Cause.** Its time was read from the journal, at a position of the rejected chain.

**Fix.** The row has the time. For an older row it is read from the rejected step.

**Cost.** The time takes [11 bytes in each row](listing-by-age-and-the-archive.md). An older row costs a read of its rejected step.

**Tests.** `shard.TestARejectedStepsCommitmentIsListedByThatStepsTime`.
