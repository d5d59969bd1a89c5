# Replicas trusted the leader's reading of sealed keys

**Found by** a model's reading of [the design](../sealed-keys.md), which had accepted it.

**How it showed.** In a test, the log said that a used key was in no sealed file. It was granted again on every replica, so no comparison could show it.

**Cause.** Applying read no file, so that a rebuilt server could vote at once.

**Fix.** From format 6, a replica looks each logged finding and row up in its own copies, and goes by what it reads. Where it has no copy it takes the leader's word, and waits for nothing.
While all read rightly, all give the same verdicts. A leader that misreads once corrects itself as it applies. One that misreads again gets another trail, and is outvoted.

**Cost.** Every replica hashes each claim, and reads a page of digests where it has no filter. That was not timed.

**Left.** A leader that misreads twice grants the key before it is compared, as it may give any wrong verdict for up to 15 s. The others log an error.
With a build whose leader finds no sealed key, the action ran twice. `store.TestALeaderThatMisreadsItsSealedKeysTwiceGrantsNoUsedOne` is expected to fail. It has one replica, so a fix between replicas will need another test.

**What failed.** "Hold a key's grant until another replica has the same trail" refused that claim in 3 runs of 3, and was reverted. A replica is judged only by its latest digest.
With 100 claims a second and one replica 40 ms away, each comparison overtook the last, and a copy was still no voice after 40 s, where it had taken under 4. Any later difference would then stop the shard.
A follower could instead confirm its reading by a message of its own. That adds a round to every claim, and was not built.

**Tests.** `store.TestALeaderThatMisreadsItsSealedKeysGrantsNoUsedOne`, `store.TestTheTrailsShowALeaderThatMisreadItsSealedKeys`. Both failed without the fix.

**Since version 7** [a second replica confirms](../second-opinions.md) such an answer, and that test passes with one.
