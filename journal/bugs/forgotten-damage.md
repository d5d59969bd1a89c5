# A restart forgot a damaged object, and the status turned well

**Found** by a model's reading of the code.

**Cause.** What a server knew of bad objects was only in its memory, and a listing shows nothing of a changed byte.

**Fix.** An object that is damaged and has no copy gets an empty one beside it, which goes once it is sound. A new leader's listing finds that, and so does a restore.

A restore from the site's own archive also reads every segment. It does that once the data folder is whole and unlocked, so the site need not wait. Only an interrupt, or an archive that has not answered for a minute, ends the reading early, and the rest is then counted as unread.

The first version read for 10 s, before the folder was whole, and missed damage in the rest. It had assumed that the site must stay down for as long as the restore reads.

**What failed.** If the scrub happened to read a mended object first, the note stayed until the next listing. A repeated run of the test showed that, and the scrub now skips what is known to be bad.

**Cost.** The command ends after a time that grows with the history, and reads all of that from the archive once. On real processes, with 59 MiB at 8 Mbit/s, it took 67 s and named the damaged segment, where it had taken 11 s and named none.

**Tests.** `archiver.TestADamagedObjectIsStillReportedAfterARestartAndByARestore`, `archiver.TestARestoreNamesADamagedSegmentThatNoServerHadRead`, `archiver.TestARestoreNamesADamagedSegmentInASlowArchive`, `archiver.TestARestoresCheckOutlastsAnOutageAndEndsIfTheArchiveStaysAway`.
