# A server that thawed ran requests long past their time

**Found by** a model's test run on real processes.

**How it showed.** Requests with 2 s to live were sent by HTTP to a frozen server. Lookups said `not_found`. When it thawed, 25 to 75 s later, all of them ran, with their actions.

**Cause.** A stream's batch carries a reading of the server's clock, by which its age is known. A single call carries none, so its age began when it was read.

**Fix.** The gateway ticks four times a second, and so sees a gap in its own running. For the next 2 s, a call with no reading counts as old as that gap. That covers requests, rulings, cancellations
and operators' calls, on tractors too.

**Cost.** For 2 s after a freeze of over 10 s, fresh single calls that change something are refused too, as retryable. After a shorter one, only requests with less time to live are.

**Test.** `TestWhatMayHaveWaitedThroughAFreezeDoesNotRun`.

**What it cannot see.** A single call that a cut holds in its caller's own socket arrives at a server that never stopped. Nothing in it gives its age, and wall clocks are not trusted for that.
A caller that gives up must close its connection with a reset, or use the stream.

**What failed.** `TestUnreadAnswersAreBoundedInAll` then saw 600 to 780 MiB, not 234 to 394. On fake time a stopped timer is dropped only when no live one is due before it, and the new tick always was.
With a tick of 20 s the figures were the old ones. The test now measures at a tick, with the same limit, and sees the old figures.
