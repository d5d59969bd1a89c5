# The wait that a late call asked for was ignored

**Found** by a model's test run on real processes. Of two calls under way, one was told to wait 1 s and the other then 30 s. Both were made again within a second.

**Cause.** The wait was only the breaker's gap to its next probe, and a breaker drops results from before it last opened or closed.

**Fix.** Each action has a hold apart from its breaker. Any result can lengthen it, and no call is released or started while it lasts. Status shows it as it does a breaker.

**Cost.** None beyond the waits that targets ask for.

**Test.** `host.TestTheWaitThatALateCallAsksForHoldsForItsWholeAction`.
