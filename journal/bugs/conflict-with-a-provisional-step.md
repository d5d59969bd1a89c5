# A tractor's `id_conflict` was final, though it rested on a provisional step

**Found** by a model's test run on real processes. B was refused for good on board, since A had its id. A was then rejected, and B ran.

**Cause.** The refusal had no position, which the tractor took for saved.

**Fix.** While the other request's step is not saved, [the one comparison](conflict-for-a-request-that-ran.md) says `unknown`: B may even have been saved at the site meanwhile.

**Cost.** Offline, a caller who reuses an id hears `unknown` until the tractor has synced. The reason says why.

**Test.** `edge.TestNoConflictIsFinalUntilItIsKnownWhichRequestHasTheID`.
