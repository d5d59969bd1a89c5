# Rebuilds that hung took all of a shard's loaders

**Found** by a model's test run on real processes. With 32 subjects whose `apply` never returned, no other subject of their shard could load.

**Cause.** A rebuild that hung was named, and kept its place in the pool until the process ended.

**Fix.** The kind's code runs on a goroutine of its own, which the loader watches. After half a second in that code another load may have the place, for up to 256 on a host.
One call that lasts 30 s is given up, and its subject refuses as `subject_stopped`. It is not tried again on that host until the call returns, so it costs one goroutine. A long replay that gets on is never given up.

**Cost.** A goroutine and a timer for each rebuild.

**Tests.** `host.TestRebuildsThatHangStopOnlyTheirOwnSubjects`, `host.TestALongRebuildThatGetsOnIsNotGivenUp`.
