# A backup that outlasted an abandonment could not be restored

- **Found by** a model's test run on real processes.
- **How it showed.** Two servers were lost and abandoned while a backup copied segments, and the survivor had been down since before its cut. `backup take` exited 0, and `verify` and `restore` called the file damaged.
- **Cause.** A cut had only a count of each shard's segments, and the backup took so many from the new history.
- **Fix.** A cut also names each shard's last segment. After a forced recovery, a backup is refused unless the shard has that one in the same place. The continuous backup forgets the cuts that still waited for their segments.
- **Not taken.** Refusing after every forced recovery. A backup whose segments survive may have the only copy of what was given up.
- **Cost.** About 100 bytes for each shard in each cut. A backup to the archive that waits for more segments than the new history has fails only after a minute.
- **Test.** `archiver.TestABackupGoesOnThroughAnAbandonmentOnlyIfItsHistoryDoes`. The continuous backup's case was found by reading: `backup.TestACutThatWaitedForItsSegmentsIsNoPointOnceTheyAreAbandoned`, which drives the publishing of cuts and not a whole site.
