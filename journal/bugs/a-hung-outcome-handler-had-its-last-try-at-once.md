# A hung outcome handler had its last try at once

**Found by** a model's test run on real processes.

**How it showed.** An outcome handler met a stall of 70 s. It was given up at 30 s, tried again a second later, and given up for good. The subject never heard the outcome.

**Cause.** The retry of a commitment's handler copied the rule that a second hang ends the tries, but not the wait of two minutes after the first.

**Fix.** From format 6, parked items and handlers get that time from one function.

**Cost.** A handler whose stall was short waits two minutes too.

**Tests.** `shard.TestAHungOutcomeHandlerHasItsLastTryAfterTwoMinutes`.
