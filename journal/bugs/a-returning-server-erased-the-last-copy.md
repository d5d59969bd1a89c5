# A returning server erased a shard's last copy

**Found by** a model's test run on real processes. A server was off for long enough to be replaced. The shard's three replicas were then lost. The server came back, erased its copy as the map said, and `abandon` went on from nothing.

**Cause.** A replica was erased whatever had become of the shard since the map was planned.

**Fix.** No replica or segment is erased while its shard has no leader. The replica runs meanwhile, so `abandon` finds it. When no copy is left, that command now says what to do.

**Cost.** Such a copy takes room until the shard has a leader.

**Test.** `node.TestAReturningServerKeepsItsReplacedCopyWhileTheShardHasNoLeader`.
