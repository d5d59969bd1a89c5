# A kept, unsaved cancel freed a key that lost steps had used

**Found** by a model's reading of the code, in a search for the kin of [a tractor's stale cancel](a-stale-step-cancelled-what-lost-steps-ran.md). A test of one shard shows it.
A leader that is cut off logs a cancel, which is never saved. The others carry the commitment out, and are then abandoned. The survivor keeps its cancel, and frees the key.

**Cause.** The marking made echoes of [an unproven step's messages](a-kept-unsaved-steps-message-is-dropped.md), and left its unclaims alone.

**Fix.** From format 6 it turns those into claims. The sweep of keys reads the unproven entries, and frees none that they settled.
Dropping the unclaim as the step is applied was weighed. But the step may have been saved, and later verdicts must then come out as they did.

**Cost.** A key that the survivor's last steps rightly freed stays held.

**The commitment was still cancelled.** Unlike a tractor's step, this one may have been confirmed as saved, so it cannot be rejected. From format 7 the shard notes each such cancel as it applies the step,
since the marking may read no old entry, and the marking withdraws it. The next holder's entry records the doubt.

| Option | Why not |
| --- | --- |
| Drop the step | Later verdicts rest on it. |
| Cut the log at the commit point | That discards steps which may have been acknowledged. |
| Only show a contradiction | The commitment would still say cancelled, and its subject could never hear that the work was done. It is kept for a subject that has retired. |
| Reopen it as any echo | On paper, a ruling of `cancelled` then ran the outcome handler a second time, as new work: a second refund. So the commitment is marked, and its subject hears only of a fulfilment. The mark was first the whole settlement, which took every commitment from 288 bytes to the next size class. |

**Cost.** A settlement is no longer final in this one case, and one that was in fact saved takes a ruling. None in service. `backup.TestAnUnsavedCancelOfWhatLostStepsDidIsWithdrawn` has the whole story.

**Test.** `shard.TestAnUnsavedCancelThatAnAbandonmentKeepsFreesNoKey`.
