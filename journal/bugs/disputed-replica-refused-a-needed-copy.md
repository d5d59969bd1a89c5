# A disputed replica refused a copy that was needed

**Found by** a model's test run on real processes, which wrote a stray request into a stopped server's store.

**How it showed.**

1. s0 was outvoted, and s2 then came back empty. s0 set its store aside and never caught up, while status said that it was kept.
2. s0 was disputed and s2 was lost. `abandon s2` said that it went on with s1 and s0, and the shard had no leader.

**Cause.** A disputed replica refuses every copy. In the first case s2's copy made the next slice a dispute, though two voices had decided, and the file `disputed` outlasted the store.
In the second, every survivor but one needs a copy, and two voters need each other.

**Fix.** An outvoted replica is not disputed afterwards, and `disputed` is removed when the store is set aside. An abandonment that would leave a disputed replica and one other is refused for that shard, and names both ways on.
To leave it out of the voters was considered and not tried: it changes forced recovery itself, and chooses a side for the operator.

**Cost.** Such an abandonment takes a second command. A dispute ends without an operator if the store is set aside for another reason; the folder is kept, and status lists it.

**Left.** The mark outlasts a replica that is moved away, until the server is started empty.

**Tests.** `node.TestAnOutvotedReplicaIsRebuiltThoughAnotherHasTakenACopySince`, `node.TestADisputeEndsWhenItsStoreIsSetAside`, `node.TestAnAbandonmentSaysHowToGoOnWithADisputedReplica`.
