# A failure on board used up a request that was queued

**Found** by a model's reading, and then shown on real processes. A request was `QUEUED` for an offline tractor. Its retry on board met a bug in the handler. That failure
became the id's result, so the copy left the inbox unrun, though the bug had been mended. It went the same way if the failure came first, or the tractor's set of queued ids had overflowed.

**Cause.** Only the tractor [protected a copy](../said-to-be-queued.md), and only one that it had heard of.

**Fix.** The shard decides, since only it sees both. A failure that is uploaded while a copy waits is saved, but is not the id's result. A failure is told by its code:
`handler_failed`, `handler_hung`, `unknown_command`, `invalid` or `too_large`.

That alone would have made a final refusal false, since the caller on board is told that the failure is saved. So the upload's result lists such steps, from the rows, and a repeated upload gets the list again.
The tractor forgets the failure before it counts the step as saved, and the verdict is `unavailable`. It fetches no copy whose id has a failure that is still provisional.

**Not built.** Recording no failure on board is simpler, but an offline program would retry a mistyped command until the link returned, and hang a hung handler anew each time.

**Cost.** One lookup in the shard for each uploaded failure, and one at the site in `Await`.

**Left.** A tractor before version 4 clears the copy by its own memory and calls its failure final. For it the first result stands, as before.

**Test.** `edge.TestAFailureOnBoardSparesACopyThatTheTractorHasNotHeardOf`.
