# One room counted as two

**Found** by models' test runs on real processes, with `quay` beside `Quay`, and midway through a rename. Two replicas went to the room, and its loss stopped their shards.

**Cause.** Each server's name for its room was believed at once, and compared exactly.

**Fix.** Case is ignored. A name that no other room's server has counts only once the whole old room has dropped the old one. The status warns meanwhile.

**Cost.** To split a room of a site that has three, a new server must name the new room first.

**Test.** `placement.TestARoomStaysOneWhileItIsRenamedOrSpeltOtherwise`.
