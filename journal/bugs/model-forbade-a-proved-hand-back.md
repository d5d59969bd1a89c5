# The shard's model forbade a hand-back that the promises allow

**Found by** CI's long property test, on seed 2161, once other fixes had changed what its seeds draw.

**How it showed.** A commitment was in doubt. The run that had its release reported that it never started, and the step that took this report handed it back. The model called that a fault.

**Cause.** The model was older than the rule that [what is proved never to have started is released again](../releasing-again.md). No seed had reached the case. The shard's rule is unchanged.

**Fix.** The model allows it only in the step that takes a report on that very release.

**Cost.** None.

**Test.** `TestKeepsPromisesUnderHonestStaleAndFaultyHosts`, with the tag `long`.
