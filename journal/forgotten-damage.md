# A restart forgot a damaged object, and the status turned well

**Found** by a model's reading of the code.

**Cause.** What a server knew of bad objects was only in its memory, and a listing shows nothing of a changed byte.

**Fix.** An object that is damaged and has no copy gets an empty one beside it, which goes once it is sound. A new leader's listing finds that, and so does a restore.

A restore also reads segments for 10 s, the oldest first, and says how many it left unread. That covers all of a small site.

**What failed.** If the scrub happened to read a mended object first, the note stayed until the next listing. A repeated run of the test showed that, and the scrub now skips what is known to be bad.

**Cost.** A restore takes up to 10 s longer.

**Left.** It can miss damage in the rest. Only reading an object shows that, so the site would stay down for a time that grows with its history, and nothing could be mended by it.

**Tests.** `archiver.TestADamagedObjectIsStillReportedAfterARestartAndByARestore`, `archiver.TestARestoreNamesADamagedSegmentThatNoServerHadRead`. `archiver.TestARestoreNamesADamagedSegmentThatItHasNoTimeToRead` shows what is left.
