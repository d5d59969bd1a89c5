# Full disks blocked their own replacement

**Found by** a model's test run on real processes.

**How it showed.** With two disks of three full, a server was added and a full one removed, under load. The move never ended.

**Cause.** The pause went by the map, so it ended before the new replica voted. The leader logged steps that only a full follower could commit, ahead of the change of members.

**Fix.** The pause goes by the voters and witnesses that the leader reports. A full follower that is needed also [catches up](full-disk-blocked-repair.md).

**Cost.** Requests get `disk_full` until the new replica votes.

**Test.** `controller.TestAShardLacksRoomUntilEnoughOfItsVotersHaveIt`. A first test on a whole site raced with the move, and was dropped.
