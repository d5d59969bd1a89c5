# One reader of old history stopped every live feed

**Found** by a model's test run on real processes. While the archive hung, no feed showed a new step for 45 s.

**Cause.** A server's feeds share two turns, which bound their CPU. A turn was held while a segment was fetched.

**Fix.** A read stops at a segment that is not here, and waits for it with no turn.

**Tests.** `archiver.TestReadersThatWaitForTheArchiveHoldUpNoLiveFeed`.
