# A tractor's call that had waited for the link went out inside a `Retry-After`

**Found by** a model's test run on real processes. A commitment was released just as the link went quiet, and another was then told to wait 60 s. The first went out when the link came back, 4 s later.

**Cause.** A try looked for its target's wait before it waited for its release to be saved, for its lease and for the site's confirmation. Those can take a whole spell offline.

**Fix.** A try that was held up by any of them for 10 ms looks again, sits out the wait that it finds, and checks its lease once more. The case now passes on real processes.

**Not taken.** Always looking again. A call that is put off time after time [would keep the others from their turn](a-dead-target-on-a-tractor.md).

**Cost.** Such a try can sit out one more wait. The site is not asked again after that for a ruling or a cancel, as it is not between a kept release's tries.

**Test.** `edge.TestACallThatWaitedForATractorsLinkHeedsAWaitThatCameMeanwhile`.
