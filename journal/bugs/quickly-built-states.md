# The cache missed a state that was built quickly

**Found by** a model that tried to break an earlier fix, on real processes.

**How it showed.** A subject's second event laid out 24 KB. With `cache_mib: 256`, 45,000 such subjects took each server to 1,300 MiB. With the same state from the first event, 70,000 took 469.

**Cause.** After its first step a state was measured again only at 2 KiB of journal, or 100 µs of `apply`.

**Fix.** Each state or standby that has had an event since it was measured is listed, and one goroutine measures those once a second. That rests on no guess about events.

**Cost.** Up to a quarter of a core. A subject waits while it is encoded, so a state of n MiB is measured in one round of n + 1.
States that grow faster than that goroutine encodes them pass the budget until it catches up.

**Test.** `host.TestALargeStateThatALaterEventBuildsQuicklyCountsAgainstTheCache`, `host.TestALargeStandbyThatALaterEventBuildsQuicklyCountsAgainstTheCache`.
