# A third copy went at full speed

**Found** by a model's repeated runs of `multiraft.TestGroupsThatCannotSaveGetASecondCopyAtFullSpeedAndAThirdAtTheCopyRate`, which failed once in about 110. One group sent both its copies at full speed. Nothing was lost.

**Cause.** A copy ignores the rate if its group cannot save without it. The leader counted on a replica while such a copy ran, and again once the replica said that it had recovered. In the round trip between, it counted on nobody.

**Fix.** A replica counts for the rest of the term in which it was sent an urgent copy, while it answers, unless the copy failed.

**Cost.** If that replica answers but its disk then stalls, the other copy keeps to the rate. That was already so for one that began a moment sooner.

**Test.** `multiraft.TestAThirdCopyKeepsToTheRateThoughTheSecondHasOnlyJustEnded` failed 20 times of 20 without the fix.
