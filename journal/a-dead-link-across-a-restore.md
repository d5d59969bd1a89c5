# A request that went down a dead link ends unknown after a restore

**Found** by [tests of restores](retries-across-restores.md#what-went-wrong-first). It is open.

**How it shows.** A client still has a link to a server of the lost site, and sends a new request down it. The restored site refuses the retry as one that may have run, so the caller gets `UNKNOWN`.

**Why it is left.** The client sees the same if a server of the earlier site ran the request and its answer was lost, and the restored site has no record either way.
The client's clock could tell that it was sent after the restore, but the earlier site may still have been running then. Sending it as new could run it twice.

The manual has the earlier site stopped by the restore, but allows the clocks a minute. So the client could only resend after that minute, by its own wall clock, where an id's era needs no clock. A caller whose clock is ahead would run a request twice.
A probe before each send on a quiet link would only narrow the window, since the site can be lost just after it answers.

**Test.** `backup.TestARequestSentDownALinkToALostServerRunsOnTheRestoredSite`, which is expected to fail.
