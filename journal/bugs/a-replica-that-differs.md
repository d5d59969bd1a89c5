# A replica that differed gave wrong answers

**Found** by a model's reading of the promises. **Partly fixed**, and the rest needs a vote on every answer.

**How it showed.** A stopped server's store was given a queued request that nobody had sent, under sound checksums. Once it led, lookups said `QUEUED`: 239 of 903 on real processes.

**Cause.** Only the leader answers, and the comparison reads 512 rows each 10 s, so in a large shard it takes days to come to a difference. A replica that was outvoted also went on leading if no other server wanted its shards.

**Fix.**
- The machine keeps a *trail*, the sum of all its writes, in a row. Every digest covers it.
- A replica that comes from its disk has the trails compared before it leads. An outvoted one ends its tenure and hands the shard over.
- Journal reads and loads check entries against their hash chain. A break refuses the read and does not fail the store: a wrong segment, which all share, would else take every replica down in turn.

The same run then had no wrong answer in 1,012.

**Cost.** Two hashes for each row that is written, and one for each entry that is read. None was measured. One more round when a restarted replica leads before its first comparison, or 2 s if no other agrees with it.
Which rows a batch writes is now part of its format, even if it writes what they held.

**What failed.** The first form doubted only a replica whose store had a mark. It passed in memory, and failed on real processes, where the young store had no checkpoint and so no mark.
A seeded day then failed once, with steps unsaved long after its faults. A trace showed leaders waiting out the 2 s, and twice in one term: digests went only to the servers that the map names, and one was being removed.
Any voter now vouches. After that none of 73 days waited it out.
A model's test run then made three sound replicas differ for good, by an upgrade with messages waiting. That walked a map and saved a head for each, so the rows agreed and the writes on the way did not.
Every range over a map in the package was checked, and those that could save a head now go in the order of keys: `shard.TestAnUpgradeWithWaitingMessagesLeavesEveryReplicaTheSameTrail`.

**What is left, and why.** An answer comes from one server's memory, and a fault can come after any check that this server makes.
- A leader that writes something else answers from that until the next slice. Followers apply only after the commit, so waiting for their trails adds a round to every step.
- A row that changes after it was written is in no trail. A checksum for each row was turned down at first, and [came later](a-changed-row-was-trusted.md).
- With one replica away, two that differ cannot tell which is right. The shard goes on and reports it. Stopping it would leave no wrong answer, but one faulty follower could then halt a sound shard.
- A feed has entries without their predecessors, and so has a page without `after_hash` for its first. Reading those could need the archive. They are [now checked](a-feed-served-a-broken-entry.md) where it does not.

Only a second replica that works out the same answer at the same index closes the first two.

**Tests.** `node.TestAReplicaThatDiffersGivesNoWrongAnswerBeforeItIsCompared`, `shard.TestAnySliceShowsThatAReplicaWroteSomethingElse`, `shard.TestAnEntryThatChangedAfterItWasSavedIsNeitherReadNorReplayed`.
