# `abandon` took a working, idle shard for stuck

**Found by** a model's test run: `backup.TestPendingWorkGoesOnOnlyIfNothingWasLostOrRepeatsAreAccepted` failed in 6 of 520 runs.

**How it showed.** Two of five servers were abandoned. The answer listed a shard that had its quorum, with the obstacle "the group is not stuck".

**Cause.** A replica watches its group for two seconds. If nothing was committed, it went by the last instant alone: an uncommitted entry, or no leader, meant stuck.
But an idle shard writes an entry now and then, and its followers hear of the commit some 20 to 50 ms later. In each traced failure, a follower had got such an entry just before the end.
The first survey then chose the shard, and the second, before the forcing, refused it. If the second is misled as well, as by a change of leader, a working shard is forced. I saw that only with `Force` called directly.

**Fix.** An entry is evidence only if it has waited since the survey began. Having no leader is none if there was one at the start and the term has risen since.

**Cost.** If a shard's first entry to wait comes during the survey, the command leaves that shard alone, as it does one in which nothing waits. It must be given again.

**Test.** `multiraft.TestAnIdleGroupThatStirsAsTheSurveyEndsIsNotForced` failed in both its cases without the fix.

**What failed.** I first blamed a leader that was briefly missing from the view, in a transfer for balance. A trace showed no transfer.
Dropping "not stuck" from the answer would have quieted the test, and left both the wrong preview and the forcing.
