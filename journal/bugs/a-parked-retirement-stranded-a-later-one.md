# A parked retirement stranded a later one

**Found** by a model's test run on real processes, which rechecked [an earlier fix](two-handlers-that-retired-waited-for-each-other.md).

**How it showed.** A job owed a lift. A timer and then a message, or two senders' messages, each tried to retire it and were parked.
When the lift ended, the first retired the job, and the later message's decision was never saved. That was so for 10 jobs of 10.

**Cause.** A step that took a parked item passed over all that was parked after it, even work that had failed only to retire.
The earlier fix's test had one message at most, and parked it before the timers.

**Fix.** From format 6, such work defers a retirement wherever it stands in the order. A handler that failed because its site's format had no retirements counts too.

**Cost.** The retirement waits for the later message's next try. Formats up to 5 must be judged as before, so until an upgrade is finished that message still stays parked as `retired`.
So does, in any format, later work that was never tried or that failed in another way.

**Tests.** `shard.TestAParkedMessageLeavesTheRetirementToALaterOneThatRetires` and a new case of `tesseltest.TestEachHandlerThatRetiresHasItsDecisionSaved` fail without the fix.
The latter's new cases with a timer passed without it. `shard.TestALaterParkedMessageBarsNoRetirementUnderTheLastFormat` holds the old verdict.
