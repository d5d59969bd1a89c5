# A target's `Retry-After` was forgotten when its subject moved

**Found** by a model's test run on real processes. A target asked for 120 s, and was called again after 4 and 15 s, as a server restarted.

**Cause.** The wait was only in the host's memory.

**Fix.** The report, and the change that takes the release back or records the doubt, carry `not_before`. The commitment keeps it, and no host releases it sooner.
A time over 20 minutes ahead is ignored, since it must be from a wrong clock. Other commitments to that target are held back only on the host that was told.

**Cost.** One more field in those entries. It is by the site's wall clock, or a tractor's own.

**Test.** `host.TestTheWaitThatATargetAsksForOutlastsAMove`.
