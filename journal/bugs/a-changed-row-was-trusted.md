# A row that had changed in memory was trusted

**Found by** a model's reading of the promises. It was left over from [a replica that differs](a-replica-that-differs.md).

**How it showed.** In a test, a request's row was moved under another id, and the shard gave a receipt for a request that nobody had sent.

**Cause.** The disk's checksums are made anew at each checkpoint and merge, and are not checked in any cache. The trail has only what was written. So only the comparison found such a row, after up to days.

**Fix.** The trail covers a row up to its writing, and checksums now take over from there.

- From format 6, a stored row begins with a sum of its key and value. The machine adds it beneath the trail, and the one reader of rows checks and strips it.
- The machine's caches of heads, lanes, timers and commitments have sums, in every format.
- A checkpoint first checks each write in its table, deletions too. A row that was saved under another key would never be looked up again.

A mismatch fails the store, and the server is rebuilt. If another replica is away then, all the shards that they share wait for it, where a dispute stopped only one.

**Old rows** are not rewritten, so the two sorts must be told apart. A sum at the end was ruled out, since a user's data could imitate one and fail every replica.
No message or text begins with the byte `fe` or `ff`. Numbers may, but their length is even, so a row with a sum is padded to an odd one.

**What failed.** Replicas write deferred rows and clocks at different times, so at the finish they differed in which had sums. Writing those at the finish did not end that, since a row may come and go between two write-backs. No reader can tell, so replicas may now differ in it.
A sum on snapshots made a damaged one fatal, where it had been passed over. They keep only their own.

**Cost.** 5 or 6 bytes for each row, 8 for each cached one, and a hash or two at each read and write. The time was not measured.
The larger cached heads earned more room for slips, which `store.TestMoreSubjectsAreFiledLessOften` noticed. The ratio went from 2:1 to 15:7, so that a head earns what it did.

**Left.** A row that vanishes has no sum to check, as when its key changes in Pebble's cache. `shard.TestARowThatVanishedGivesNoWrongAnswer` is expected to fail.
Until the next write-back, a changed lane's digest and position have no sum, and nor have the numbers of a new commitment.

**Tests.** `shard.TestARowThatChangedAfterItWasWrittenGivesNoWrongAnswer` failed before. `shard.TestAChangedBitShowsInAnyRow`, `shard.TestARowThatChangedInAMachinesCacheGivesNoWrongAnswer`, `memtable.TestACheckFindsAKeyThatChanged`.
Three tests read or forge stored rows, and now strip or add the sum: `TestARetiredSubjectLeavesATombstoneAndTakesNoMoreSteps`, `TestTheTrailShowsAWrongHeadBeforeItIsWritten`, and those that use `unsettledIn`. The test rig's digest of its tables strips it too.
`store.TestDamageIsNeverServed` chose the tables of heads by their size, which those of rows now reached too. It has a higher bound, and damages the same files as before.

CI's `release.TestTheLastReleaseOnAFinishedSite` found that earlier releases read the summed row of the format as 4127195136. That row's sum now lies in the number's high half, which they ignore.

**Since version 7** [a second replica confirms](../second-opinions.md) such an answer, and that test passes with one.
