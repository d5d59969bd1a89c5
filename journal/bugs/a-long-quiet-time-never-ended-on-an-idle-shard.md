# A long quiet time never ended on an idle shard

**Found by** a model's reading of [an earlier fix](an-evicted-subject-never-left-its-quiet-time.md), and shown by the test below.

**How it showed.** After a host with a lease of a minute was fenced, its successor released nothing for as long as the shard saved nothing else. We expected that only of an evicted subject, but one in memory did the same.

**Cause.** An image counts a quiet time from the shard's last batch. A subject loads every 5 s to see whether the time was lifted, and each load began the wait anew.

**Fix.** A load that finds over 5 s left has the shard save a command that changes nothing, so the next load finds less.

**Cost.** One such command a second for each host and shard, at most. The wait can end one poll late.

**Not taken.** Subtracting the leader's present clock saves the command, but a deposed leader's may be ahead of its successor's, and would cut the wait short.

**Test.** `host.TestALongQuietTimeEndsOnAnIdleShard`.
