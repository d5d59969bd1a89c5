# A kept, unsaved cancel freed a key that lost steps had used

**Found** by a model's reading of the code, in a search for the kin of [a tractor's stale cancel](a-stale-step-cancelled-what-lost-steps-ran.md). A test of one shard shows it.
A leader that is cut off logs a cancel, which is never saved. The others carry the commitment out, and are then abandoned. The survivor keeps its cancel, and frees the key.

**Cause.** The marking made echoes of [an unproven step's messages](a-kept-unsaved-steps-message-is-dropped.md), and left its unclaims alone.

**Fix.** From format 6 it turns those into claims. The sweep of keys reads the unproven entries, and frees none that they settled.
Dropping the unclaim as the step is applied was weighed. But the step may have been saved, and later verdicts must then come out as they did.

**Cost.** A key that the survivor's last steps rightly freed stays held.

**Left.** The commitment is still cancelled. Unlike a tractor's step, this one may have been confirmed as saved, so it cannot be rejected, and a settlement is final. `shard.TestAnUnsavedCancelThatAnAbandonmentKeepsIsInDoubt` is expected to fail.

**Test.** `shard.TestAnUnsavedCancelThatAnAbandonmentKeepsFreesNoKey`.
