# An offline tractor led a reader without a hash into the new history

**Found by** a model that tried to break an earlier fix, on real processes.

**How it showed.** A reader on board resumed by position alone after a restore. With a link it was refused. Offline it was given the new history's later entries.

**Cause.** Only the shard says from which position a restore has used positions again, and the spool does not.

**Fix.** On a site that has been restored, an offline tractor refuses a bare position as `offline`, which is retryable: it cannot tell whether the position is old enough.

**Cost.** Such a reader needs a link, a hash or `any_history`.

**Test.** `TestAnOfflineTractorLeadsNoReaderWithoutAHashIntoARestoredHistory`.
