# An echo ran out on an older tractor

- **Found by** a reading of the code, and then shown with a real tractor of version 3 on three of today's servers.
- **How it showed.** Its subject lifted every 5 s. A minute after a restore the lifts started again with no ruling, nine in 100 s. A job that waits for a departure would have [lifted twice](../a-departure-handed-down.md).
- **Cause.** Such a tractor drops a timer's echo once the wait has used it up. Its entries give no `echo_until_unix_ms`, so the shard's own row ran out too, even if the subject then docked.
- **A wrong guess.** It was thought that no fix was possible, since the tractor fires its own copy of the timer. It does not: the shard fires it, through the inbox. And every release makes a step an echo if the item that it takes is one.
- **Fix.** The shard dates the echo on its own row, which is then spent and not gone. It puts that echo on the fired item of each timer that such a tractor may have set. In the same run no lift started, and no step was rejected. After a dock, a ruling and an undock, the lifts went on.
- **Cost.** Such a tractor's timers start only harmless actions until its subject has been docked for a ruling. The subject's row has one more field, and the shard reads one more row when it fires such a timer.
  If one is parked at a ruling, or fires while that waits, its echo goes on. The listing then shows it, and it takes another ruling.
- **What failed.** The first fix marked the item only while an older tractor held the subject. One that was upgraded meanwhile still had its copy with no echo, and the shard had to let that step pass or reject all its later ones.
  On real processes two lifts then started with no ruling, and now none does. Marking the item for every tractor would undo each ruling that waits for one that is offline.
- **Tests.** `shard.TestAnEchoDoesNotRunOutOnAnOlderTractor`, `shard.TestAnEchoDoesNotRunOutAsItsTractorIsUpgraded`.
