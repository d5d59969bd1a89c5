# One lost segment held up every removal, and then backups and restarts

**Found by** a model's test run on real processes.

**How it showed.** After an abandonment that lost one segment, the dead servers stayed `leaving`. No backup could be taken, and after a power cut every shard waited for them. Live servers stayed too, if the archive had lost an object.

**Cause.** Former holders were let go only once no replica lacked anything. And a segment counts as lost only when each holder says that it has none, which a dead one never does.

**Fix.** A replica lets them go if every holder answers that it has none of what the replica lacks. The map also notes the servers that a forced recovery went on without.
One that is then removed, and stays silent, is not asked. A silent server that was only removed is still awaited, since it may have the last copy.

**What failed.** At first such a server was dropped from the holders at once. `node.TestARemovalDoesNotWaitForAnotherServersReturn` showed that its removal then ended before the rest of the history had three copies.

**Cost.** None known.

**Left.** Abandonments before the upgrade to format 6 is finished are not noted, so those servers are awaited as before.

**Tests.** `archiver.TestASegmentThatIsLostEverywhereHoldsUpNoRemoval`, `archiver.TestAbandonedServersAreRemovedThoughASegmentWentWithThem`. Both failed without the fix.
