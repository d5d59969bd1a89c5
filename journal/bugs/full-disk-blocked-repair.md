# A full disk blocked reads and repair

**Found by** a model's test run on real processes.

**How it showed.** With one disk of five full and another server dead, shards had no leader and never got a stand-in.

**Cause.** A full follower took only appends that ended in a new leader's entry or a change of members. One that was over 512 KiB behind never reached those.

**Fix.** While a shard has no leader, or cannot save without the full disk, that disk takes its entries and copies until half the reserve has gone. The shard takes no new steps meanwhile, so only the backlog is written.

**Cost.** Up to half the reserve.

**Test.** `node.TestAFullDiskCatchesUpWhenItsShardNeedsItForARepair`.

## A backlog that does not fit

A full follower fell behind without bound, and kept its place. So any later death of another server stopped the shard.

**Fix.** Its replicas get stand-ins after 30 s, as a silent server's do, or after 2 s if under three quarters of the reserve are left. History waits as it does for an absent server,
since to copy it at once would fill disks that are likely to be nearly full too.

**What failed.** At first any disk that was not yet full took stand-ins. In a model's test run on real processes they filled three nearly full ones, and an idle site stopped saving.
Now the others must be half free: `node.TestAFullDisksReplicasGoToNoDiskThatTheyMightFill`. A server of version 5 does not say, and passes for that.

**Cost.** Copies of the live state, and again when the disk has room. A second server that dies before the stand-in votes still stops the shard, as two deaths would. Three servers have nowhere to move to, and `node.TestASiteOfThreeIsReadThoughItsFullFollowersBacklogExceedsHalfItsReserve` is expected to fail.

**Test.** `node.TestAShardIsRepairedThoughItsFullFollowersBacklogExceedsHalfItsReserve`.

A reading also suspected relays, which a full disk takes without a look at its room. But a relay holds only the uncommitted end of a log that the receiver has up to there, and a full disk takes that from a new leader too.
