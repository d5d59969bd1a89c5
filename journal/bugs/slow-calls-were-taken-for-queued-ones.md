# Slow calls were taken for queued ones

**Found by** a model's test runs on real processes, after the fix for [two queues that no limit saw](two-queues-that-no-limit-saw.md). Version 5 has neither fault.

**How it showed.** A target with no queue answered nine calls in ten at once, and the rest in 0.3 to 9 s. After 70 s, 1,670 of 4,200 calls had not started.
And beside 500 destinations that took 5.5 to 8 s, a sound one waited up to 37 s.

**Cause.** Each window judged every answer against the quickest that it had ever seen. One quick answer made all the slow ones look queued, and the window sank to its least size.

**Fix.** A slow call that ends a quarter of the timeout before an earlier one shows that they share no fair queue. That lifts the bound on lagging calls for six timeouts, and tells the limit that calls are uneven.
Destinations that last answered promptly take turns in a lane of their own. A slow answer is judged only against destinations that have also answered slowly. New destinations get three turns in four.

**What failed**, on fake time.

- Excusing only the call that was overtaken, or keeping only one overtaker: some seeds stayed hundreds of calls behind.
- Comparing the two calls' lengths, not their ends: a fair queue that drains passes that test, and calls took over 3 minutes.
- Ignoring overtakers that began within 50 ms: a throttled host begins its calls together, and 29 runs of 300 stayed behind.
- Letting a destination's first slow answer widen the window: one run with 1,500 destinations behind a gateway had calls of 13 s.

**Cost.** Two lanes put more calls into a shared gateway. With 3 hosts and 100 destinations, the longest call is usually 6.2 s where it was 3.9, or 7.7 s if all had been prompt.
A hidden queue that is served out of order now loses its bound: its longest call takes 50 to 75 s, where it took 21 to 29. Both are far past the timeout of 10 s. `executor.TestQuickAnswersDoNotHideAnUnfairQueue` is expected to fail.

**What remained,** until [the next fix](a-crowd-of-slow-destinations-held-up-others.md). That unfair queue. A host's first call to a destination waits behind other first calls, since nothing tells them apart. Prompt destinations that turn slow together hold their lane for a call each.
Destinations whose own calls vary widely still shrink their window: 200 that took 1 to 8 s got about 90 calls at once.
A cold host still takes tens of seconds to catch up with a slow tail. With or without this fix, about one cold burst in 15 overran a gateway whose times vary slightly, and every burst overran an unfair one.

**Tests.** `executor.TestASlowTailIsNotTakenForAQueue`, `executor.TestHundredsOfSlowDestinationsDoNotHoldUpOneThatAnswersPromptly`, `executor.TestANewDestinationGoesAheadOfThoseKnownToBeSlow`.

**A chance failure.** With the windows, a cold host in `TestATargetWhoseCallsTakeUnevenTimesKeepsUp` was still behind after its minute in 6 runs of 1,500. Version 5 never was, though it too fell behind as late as the 55th second.
A window now grows by 1.5 for a prompt answer, where it grew by 1, and none of 3,600 runs was late. That margin was thin, and [the cause lay elsewhere](a-slow-tail-shrank-its-own-limit.md). Growing by 2 failed `TestNoShareOfQuickAnswersHidesAQueue`.
