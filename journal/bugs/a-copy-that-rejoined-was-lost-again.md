# A copy that had caught up was taken for lost again

**Found** in [the record](../the-record-of-version-7.md). A server came back on a copied folder and, by the logs, caught up. The other two were killed, so it redid the restart rule in place. One of those then came back on a copy too.
The site said that two of three copies were lost, and waited for an operator. Nothing was lost or wrong. `blackbox.TestPromisesHoldUnderFaults` stalled in the same way on a build before the fix, and passed with it.

**Cause.** A replica on a copied disk vouches for nothing while it recovers. That the disk is a copy was fixed for the life of the process, which was right while a process recovered only once.

**Fix.** Each replica and witness remembers that it was up to date before it rejoined. That is in memory, so a machine that is rolled back to before then has forgotten it too.

**Test.** `multiraft.TestACopyThatHasCaughtUpIsNoLostCopyAfterItRejoins`, which fails without the fix. The witness's half has no test.
