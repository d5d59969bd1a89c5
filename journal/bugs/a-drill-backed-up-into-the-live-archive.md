# A drill backed up into the live site's archive

**Found by** a model, and shown by a test in memory.

**How it showed.** After a drill's `backup take --to-archive`, the newest backup was the drill's, so a real restore stopped to ask for `--backup`. Nothing pruned the parts of one that was killed.

**Cause.** Only the continuous backup asked whether its site was a drill.

**Fix.** A drill refuses it. A backup to a file works as before.

**Cost.** A drill that has an archive of its own cannot practise that command.

**Fixed later.** [A live site's killed backup left parts that no command listed](a-killed-backup-was-not-listed.md).

**Tests.** `backup.TestADrillTakesNoBackupIntoTheArchive` failed without the fix.
