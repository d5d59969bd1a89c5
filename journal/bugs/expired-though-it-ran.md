# A restored site said `expired` of a request that had run

- **Found by** a model's reading, and then a run on real processes.
- **How it showed.** A queued request was in the backup, and then ran. After the restore, a lookup said `expired`, which means that it did not run.
- **Cause.** The expiry took no notice of the echo.
- **Fix.** An echo that has expired is refused as `superseded`, which says that it may have run.
- **Cost.** None. A tractor of version 3 or earlier still says `expired`.
- **Test.** `backup.TestARestoredSiteDoesNotCallExpiredWhatMayHaveRun`.
