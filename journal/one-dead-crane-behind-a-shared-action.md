# One dead crane behind a shared action held up the others

**Found** by a model's reading of the code, in [breakers.md](breakers.md), and shown on real processes. **Fixed** where a failed call is harmless.

**Cause.** A breaker is for a whole action. Each untried commitment for the dead crane took one probe, up to 30 s apart, so a sound one behind 50 of them waited for over 20 minutes.

**Fix.** While the latest failure was not sent, or its action repeats, the host goes round all waiting commitments at 36 calls a second, besides what the breaker allows. Each keeps its own back-off, of 30 s at most.
Those that were never tried and those that have failed take turns, and a subject's longest wait goes first. It has as many calls under way as the failures' duration needs, and else one more a second, in case the target has begun to hang.
An action that is never repeated has four at most, and a call that ends in doubt stops its rounds for 30 s, doubling to 10 minutes.
On real processes, five sound commitments among 200 were done in 2 s in both cases below.

**Cost.** A target that refused connections for five minutes, with 1,500 commitments, gets up to 10,700 calls where it had got 18. Each writes two entries, so an outage can add 72 entries a second for each action on each host.
An action that repeats has more commitments in doubt meanwhile. A commitment may rest for up to 30 s after its target is back, where all used to follow the first success.

**What failed.**
- Probing from both ends alone missed whatever had many dead ones on both sides.
- Probing first what lacked the JSON fields that all failed calls shared. Two dead cranes share none. A sound crane that failed once erased the common field, and ten rarely set flags used up a probe each. That guess is gone.
- Counting the rounds' saves in the breaker's gauge made slow saves seem usual, so the backlog no longer yielded to callers.
- At 50 calls a second, CI's outage on real processes grew the journals by 1.105 times a calm run's bytes, where `TestATargetsOutageLosesAndRepeatsNothing` allows 1.1. At 25 it was 1.06, but a round of 500 then took 20 s, where `TestACraneThatComesBackDoesNotWaitForOneThatStaysDead` allows 15. The pace is the one between that meets both bounds, and it leaves little room on either side. A site that owes far less than that test's 300 a second still grows by a larger share.
- The first rounds went by the latest failure alone, which a model's test run broke twice. A target that said both 429 and 503 had up to 585 of 600 commitments put in doubt, and one that refused slowly and then hung had 625. Now they have 10 and 15.

**Left.** An action that is never repeated, whose dead crane's calls end in doubt, or take long to fail: four at once get through a line slowly, and every further call under way is one more that a hang can put in doubt. With doubts, the host sees the same as when the whole target hangs, and going round would then put every commitment in doubt, perhaps each for an operator to rule on.
Only the application can tell the two apart, by an action for each crane. Probes come from both ends there. The guess had helped with one such crane.

**Tests.** `host.TestTwoDeadCranesBehindASharedActionHoldUpNoOther`, `host.TestACraneThatComesBackDoesNotWaitForOneThatStaysDead`, `host.TestATargetThatCannotBeReachedIsTriedAtASteadyPaceAndLosesNothing`.
`host.TestATargetWhoseFailuresAreNotAllHarmlessPutsFewInDoubt` bounds the doubts.
`host.TestALongOutageOfATargetThatCannotBeReachedCostsOnlyItsCallsAndLosesNothing` bounds the entries. At 50 calls a second its five minutes wrote 31,600, where under 3,300 were written before rounds.
All but 3,700 are the two of each failed call. Letting a subject's rests end together brought those to 3,330, and was not kept.
`host.TestACraneWhoseCallsEndInDoubtHoldsUpNoOther`, `host.TestACraneWhoseCallsAreSlowToFailHoldsUpNoOther` and `host.TestTwoCranesWhoseCallsAreSlowToFailHoldUpNoOther` are expected to fail.
The last has the cases that the first rounds passed, before they were held to four calls at once.
