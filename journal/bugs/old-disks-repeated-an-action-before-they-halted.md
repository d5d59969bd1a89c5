# Old disks repeated an action before they halted

**Found by** putting old copies of all three folders back on real processes, with a caller that went on sending.

**How it showed.** The site halted with `they have gone back`, but the crane had already had a used key a second time.

**Cause.** The check runs beside the site, once every shard has a leader and the archive has been listed. The shards serve from their election. The check compares counts of entries, so busy ones could also pass it by catching up.

**Fix.** Each server reads the latest cut as it starts, which is one object. A leader whose log is short of that saves nothing for 10 s, which leaves the check its time and its evidence. The hold itself halts nothing, so a mistake in it costs only those seconds.

**Cost.** One read for each start, and one atomic load for each proposal. While the archive hangs, a server saves nothing as leader in its first second. An operator who chooses the old disks waits 10 s.
An archive that is slower than those bounds leaves the race as it was, and a held shard still answers reads from its old state. [Timelines](../timelines.md) replaced this hold.

**Test.** `TestOldDisksRepeatNoActionBeforeTheyHalt`, `TestASiteStartsWhileItsArchiveHangs`.

**Not taken.** Waiting for the check would stop a site whose archive is away. Counting a server that is behind the cut as emptied would do that to every follower that had been down for a few seconds.
