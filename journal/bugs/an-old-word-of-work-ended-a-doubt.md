# An old `WORKING` ended a doubt

**Found** by a model's test run on real processes. A docked tractor with no link kept one. Minutes later it took the work out of doubt for a whole new span.

**Cause.** A report bears no time, so it counts from when the site gets it. The same held for one in a rejected step.

**Fix.** A tractor keeps only endings, and refuses `WORKING` as offline if it cannot record it. From format 6, the shard passes over a rejected renewal whose own wait has run out. A first acceptance still counts, since it shows that work began.

**Cost.** A vehicle on a docked tractor with no link gets a retryable refusal for `WORKING`.

**Test.** `edge.TestAnOldWordOfWorkFromATractorEndsNoDoubt`.
