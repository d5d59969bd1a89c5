# A killed backup's parts were not listed

**Found by** a model, beside [a drill's backups](a-drill-backed-up-into-the-live-archive.md), and shown by a test in memory.

**How it showed.** After `backup take --to-archive` was killed, its parts stayed for 97 days, and `backup list` showed nothing of them.

**Cause.** The listing read only points, and a backup writes its point last.

**Fix.** It also lists the parts, and names each single backup that has no point as `unfinished`. In JSON that is a field of its own, so a script that restores the last of `backups` cannot pick one.

**Not taken.** Deleting them sooner, or letting `backup delete` do so. A backup that waits for a long upload looks the same, and would then publish a point whose parts are gone.

**Cost.** `backup list` reads the names of all parts, as each pruning does.

**Tests.** `backup.TestAKilledBackupIsListedOrGoneWithinDays` failed without the fix. `backup.TestASingleBackupIsListedAsUnfinishedUntilItEnds`.
