# Two deadly items still kill a tractor without end

**Found by** a model that tried to break an earlier fix, on real processes. It is not fixed.

**How it showed.** With two queued requests whose handler overflows the stack, a tractor died 295 times in 150 s, against 8 for one. With one deadly outcome handler of a checked action it died 173 times, and the status was well.

**Cause,** as read. Each start ends the last run, and `retryFailuresOf` then makes what that run parked due at once. So each item's death puts the other back, with a new sequence and a count of zero.
And on a tractor only the inbox's items go on trial, not outcomes or callers' requests.

**To try.** Retry a tractor's deadly items at a new build, as servers do, and not at each start. Put outcomes on trial too.

**Test.** `edge.TestATractorSetsAsideTwoRequestsThatKeepKillingIt`, which is expected to fail.
