# A cold host's pace

**Problem.** A restarted server leads nothing at first, so it makes no calls and learns no limit. When the next failover gives it shards, it begins at 4 calls for a target, and doubles that as rounds end.
Sixty calls of 100 ms then take 310 ms to start, where the lease allows 100. [Stated bounds](stated-bounds.md) had not changed that.

| Option | Outcome |
| --- | --- |
| Begin higher | Tried before. At 16, ten hosts behind one hidden queue pass their timeout. |
| Keep the limit on the host's disk | A worker has none, a new server has nothing there, and the limit may be days old. |
| Begin at the peers' limit | With one warm host and twenty cold ones, a target could get twenty times what it has shown that it takes. |
| The cold hosts share the sum of the warm ones' limits, and none gets more than the least of those | Chosen. The site's total at most doubles, which is the step that a quick round allows anyway. |

Each host announces its limits and earned slots once a second, if they have changed. Both are near powers of two, so that is seldom. A host that has had to slow down announces that too, and holds the cold ones at its level.
A limit that was taken up stays when its source is gone, and is announced in turn once that many calls were made under it. Otherwise a rolling restart would lose it.

**Result,** on fake time. Sixteen calls of 100 ms to a target end after 102 ms (`executor.TestAColdHostBeginsAtItsPeersPace`), where doubling from 4 needs three rounds.
After a leader's death a performer's 60 calls all start in the first round, where 16 did (`node.TestAServerThatHasMadeNoCallsTakesOverAtItsPeersPace`). It has not been timed over repeated kills of real processes.

**Left.** A warm host that inherits a third more work may still need one doubling. A site that restarts whole begins cold.
