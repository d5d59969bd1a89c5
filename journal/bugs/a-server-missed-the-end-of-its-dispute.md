# A server that missed the end of its dispute never caught up

**Found by** a model's test run on real processes.

**How it showed.** One side of a dispute went down, the third replica decided it, and the log was trimmed. Back again, that side refused every copy, and the status said that the shard was stopped while it saved on two copies.

**Cause.** Only a replica's own digest ended its dispute. For that it needed the copy, which the dispute forbade.

**Fix.** It takes the copy once it has heard two others agree at a later entry, if neither is a recent copy, outvoted or in a dispute.
They need not have compared the disputed slice. They are two voices, so a sound one outlasts this replica, and they stop the shard if they differ there.

**Cost.** None known.

**Left.** If one of those two has been copied since, the returner still refuses, and an operator empties it.

**Tests.** `node.TestAServerThatMissedTheEndOfItsDisputeTakesACopy`, which failed without the fix, and `consistency.TestADisputedReplicaTakesACopyOnlyOnceTwoOtherVoicesHaveGoneOn`.
