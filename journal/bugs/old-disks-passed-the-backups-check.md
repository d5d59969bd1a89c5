# Old disks passed the backup's check

A site that is behind its continuous backup must halt. A review found two ways past that, and a test showed each.

**A second set of old disks.** The halt left a mark in the archive, so that an operator could start the old disks on purpose. But the mark said only "this backup", not "these disks".
An operator who was told to put back the current disks, and tried later images that were still old, got a site that went on and said nothing. So did one whose server died between the mark and the halt.
And an archive that refused the mark would have halted the chosen disks at every start.

The mark is now a file beside `halted`, written after it. Other images lack it. To keep the disks' counts in the archive's mark would not do, since the site saves for a moment before it halts.
The evidence no longer names a shard, which may differ at the next start. A server that was away during the halt has no mark, and halts the site once more if it is the first to keep the backup.

**Disks from before an abandonment.** The check passed over any shard whose count of forcings differed from the backup's. That is right if the shard's is higher, since an operator has accepted the loss. A lower one shows the history that was given up.

**Cost.** None while a site runs.

**Tests.** `backup.TestEachSetOfOldDisksHalts` and `backup.TestDisksFromBeforeAnAbandonmentThatTheBackupHasHalt` failed. `backup.TestNoPowerCutOrAbandonmentHaltsASiteThatIsNotBehindItsBackup` looks for false halts.
