# A hung read on its leader stopped a shard, and all was said to be well

**Found by** a model's test run on real processes, which delayed `pread64` on the leader's `segments/`. Version 5 stops too.

**How it showed.** After one claim of a used key, the shard saved nothing for as long as the read hung. Its leader stayed, and the status and `/readyz` passed. A hung rename there did the same.

**Cause.** The applier reads the digests of sealed keys, and only the log's flushes were timed.

**Fix.** Every call on the data folder's disk is counted, in the wrapper that the store, the segments and the log share. One that lasts 5 s marks the disk as stalled, unless the other servers' flushes are slow too.
The server then gives up its shards and subjects, is chosen as no heir, shows in the status and fails `/readyz`. That holds for a follower, whose applier waits likewise.

**What it broke.** A model's test run on real processes made a flush of segments take 6 s on all three servers. All failed `/readyz`, though the site saved at its full rate. A server that drains for its disk now passes while all the others drain too.
Reporting such calls as lag would have kept them undrained, but the status would then hide a read that hangs everywhere. The test below failed without this too.

**Options.** A time limit on that one read would have left the rename and the store's own files, and would have a replica apply without its own check of the keys. I did not build it.

**Cost.** Two atomic additions for each call. One call of 5 s drains its server for 15 s or more, even if nothing waited for it.
On real processes another server led after 5 s, and the old leader's subjects saved after about 10 s. I did not trace the second 5 s.
If the read hangs on every replica the shard still waits, and the status names them.

**Tests.** `node.TestAServerGivesWayWhileACallOnItsSegmentsHangs` failed in all four cases without the fix. It hangs calls of the background work on segments. The applier's own read was shown only on real processes, on a leader and on a follower.
