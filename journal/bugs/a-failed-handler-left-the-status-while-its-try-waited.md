# A failed handler left the status while its try waited

**Found by** a model's test run on real processes.

**How it showed.** A tractor's outcome handler panicked, and the tractor lost its link. The status said that all was well, and the parked list was empty.

**Cause.** Both go by the table of retries. A retry lost its row when it went to the inbox, where it waits for as long as the holder is away.

**Fix.** From format 6 the row stays, with no time, until a step takes the try.

**What was not taken.** A scan of the inboxes needs no new format, but every status would read every backlog.

**Cost.** One more write for each try.

**Tests.** `shard.TestAFailedHandlerIsListedWhileItsTryWaitsInTheInbox`.
