# A wrong leader and its copy sealed a sound replica's keys away

**Found by** a model's test run on real processes, which changed one bit in the leader's memory.

**How it showed.** The leader lacked a used key, and a follower was copied from it. Their files were sealed, the sound replica dropped its rows, and the action ran again. The status was well.

**Cause.** The copy counted towards the seal's majority, and a replica with other files passed for one that was late. The comparison names only the keys that the leader has.

**Fix.** Short of all three, a seal needs two replicas that are neither recent copies nor outvoted. If one that is heard is late, the next slice covers every key that is not sealed.
The usual verdict follows: the odd one is rebuilt, or the shard stops in a dispute. That also shows a leader whose files match no other's, which used to stop sealing in silence.
Such a digest has a format of its own, since version 5 passes over the request. So none of this waits for an upgrade's finish.

**What failed.** That was not enough. On a small shard the copy became a voice within a second, after a lap that never named the missing key. So the slice that ends a copy's lap covers all keys too.

**Cost.** While one replica is away and another is a recent copy, keys stay in the live state. The fix had [a bug of its own](a-copy-stayed-unconfirmed-among-mixed-versions.md).

**Tests.** `archiver.TestAReplicaThatLacksAKeyAndItsCopySealNothing`, `archiver.TestALeaderWhoseKeysMatchNoOthersIsOutvoted`. Both failed without the fix.
