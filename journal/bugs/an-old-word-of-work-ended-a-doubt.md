# An old `WORKING` ended a doubt

**Found** by a model's test run on real processes. A docked tractor with no link kept one. Minutes later it took the work out of doubt for a whole new span.

**Cause.** A report bears no time, so it counts from when the site gets it. The same held for one in a rejected step.

**Fix.** From format 6 a tractor dates a `WORKING` that it keeps, and the shard passes over a kept or rejected renewal whose own wait has run out. A first acceptance still counts, since it shows that work began.
The first fix refused every such `WORKING`. That broke the manual's word that a tractor keeps reports, and would have doubted work over a short outage.

**Cost.** Until the finish, a vehicle on a docked tractor with no link gets a retryable refusal for `WORKING`.

**Test.** `edge.TestAnOldWordOfWorkFromATractorEndsNoDoubt`.
