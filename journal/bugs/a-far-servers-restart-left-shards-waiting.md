# A far server's restart left shards waiting

**Found by** a model's test runs, with rooms of 3, 3 and 1. The wait is right, and the manual had left it out.

**How it showed.** A near room died while the far server was down, and the site stayed down when that server was back. Once, a restart of the far server left two shards waiting.

I killed and started the far server in memory, once for each cell, and counted the shards of six that had no leader 10 s later.

| What came before, by | 0.2 s | 1 s | 3, 8 or 15 s |
| --- | --- | --- | --- |
| Nothing, or the death of one near server | 0 | 0 | 0 |
| The death of a near room | 6 | 0 | 0 |
| With that room long dead, a near server's restart | 6 | 2 | 0 |

That is probably what was seen once, but nothing proves it. If the room died while the far server was down, all six waited.

**Cause.** The [restart rule](two-old-disks-lost-a-step-saved-during-a-stall.md). The far server may be on an old disk. It may have saved steps with two servers that are now away or have just restarted, while the rest were late.

**Fix.** None is safe. [The manual](../../docs/rooms.md#when-a-room-goes) now has both cases.

**Test.** `node.TestAFarServerThatRestartsWaitsForARoomThatDiedMeanwhileAndSaysSo` saves such a step, and finds it kept.
