# A drain waited for another site's shard

**Found by** a model's test run on real processes. Half of another site's shards had no leader. A drain and a removal at home never ended, though the server hosted nothing of that site's, and the status was well.

**Cause.** A [drain of other sites' subjects](drain-kept-other-sites-subjects.md) needed a pass over every one of their shards, and excused a site only if it had no leader at all.

**Fix.** Another site's shard with no leader is passed over, unless an action of it is under way here. It takes its subjects back by itself when it has a leader again.

**Cost.** Those subjects leave by a failover, and not by a planned move.

**Test.** `node.TestAnotherSitesLeaderlessShardHoldsUpNoDrain`.

## A shard that has a leader, and an outcome that is not saved

A model read two more cases, and tests showed both. If the other site's disks were full, its shards had leaders but saved no hand-over, and the drain never ended. And if that site was out of reach when an action ended,
the server was called safe to stop though it alone knew the outcome.

A shard is now passed over whenever it cannot save, but not while the guest has an outcome to report. So such a drain waits until the other site is back.

**Tests.** `node.TestAnotherSitesFullDisksHoldUpNoDrain`, `node.TestADrainWaitsUntilAnotherSiteHasSavedAnOutcome`.
