# A full disk blocked reads and repair

**Found by** a model's test run on real processes.

**How it showed.** With one disk of five full and another server dead, shards had no leader and never got a stand-in.

**Cause.** A full follower took only appends that ended in a new leader's entry or a change of members. One that was over 512 KiB behind never reached those.

**Fix.** While a shard has no leader, or cannot save without the full disk, that disk takes its entries and copies until half the reserve has gone. The shard takes no new steps meanwhile, so only the backlog is written.

**Cost.** Up to half the reserve.

**Test.** `node.TestAFullDiskCatchesUpWhenItsShardNeedsItForARepair`.

**Left.** A backlog that does not fit in half the reserve still waits for room or for the other server. The status names the full disk and the lack of a leader. Moving replicas off a full disk unasked would narrow that, and was not tried.
