# A tractor's stale step cancelled what lost steps had run

**Found** by a reading of the code, when [such steps were first kept](../pending-work-after-an-abandonment.md). Version 5 listed it as a known issue.
A server took a silent tractor's subject over, and lifted, in steps that an abandonment lost. The tractor cancelled that lift as never started, and the shard kept its step.

**Cause.** A stale step's commitments were judged as the tractor had them, with no echo. That is safe for a release, which starts nothing, but a settlement is final.

**Fix.** From format 6 a stale step is rejected if it frees a key, or settles in a way that an echo could not be settled. The commitment is then marked with the rest, and goes in doubt.
A fulfilment by the tractor's own call, a ruling and an outside report still stand.

| Option | Verdict |
| --- | --- |
| Keep the step, and show the commitment in doubt | Not built. The journal would still say cancelled, and the outcome handler has acted on that. |
| Reject it only if the lost steps held a takeover | Nothing that is left can tell. |
| Reject it | Taken. After that takeover it would have been rejected anyway. |

**Cost.** The tractor's later provisional steps are rejected with it, and listed, even if there was no takeover.

**Before the finish.** Format 5 must keep its verdict. So there the leader first logs the steps before such a one, and a fence of its run, after which every version rejects it.

**The first form rejected too much.** In a model's run on real processes, one refused call on board cost the tractor its whole backlog. No server carries such an action out, so it is now spared, unless it has a chosen key.

**Left.** A commitment that a rejected stale step opened has no row, and holds no key. Its request is [refused](a-rejected-stale-request-ran-again.md) instead.

**Tests.** `edge.TestATractorsKeptStepCancelsNothingThatAbandonedStepsCarriedOut`, `shard.TestAStaleStepSettlesOnlyWhatNoLostStepCanMakeUntrue`.
`shard.TestAStaleTractorsStepsAreKeptAndCountAsEchoes` had such a cancel among its kept changes. It now runs unchanged at format 5, and without that cancel at format 6.
