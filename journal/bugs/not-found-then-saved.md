# A lookup denied a request that was in its handler

**Found** by a model's reading, and then shown on real processes. A request had 2 s to live, and its handler began in time and took 25 s. Every lookup said `not_found`, and then it was `SAVED`.

**Cause.** A lookup asked only the shard, which hears of a request when its step arrives.

**Fix.** If the shard knows nothing, the server asks the subject's host, or those that may be taking it up, and then the shard again. A host that has the request, or is heard and does not answer
within a second, makes the answer `unavailable`. A tractor looks at its own host likewise.

A silent host [needed more](a-lookup-denied-a-silent-hosts-request.md).

**Not built.** Having the shard refuse a step that comes long after its request's time to live would make a handler of 25 s, which is allowed, fail on every try.

**Cost.** A `not_found` takes a round trip to the host and a second read. While any handler of the subject takes over a second, an unknown id is `unavailable`.

**Left.** A request that has not reached its host can still do so within each hop's bound. `not_found` says that it has not run and is not running, so the safe retry is under the same id.

**Tests.** `node.TestALookupDoesNotDenyARequestThatIsStillWithItsHost`, `edge.TestALookupOnBoardDoesNotDenyARequestThatIsInItsHandler`.
