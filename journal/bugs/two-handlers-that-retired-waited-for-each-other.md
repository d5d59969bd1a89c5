# Two handlers that retired waited for each other

**Found by** a model's test run on real processes.

**How it showed.** A drive failed, and the lift after it was cancelled. Both outcome handlers retired the job, and neither ever succeeded. Nor did a message and an outcome that both retired.

**Cause.** The first handler failed for the unsettled commitment, and the second because the first had. From then on each barred the other. Only parked items had an order.

**First fix, which lost decisions.** All work whose last failure was a refused retirement had one order, and the first retired. The others' decisions were never saved, so a vessel could miss an outcome.

**Fix.** From format 6, the shard says when only such work bars a retirement. The host then decides the step again, and saves it with `retires_later`. The last handler retires as usual.
It may see the job ended, and not retire. So the subject's row keeps the decision, and the shard writes the last entry after the first step that leaves the subject at rest.
Work that failed in any other way bars a retirement as before, and a request is still refused. Two timers that both retire no longer wait for each other either.

**What was not taken.** Neither was built. Running every failed handler in one step cannot serve messages or timers, since a step takes one item.
Deferring every barred retirement would hide a forgotten timer, which now shows as a failure.

**Cost.** One refused step and one load for each handler but the last. The retirement waits for the others' next tries, and the subject takes inputs meanwhile.

**Tests.** `tesseltest.TestEachHandlerThatRetiresHasItsDecisionSaved`, `shard.TestNoSubjectRetiresBeforeEachOutcomeHandlerHasDecided`, `shard.TestTheShardRetiresASubjectWhoseLastHandlerDoesNot`,
`shard.TestAnOutcomeLeavesTheRetirementToAMessageThatItKeptFromRetiring`. They replace the first fix's three tests, which demanded the loss.
