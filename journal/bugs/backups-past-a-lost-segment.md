# One lost segment stopped every backup

- **Found by** a model's reading. A model's test run on real processes found the reverse: a single backup was called good though one of its segments was noted as damaged.
- **How it showed.** File and single backups were refused for good. If the segment had not reached the archive, the continuous backup stopped too, so all later work was unprotected.
- **Cause.** A backup had no way to say that it lacks a segment, and uploads went strictly in order. The single backup looked only at an object's size.
- **Fix.** A segment is lost if every holder of its shard answers that it has no copy, and then the archive does. A backup names such segments and goes on, and the command exits 1. A leader uploads those behind one, and tells backups how far it has come. A single backup heeds the note of damage.
  The first fix left a restore from such an archive to another, or to none, failing at the bad object. That now names it and goes on, as other restores do. An archive that is out of reach still stops it.
- **What was not done.** Letting the log count a lost segment as archived would be simpler. But a replica frees its own entries once they are archived, and they may be the last copy.
- **Cost.** A shard drops nothing behind a segment that was lost before its upload, and each new leader checks those again. In a shard with a gap, `verify` checks segments' hashes and not chains.
- **Tests.** `archiver.TestABackupInAnArchiveThatHasLostASegmentIsRestoredToAnotherOrToNone`, `archiver.TestASiteThatHasLostASegmentCanStillBeBackedUp`, `archiver.TestTheContinuousBackupGoesOnPastASegmentThatWasLostBeforeItsUpload`, `archiver.TestABackupLeavesOutNoSegmentThatAnAbsentServerMayHave`, `archiver.TestADamagedObjectIsStillReportedAfterARestartAndByARestore`.
