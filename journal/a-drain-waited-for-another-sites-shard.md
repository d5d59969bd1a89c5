# A drain waited for another site's shard

**Found by** a model's test run on real processes. Half of another site's shards had no leader. A drain and a removal at home never ended, though the server hosted nothing of that site's, and the status was well.

**Cause.** A [drain of other sites' subjects](drain-kept-other-sites-subjects.md) needed a pass over every one of their shards, and excused a site only if it had no leader at all.

**Fix.** Another site's shard with no leader is passed over, unless an action of it is under way here. It takes its subjects back by itself when it has a leader again.

**Cost.** Those subjects leave by a failover, and not by a planned move.

**Test.** `node.TestAnotherSitesLeaderlessShardHoldsUpNoDrain`.
