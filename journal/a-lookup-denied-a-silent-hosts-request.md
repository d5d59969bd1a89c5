# A lookup denied a request that a silent host had

**Found** by a model that [reviewed an excuse](loosened-tests.md) in the seeded days' judge, and then shown on real processes in three runs of three. It is open.

**How it shows.** A new worker takes a subject up with a request that has 2 s to live, and is frozen or cut off in the handler. Lookups say `not_found`. The worker comes back, and the request is `SAVED`.

**Cause.** A [lookup asks the hosts that are heard](not-found-then-saved.md), and takes a silent one to have nothing. That is true once its run is fenced, but no fence knows a run that has saved nothing.

**Until it is fixed,** retry only under the same id.

**Test.** `node.TestARequestThatALookupDeniedDuringACutIsNotSavedAfterIt`, which is expected to fail.
