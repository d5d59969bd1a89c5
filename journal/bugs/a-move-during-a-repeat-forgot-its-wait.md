# A move during a repeat forgot the target's wait

- **Found by** a model's test run on real servers.
- **How it showed.** A deduplicated call got 500. During its repeat the subject was moved, or its server was drained or stopped. The repeat got 429 with `Retry-After: 15`, and the new holder called 0.5 s later.
- **Cause.** A repeat that was not carried out says nothing of the earlier call, so `shard.Weigh` makes a new report of it. That left out the wait. A holder reads the wait before it weighs, so only a report that went through the shard lost it.
- **Fix.** The new report has every field of the old one but its outcome. Reports of earlier formats have no wait, so they replay as they did.
- **Cost.** None.
- **Test.** `host.TestTheWaitThatARepeatIsAskedForOutlastsAMoveDuringIt`. On real processes the next call comes after 15 s, with a move, a drain or a stop.
