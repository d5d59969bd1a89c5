# A drill's backup misstated what was lost

**Found by** a model's test run. No release had drills.

**How it showed.** A drill was backed up, and that was restored with `--replace`. `restore` and `status` said that only what was saved after the drill's backup was lost. All that the live site had saved since the first backup was gone too.

**Cause.** A restore took its backup's time for the end of the live site's history.

**Fix.** A drill's backup carries the time at which it left that history, through any number of drills. A restore reports that time. It also gives it to the shards, whose echoes must span all the time that the live site may have run.

**Cost.** A field in the manifest and one in the summary. Echoes after such a restore are longer, by the time between the two backups.

**Test.** `backup.TestARestoreOfADrillsBackupSaysWhenTheLiveSitesHistoryEnded` failed without the fix.
