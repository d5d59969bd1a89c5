# Go's HTTP client sent an action twice

**Found** by a model's reading of the manual, and then shown on real processes. A performer posted with the ordinary `http.Client`. The crane lifted, its reused connection broke, and it lifted again under the same key. The commitment was fulfilled.

**Cause.** `net/http` resends a request that has an `Idempotency-Key`. Only the manual forbade it.

**Fix.** `Do`'s context has a trace of its requests. If a keyed one is unanswered, its reused connection is closed, and the client seeks another, the trace closes those that it gets until it gives up. The commitment is then in doubt, even if the performer says `NotSent` or `Failed`. The first fix missed `Failed`, which a later reading found: it cancelled work that had run.

Exporting the built-in poster was the first plan, but it would have helped only those who changed their code. Cancelling the context races with the write, and would end work that outlives `Do`.

**Left.** A request that lacks `Do`'s context, and other libraries' retries, cannot be seen.

**Cost.** A few allocations for each call of a Go action that may not be repeated. They were not measured. A keyed request on a connection that the target was just closing is now in doubt.

**Test.** `tessel.TestTheOrdinaryHTTPClientDoesNotResendAnAction`, `tessel.TestAFailureAfterABarredResendCancelsNothing`.
