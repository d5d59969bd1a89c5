# Replicas trusted the leader's reading of sealed keys

**Found by** a model's reading of [the design](../sealed-keys.md), which had accepted it.

**How it showed.** In a test, the log said that a used key was in no sealed file. It was granted again on every replica, so no comparison could show it.

**Cause.** Applying read no file, so that a rebuilt server could vote at once.

**Fix.** From format 6, a replica looks each logged finding and row up in its own copies, and goes by what it reads. Where it has no copy it takes the leader's word, and waits for nothing.
While all read rightly, all give the same verdicts. A leader that misreads once corrects itself as it applies. One that misreads again gets another trail, and is outvoted.

**Cost.** Every replica hashes each claim, and reads a page of digests where it has no filter. That was not timed.

**Left.** A leader that misreads twice grants the key before it is compared, as it may give any wrong verdict for up to 15 s. The others log an error.
Waiting for a second replica would add a round to each claim, and was not built.

**Tests.** `store.TestALeaderThatMisreadsItsSealedKeysGrantsNoUsedOne`, `store.TestTheTrailsShowALeaderThatMisreadItsSealedKeys`. Both failed without the fix.
