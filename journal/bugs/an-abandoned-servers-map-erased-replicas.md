# An abandoned server's map erased what was saved after the abandonment

**Found by** a model's test run on real processes. Two of five servers were off for long enough to be replaced. The other three failed, and were abandoned. The two saved new steps.
When one of the three was switched on again, the two erased their replicas. With all five back the status was well, and 19 of 19 new steps were gone.

**Cause.** A forced recovery makes a shard's log leap, but the site map's version did not. The abandoned server had the higher version, in which the survivors keep nothing, and they obeyed it.

**Fix.** A log's index says how often it was forced, and the map now records that count for each group. Terms cannot tell, since they also leap at a seal.

- A server lets a map wait if it would take away a replica with more forcings than the map knows of. The planner then adds that replica's voters.
- A leader with more forcings outranks one with fewer, whatever their terms. A control group that was given up plans nothing.
- The map's version leaps when the control group is forced.

**Cost.** Two fields, in the map and in each group's report.

**Tests.** `node.TestAnAbandonedServersMapErasesNothingThatWasSavedSince`. `node.TestAShardOfWhichNoSurvivorHadACopyComesBackWithItsServers` passes without the fix too, and guards what it must not break.
