# A replica that was known to be wrong was copied over the sound one

**Found by** a model's test run on real processes, which wrote a stray request into a stopped server's store.

**How it showed.** Status said that s0 differed. Then s2 was lost, and the other two restarted. `abandon s2` went on from s0 and overwrote s1.
With no abandonment, an empty s2 took its copy from s0. Either way all three answered for a request that nobody sent, and after the abandonment status passed.

**Cause.** A verdict stopped only a tenure. Raft could still elect the replica, which then served copies. An abandonment took the longest log, then the first name.

**Fix.** `Export` refuses while the replica is outvoted or disputed, unless it is the only voter. Such a replica answers an abandonment's survey with an obstacle,
unless it would be the only survivor, so a sound one with as long a log is chosen. The obstacle names both ways on.

**Cost.** A shard whose only up-to-date replica has a verdict has no leader until another is back or an operator chooses. To go on without that replica loses the steps that only it holds.
Nothing changes where no replica has a verdict.

**What failed.** At first the obstacle could be hidden. A sound replica that is offered a copy again and again says "the group is not stuck", and that sorted first. A verdict is now preferred.

The file `outvoted` at first named [only one shard](a-restart-forgot-a-second-verdict.md).

**Tests.** `node.TestAnOutvotedReplicaGivesNoCopy`, `node.TestAnAbandonmentGoesOnFromTheReplicaThatWasNotOutvoted`, `node.TestAnAbandonmentSaysHowToGoOnIfAnOutvotedReplicaIsAhead`.
