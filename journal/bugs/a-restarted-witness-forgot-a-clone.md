# A restarted witness forgot a clone

**Found** by a model's test on real processes. On five servers, two replicas were cut off and a copy of one took its place. A witness then restarted and heard only the two.
They saved another step at a position that the site had saved, and an action ran twice.

**Cause.** The ledger of lifetimes lived in memory. [twins.md](../twins.md) had rejected keeping it on disk, since a restarted replica asks the others first. A witness does not.

**Fix.** The ledger is a file, flushed before a lifetime is believed or introduced. A belief ends at once, with no flush.

**Cost.** Each server writes one small file when another starts, before it answers that one. A server whose disk has stalled answers no restarted server until the stall ends.

**Test.** `node.TestAWitnessThatRestartsStillRefusesAReplacedServer`, which saved position 1 twice without the fix.

**What the first fix missed.** With an emptied witness the same test still gave a stale read. So a witness serves a group only once its ledger has met all but one of the group's other servers, and has thereby been told what they know.
An emptied or new witness therefore waits while two of those four are away.

**What the second missed.** A witness on an old disk, from before the copy, has met them all and cannot know that it forgot. The test gave a stale read with such a disk.
So only servers that were heard in the witness's present lifetime now count as met. It announces the others, so that no leader chooses it where it could not serve.
That had been turned down for its cost, which stays: a shard that has a replica and the other witness away stops if this one restarts. A restart of either replica already stopped it.

## Other facts that were only in memory

A reading of `internal/raft`, `internal/cluster` and a server's start found one more: [being outvoted](an-outvoted-replica-forgot-it.md).
A recovering replica's floor is asked for again at each start. The right to speak for a restored group is meant to end with the run. Damage in a store is met again by the read that found it.
