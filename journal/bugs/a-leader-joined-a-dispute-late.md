# A leader joined a dispute up to 15 s late

**Found by** a model, which left no script. It was not shown on real processes.

**How it showed.** Two followers were in a dispute, and the status said that the shard was stopped. Its leader went on answering until the next slice.

**Cause.** A replica learns of a dispute only from digests of the entry that it last digested itself. A leader has none if it was busy and skipped the slice, or if its link lost them.

**Fix.** A leader watches what its voters say in the status. If one is still in a dispute after 100 ms, it has the trails compared, and so joins.
It first lets a digest of its own end, since that may decide. To stop on the status alone would let a server that missed the end of its dispute stop a sound shard.

**Cost.** One entry in the log. The leader still answers for those 100 ms.

**Test.** `node.TestALeaderSoonJoinsADisputeWhoseSliceItMissed` failed 5 times of 5 without the fix. It puts the follower in its dispute directly.
