# A stop waited its whole minute for full disks

**Found by** a model's test run on real processes.

**How it showed.** With two disks of three full, `SIGTERM` took 60 s with no action under way.

**Cause.** It waited for a hand-over that the shards could not save.

**Fix.** It gives up on a shard that lacks room, at a look every 2 s, once none of that shard's actions is under way. It waits to hand over only the leaders that a staying server could take.

**Cost.** For those shards the stop is a crash, as it was after the minute.

**Test.** `node.TestAStopDoesNotWaitForShardsThatLackRoom`.
