# A fourth server did not notice that two old disks had lost a step

**Found** by a reading of the code, and shown in memory. On a site of four, a step was saved while one replica was down. The other two came back on old disks, and its position was used again.

**Cause.** Only the two knew of the step. [Asking a third server](../witnesses.md#a-fourth-copy) had been turned down, since a shard would then stop whenever one is away. But the leader need not wait for it.

**Fix.** The leader of a group with no witnesses tells every other server its position, at each poll after it has moved. Replicas that restart together already asked those, and took their positions as a floor.
So the shard now stops, and `server abandon` says what is lost.

**Cost.** A small record on each such server, up to every 10 ms for each busy shard.

**Left.** Steps of the last 10 ms, and those that were saved while the fourth server was away.

On a site of three no fix is possible. Two servers must save while the third is down, and all three must come back from a power cut. If both disks then return as they were when the third went down,
every byte on the site is what a power cut at that moment would have left. That holds of images. [Copies of files](../copied-folders.md) can be told apart.
Only a record outside the site could tell the two apart. The caller has one, but need never return. An archive is optional, and would have to be written before each answer and read before each restart.

**Test.** `node.TestAFourthServerNoticesThatTwoOldDisksLostAStep`.
