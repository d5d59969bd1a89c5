# An emptied replica said that it had recovered one flush too early

**Found by** CI's long test of random faults, on seed 4768, in about one run of ten.

**How it showed.** An emptied replica caught up and stopped saying `Recovering`. A second was then emptied, and the first lost power. Both came back as emptied, and the group waited for an operator. Nothing was lost.

**Cause.** The record that a log is no longer emptied was written, and the status changed, without waiting for its flush. The fault is old; another fix changed what the seed draws.

**Fix.** The status says `Recovering` until that record is flushed.

**Cost.** One flush before such a replica counts as well.

**Test.** `TestAnEmptiedReplicaThatHasRecoveredStaysSoThroughAPowerCut`.

**A wrong guess.** The log's new `reach` file was suspected first, of calling a torn log damaged.
