# A rejected hand-back was credited to the wrong release

**Found** by a model's test run on real processes. A tractor's call got a 500, its check closed the key, and it released the commitment again and handed that
back, all in steps that were then rejected. The server sent the commitment under the closed key, got 410, and cancelled it.

**Cause.** `salvage` took any rejected hand-back of the run for proof that the *saved* release never started. This one was about a later release.

**Fix.** A rejected step that releases a commitment again marks the saved release as passed, on the commitment's row, since the hand-back may come in a later upload.
A hand-back then proves nothing. The commitment stays in doubt, and the successor's check finds the key closed and makes a fresh one.

**Tried.** Having a successor take every key for possibly closed needs no mark. But it sends again each call whose refusal came late, which a test forbids,
and the journal would still say that a call which was sent never started.

**Cost.** One number on a row, in this case only.

**Test.** `shard.TestARejectedHandBackCountsOnlyForTheReleaseThatItIsAbout`.

**After damage.** A model's reading of the code found that a damaged spool can lose the step with the later release. From format 6, a gap before a rejected step marks all of its run's releases as passed, so they stay in doubt:
`shard.TestAHandBackThatFollowsADamagedStepProvesNothing`. The shard sees no gap at positions that a successor has used, since only the journal says where the run's saved steps end, and replicas differ in how much of it they can read.

**Naming the release.** Both marks inferred what the tractor knew all along. From format 7 its hand-back has the position of its release, and counts only if that is the saved one, whatever was lost in between.
A call's acceptance had the same fault, and names its release too. A report does not need to, since its token does. The marks remain only so that logs of format 6 give the same rows.

- It costs about five bytes on such a change, on tractors alone. A hand-back after a gap now counts if it is about the saved release, which the mark had to give up.
- A tractor of version 6 names none. Keeping the marks for it would have kept the fault, so its rejected hand-backs prove nothing: the commitment stays in doubt, and is checked.
- `shard.TestAHandBackThatFollowsADamagedStepProvesNothingAfterATakeover` has the saved release, a later one and none.
