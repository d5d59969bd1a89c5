# A restart forgot a damaged object, and the status turned well

**Found** by a model's reading of the code.

**Cause.** What a server knew of bad objects was only in its memory, and a listing shows nothing of a changed byte.

**Fix.** An object that is damaged and has no copy gets an empty one beside it, which goes once it is sound. A new leader's listing finds that, and so does a restore.

**Left.** A restore still misses damage that nobody had found: reading every segment would make its time grow with the history.

**Tests.** `archiver.TestADamagedObjectIsStillReportedAfterARestartAndByARestore`. `archiver.TestARestoreNamesADamagedSegmentThatNoServerHadRead` shows what is left.
