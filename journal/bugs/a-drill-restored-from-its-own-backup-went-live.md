# A drill that was restored from its own backup went live

**Found** by a model that set out to break the guard for drills, on real processes. A drill was backed up, emptied and restored with no flag, and then called the live site's crane.

**Cause.** A restore in the very place where its backup was taken needs no flag, since the two sites cannot both run. That assumed that the backup was the live site's.

**Fix.** A drill's backup names no place. It costs nothing.

**Test.** `backup.TestADrillThatIsRestoredFromItsOwnBackupStaysOne`.
