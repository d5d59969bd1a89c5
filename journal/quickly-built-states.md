# The cache still misses a state that is built quickly

**Found by** a model that tried to break an earlier fix, on real processes. It is not fixed.

**How it showed.** A subject's second event laid out 24 KB. With `cache_mib: 256`, 45,000 such subjects took each server to 1,300 MiB. With the same state from the first event, 70,000 took 469.

**Cause.** After its first step a state is measured again only at 2 KiB of journal, or 100 µs of `apply`.

**To try.** Have the sweep measure an idle state once, if events were applied since it was last measured. That rests on no guess about events.

**Test.** `TestALargeStateThatALaterEventBuildsQuicklyCountsAgainstTheCache`, which is expected to fail.
